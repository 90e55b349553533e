#include "query/relation/sums.h"

#include <cmath>
#include <optional>

#include "base/exact_sum.h"
#include "base/work.h"
#include "query/scan/kernels.h"

namespace shellcube::query::relation {
namespace {

using Values = Array<std::int64_t>;
using Outcome = Result<std::int64_t>;

std::unexpected<Error> IntegerOverflow() {
  return Fail(code::kOverflow, "bigint out of range",
              "An entity's sums, with their decimal places, must fit in 64 bits. Cast the argument "
              "to double precision.");
}

Outcome Narrowed(Int128 wide) {
  if (static_cast<std::int64_t>(wide) != wide) return IntegerOverflow();
  return static_cast<std::int64_t>(wide);
}

Outcome Rounded(double result, bool inputs_are_finite) {
  if (inputs_are_finite && std::isinf(result)) {
    return Fail(code::kOverflow, "value out of range: overflow");
  }
  return EncodeDouble(result);
}

// Each range's sum is a difference of two running totals.
template <class Total, class Term, class Finish>
Result<Field> ByTotals(std::size_t rows, const Ranges& ranges, Term term, Finish finish) {
  const Array<Total> totals(rows + 1);
  Total* __restrict before = totals.data();
  Total total = before[0] = 0;
  for (std::size_t row = 0; row < rows; ++row) before[row + 1] = total += term(row);
  return OfEachRange(ranges, [&](std::size_t begin, std::size_t end) -> Outcome {
    return finish(before[end] - before[begin]);
  });
}

// For what can't be subtracted. A range that extends the last adds only its new rows.
template <class State>
Result<Field> ByExtending(const Ranges& ranges, const State& empty) {
  State state = empty;
  std::size_t first = 0;
  std::size_t reached = 0;
  return OfEachRange(ranges, [&](std::size_t begin, std::size_t end) {
    if (begin != first || end < reached) {
      state = empty;
      first = reached = begin;
    }
    constexpr std::size_t kLongRange = 1024;
    end - reached > kLongRange ? Checkpoint() : CheckpointNowAndThen();
    for (; reached < end; ++reached) state.Add(reached, first);
    return state.Finish(end - begin);
  });
}

// The exponent of a unit that all the doubles are multiples of, if their total then fits 128 bits
// and can neither overflow nor be subnormal. That spans about 18 decimal orders of magnitude.
std::optional<int> CommonUnit(const Values& values) {
  constexpr int kLeast = -960;
  constexpr int kMost = 900;
  int low = kMost;
  int high = kLeast;
  for (const std::int64_t value : values) {
    const int exponent = static_cast<int>((FlipNegative(value) >> 52) & 0x7ff) - 1075;
    low = std::min(low, value == 0 ? kMost : exponent);
    high = std::max(high, exponent);
  }
  const bool fits = high - low + 53 + std::bit_width(values.size()) < 127;
  return fits && low >= kLeast && high <= kMost ? std::optional(low) : std::nullopt;
}

struct DoubleSum {
  void Add(std::size_t row, std::size_t /*first*/) {
    sum.Add(DecodeDouble(values[row]));
    is_negative_zero &= values[row] == EncodeDouble(-0.0);
  }
  [[nodiscard]] Outcome Finish(std::size_t /*count*/) const {
    return Rounded(is_negative_zero ? -0.0 : sum.Round(), sum.IsFinite());
  }

  const std::int64_t* values;
  ExactSum sum;
  bool is_negative_zero = true;
};

struct DoubleComoment {
  void Add(std::size_t row, std::size_t /*first*/) {
    const double x = DecodeDouble(xs[row]);
    const double y = DecodeDouble(ys[row]);
    of_x.Add(x);
    of_y.Add(y);
    of_products.AddProduct(x, y);
  }
  [[nodiscard]] Outcome Finish(std::size_t count) const {
    const ExactSum result =
        ExactSum::Comoment(static_cast<std::int64_t>(count), of_products, of_x, of_y);
    return Rounded(result.Round(), result.IsFinite());
  }

  const std::int64_t* xs;
  const std::int64_t* ys;
  ExactSum of_x;
  ExactSum of_y;
  ExactSum of_products;
};

// It takes each value's distance from the range's first, which leaves the result as it is and keeps
// the terms small.
struct IntegerComoment {
  void Add(std::size_t row, std::size_t first) {
    std::int64_t x = 0;
    std::int64_t y = 0;
    overflows |= __builtin_sub_overflow(xs[row], xs[first], &x);
    overflows |= __builtin_sub_overflow(ys[row], ys[first], &y);
    overflows |= __builtin_add_overflow(of_x, x, &of_x);
    overflows |= __builtin_add_overflow(of_y, y, &of_y);
    overflows |= __builtin_add_overflow(of_products, Int128{x} * y, &of_products);
  }
  [[nodiscard]] Outcome Finish(std::size_t count) const {
    constexpr Int128 kMostProducts = Int128{1} << 96;  // Times the count, it still fits.
    if (overflows || of_products > kMostProducts || of_products < -kMostProducts) {
      return IntegerOverflow();
    }
    return Narrowed((of_products * static_cast<std::int64_t>(count)) - (Int128{of_x} * of_y));
  }

  const std::int64_t* xs;
  const std::int64_t* ys;
  std::int64_t of_x = 0;
  std::int64_t of_y = 0;
  Int128 of_products = 0;
  bool overflows = false;
};

}  // namespace

Result<Field> Sums(const Values& values, bool are_doubles, const Ranges& ranges) {
  const std::size_t rows = values.size();
  if (rows == 0) return Field::Nulls(ranges.size());
  const std::int64_t* in = values.data();
  if (!are_doubles) {
    const auto term = [in](std::size_t row) { return in[row]; };
    const scan::Bounds bounds = scan::BoundsOf(in, rows);
    const std::int64_t most = std::numeric_limits<std::int64_t>::max() / std::ssize(values);
    return bounds.low >= -most && bounds.high <= most
               ? ByTotals<std::int64_t>(rows, ranges, term, std::identity())
               : ByTotals<Int128>(rows, ranges, term, Narrowed);
  }
  const std::optional<int> unit = CommonUnit(values);
  if (!unit) return ByExtending(ranges, DoubleSum{in});
  const auto term = [in, unit = *unit](std::size_t row) {
    const ExactSum::Scaled parts = ExactSum::Split(DecodeDouble(in[row]));
    return parts.mantissa << std::max(parts.exponent - unit, 0);
  };
  return ByTotals<Int128>(rows, ranges, term, [scale = std::ldexp(1.0, *unit)](Int128 sum) {
    return EncodeDouble(static_cast<double>(sum) * scale);
  });
}

Result<Field> Comoments(const Values& xs, const Values& ys, bool are_doubles,
                        const Ranges& ranges) {
  return are_doubles ? ByExtending(ranges, DoubleComoment{xs.data(), ys.data()})
                     : ByExtending(ranges, IntegerComoment{xs.data(), ys.data()});
}

}  // namespace shellcube::query::relation
