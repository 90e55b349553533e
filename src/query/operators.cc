// These loops have no branches, so that the compiler vectorises them for each of Highway's targets.
#include "query/operators.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <limits>

#include "query/expression.h"
#include "query/quotient.h"
#include "query/value_tables.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/operators.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {

using pb::Expr;
using Int = std::int64_t;
using Bits = std::uint64_t;

constexpr Int kMinInteger = std::numeric_limits<Int>::min();
constexpr Int kEncodedNegativeZero = -1;
constexpr double kMaxDouble = std::numeric_limits<double>::max();

// The ways in which an operator fails, as bits.
using Faults = Int;
constexpr Faults kZeroDivisor = 1;
constexpr Faults kIntegerOverflow = 2;
constexpr Faults kDoubleOverflow = 4;
constexpr Faults kDoubleUnderflow = 8;
constexpr Faults kOutsideType = 16;

struct Outcome {
  Int value = 0;
  Faults faults = 0;
};

HWY_INLINE Faults If(bool condition, Faults fault) { return condition ? fault : 0; }

Status Report(Faults faults) {
  if (faults == 0) return {};
  if ((faults & kZeroDivisor) != 0) return Fail(code::kDivisionByZero, "division by zero");
  if ((faults & kOutsideType) != 0) return Fail(code::kOverflow, "integer out of range");
  if ((faults & kDoubleOverflow) != 0) return Fail(code::kOverflow, "value out of range: overflow");
  if ((faults & kDoubleUnderflow) != 0) {
    return Fail(code::kOverflow, "value out of range: underflow");
  }
  return Fail(code::kOverflow, "bigint out of range",
              "Each row's arithmetic, with its decimal places, must fit in 64 bits. Cast an "
              "operand to double precision.");
}

// The pointers of a column, which the loops' stores are known to leave alone.
struct Input {
  explicit Input(const Column& column) : values(column.values.data()), nulls(column.nulls.data()) {}

  const Int* values;
  const std::uint8_t* nulls;
};

// Applies an operator that gives NULL for NULL. A unary one is given its argument twice.
template <class Operator>
Result<Column> Strict(Input a, Input b, ActiveRows active, Operator apply) {
  Column result;
  result.resize(active.size());
  Int* HWY_RESTRICT values = result.values.data();
  std::uint8_t* HWY_RESTRICT nulls = result.nulls.data();
  Faults faults = 0;
  for (std::size_t row = 0; row < active.size(); ++row) {
    const Outcome outcome = apply(a.values[row], b.values[row]);
    nulls[row] = a.nulls[row] | b.nulls[row];
    const Int keep = Int{nulls[row]} - 1;
    values[row] = outcome.value & keep;
    faults |= outcome.faults & keep & -Int{active[row]};
  }
  SC_TRY(Report(faults));
  return result;
}

template <class Operator>
Result<Column> Strict(Input arg, ActiveRows active, Operator apply) {
  return Strict(arg, arg, active, [=](Int a, Int /*same*/) { return apply(a); });
}

template <class Function>
Result<Column> OfDouble(Input arg, ActiveRows active, Function apply) {
  return Strict(arg, active,
                [=](Int a) { return Outcome{.value = EncodeDouble(apply(DecodeDouble(a)))}; });
}

// Gives a condition, which is never NULL.
template <class Test>
Column Tested(Input a, Input b, std::size_t rows, bool if_null, Test test) {
  Column result;
  result.resize(rows);
  Int* HWY_RESTRICT values = result.values.data();
  for (std::size_t row = 0; row < rows; ++row) {
    const Int is_null = a.nulls[row] | b.nulls[row];
    values[row] = (is_null & Int{if_null}) | (~is_null & Int{test(a.values[row], b.values[row])});
  }
  return result;
}

template <class Test>
Column Tested(Input arg, std::size_t rows, bool if_null, Test test) {
  return Tested(arg, arg, rows, if_null, [=](Int a, Int /*same*/) { return test(a); });
}

HWY_INLINE bool IsFinite(double value) { return std::fabs(value) <= kMaxDouble; }

// The outcome of an operator on doubles, which may give an infinity only if it was given one.
HWY_INLINE Outcome Checked(double result, double a, double b, Faults faults = 0) {
  return {.value = EncodeDouble(result),
          .faults = faults | If((std::fabs(result) > kMaxDouble) & IsFinite(a) & IsFinite(b),
                                kDoubleOverflow)};
}

// The outcome of a function that may give only a finite number, and 0 only if `may_be_zero`.
HWY_INLINE Outcome Ordinary(double result, bool may_be_zero = true) {
  return {.value = EncodeDouble(result),
          .faults = If(!IsFinite(result), kDoubleOverflow) |
                    If(result == 0 && !may_be_zero, kDoubleUnderflow)};
}

Result<Column> DoubleArithmetic(Expr::Op op, Input left, Input right, ActiveRows active) {
  const auto apply = [&](auto function) {
    return Strict(left, right, active,
                  [=](Int a, Int b) { return function(DecodeDouble(a), DecodeDouble(b)); });
  };
  switch (op) {
    case Expr::ADD:
      return apply([](double a, double b) { return Checked(a + b, a, b); });
    case Expr::SUBTRACT:
      return apply([](double a, double b) { return Checked(a - b, a, b); });
    case Expr::MULTIPLY:
      return apply([](double a, double b) {
        return Checked(a * b, a, b, If((a * b == 0) & (a != 0) & (b != 0), kDoubleUnderflow));
      });
    case Expr::POWER:
      return apply([](double a, double b) { return Ordinary(std::pow(a, b), a == 0); });
    default:
      return apply([](double a, double b) {
        const bool is_number = !std::isnan(a);
        return Checked(a / b, a, b,
                       If((b == 0) & is_number, kZeroDivisor) |
                           If((a / b == 0) & (a != 0) & IsFinite(b), kDoubleUnderflow));
      });
  }
}

// Whether every value is from -2^bits to 2^bits - 1.
bool AllWithin(Input arg, std::size_t rows, int bits) {
  Int all = 0;
  for (std::size_t row = 0; row < rows; ++row) all |= arg.values[row] ^ (arg.values[row] >> 63);
  return all >> bits == 0;
}

// `quotient` is a / b towards zero.
HWY_INLINE Int FromQuotient(Expr::Op op, Int a, Int b, Int quotient) {
  const Int rest = a - (quotient * b);
  const Int floor = quotient - static_cast<Int>((rest != 0) & ((a ^ b) < 0));
  return op == Expr::DIVIDE ? quotient : op == Expr::MODULO ? rest : floor;
}

Result<Column> Divide(Expr::Op op, Input left, Input right, ActiveRows active) {
  // Below 2^52, the rounding of a quotient of doubles never reaches the next integer.
  if (AllWithin(left, active.size(), 52) && AllWithin(right, active.size(), 52)) {
    return Strict(left, right, active, [op](Int a, Int b) {
      const double quotient = static_cast<double>(a) / static_cast<double>(b | Int{b == 0});
      return Outcome{.value = FromQuotient(op, a, b, static_cast<Int>(quotient)),
                     .faults = If(b == 0, kZeroDivisor)};
    });
  }
  return Strict(left, right, active, [op](Int a, Int b) -> Outcome {
    if (b == 0) return {.faults = kZeroDivisor};
    if (b == -1 && a == kMinInteger) return {.faults = If(op != Expr::MODULO, kIntegerOverflow)};
    return {.value = FromQuotient(op, a, b, a / b)};
  });
}

Result<Column> IntegerArithmetic(Expr::Op op, Input left, Input right, ActiveRows active) {
  switch (op) {
    case Expr::ADD:
      return Strict(left, right, active, [](Int a, Int b) {
        const auto sum = static_cast<Int>(static_cast<Bits>(a) + static_cast<Bits>(b));
        return Outcome{sum, If(((a ^ sum) & (b ^ sum)) < 0, kIntegerOverflow)};
      });
    case Expr::SUBTRACT:
      return Strict(left, right, active, [](Int a, Int b) {
        const auto rest = static_cast<Int>(static_cast<Bits>(a) - static_cast<Bits>(b));
        return Outcome{rest, If(((a ^ b) & (a ^ rest)) < 0, kIntegerOverflow)};
      });
    case Expr::MULTIPLY:
      if (AllWithin(left, active.size(), 31) && AllWithin(right, active.size(), 31)) {
        return Strict(left, right, active, [](Int a, Int b) { return Outcome{.value = a * b}; });
      }
      return Strict(left, right, active, [](Int a, Int b) {
        Int product = 0;
        const bool overflows = __builtin_mul_overflow(a, b, &product);
        return Outcome{product, If(overflows, kIntegerOverflow)};
      });
    default:
      return Divide(op, left, right, active);
  }
}

Result<Column> Quotient(const QuotientForm& form, Input left, Input right, ActiveRows active) {
  return Strict(left, right, active, [&](Int a, Int b) -> Outcome {
    if (b == 0) return {.faults = kZeroDivisor};
    const std::optional<Int> part = QuotientPart(form, a, b);
    return {.value = part.value_or(0), .faults = If(!part, kIntegerOverflow)};
  });
}

Result<Column> ToDouble(Input arg, ActiveRows active, int scale) {
  // An exact integer over an exact power of ten is rounded just once.
  if (scale == 0 || (scale <= kMaxExactPower && AllWithin(arg, active.size(), 53))) {
    return Strict(arg, active, [power = PowerOfTen(scale)](Int a) {
      return Outcome{.value = EncodeDouble(static_cast<double>(a) / power)};
    });
  }
  return Strict(arg, active, [scale](Int a) {
    return Outcome{.value = EncodeDouble(ScaledToDouble(a, scale))};
  });
}

// A sign, 10 bits of exponent and 5 of mantissa.
HWY_INLINE Outcome BinOf(Int encoded) {
  constexpr Int kHalf = 1 << 15;
  const Int sign = encoded >> 63;
  const Int above_least = ((encoded ^ sign) >> 47) - ((1023 - 512) << 5);
  return {.value = kHalf + (std::min(std::max(above_least, Int{0}), kHalf - 1) ^ sign)};
}

// Calls use(test), with the fastest test for the set.
template <class Use>
auto WithTest(const pb::ValueSet& set, std::size_t rows, Use use) {
  const std::span<const Int> bounds = set.bounds();
  if (bounds.size() == 2) {
    return use(
        [low = bounds[0], high = bounds[1]](Int a) -> bool { return (a >= low) & (a <= high); });
  }
  const std::vector<Bits> bitmap = BitmapOf(bounds, rows);
  if (bitmap.empty()) return use([bounds](Int a) { return InBounds(bounds, a); });
  return use([words = bitmap.data(), last = (64 * bitmap.size()) - 1, low = bounds[0]](Int a) {
    const Bits at = std::min<Bits>(static_cast<Bits>(a) - static_cast<Bits>(low), last);
    return ((words[at / 64] >> (at % 64)) & 1) != 0;
  });
}

Result<Column> ApplyUnary(const Expr& expr, const Column& column, ActiveRows active) {
  const Input arg(column);
  switch (expr.op()) {
    case Expr::LOOKUP:
      return Lookup(expr.map(), column);
    case Expr::IN_SET:
      return WithTest(expr.set(), active.size(), [&](auto test) {
        return Tested(arg, active.size(), expr.set().has_null(), test);
      });
    case Expr::CHECK_RANGE:
      return WithTest(expr.set(), active.size(), [&](auto test) {
        return Strict(arg, active, [=](Int a) { return Outcome{a, If(!test(a), kOutsideType)}; });
      });
    case Expr::NOT:
      return Tested(arg, active.size(), true, [](Int a) { return a == 0; });
    case Expr::ABS:
      if (expr.is_double()) return OfDouble(arg, active, [](double a) { return std::fabs(a); });
      return Strict(arg, active, [](Int a) {
        return Outcome{std::abs(std::max(a, kMinInteger + 1)),
                       If(a == kMinInteger, kIntegerOverflow)};
      });
    case Expr::TO_DOUBLE:
      return ToDouble(arg, active, static_cast<int>(expr.value()));
    case Expr::TO_INTEGER:
      return Strict(arg, active, [](Int a) {
        const double rounded = std::nearbyint(DecodeDouble(a));
        const bool fits = (rounded >= -0x1p63) & (rounded < 0x1p63);
        return Outcome{static_cast<Int>(fits ? rounded : 0), If(!fits, kIntegerOverflow)};
      });
    case Expr::BIN:
      if (expr.args(0).is_double()) return Strict(arg, active, [](Int a) { return BinOf(a); });
      return Strict(arg, active, [](Int a) { return BinOf(EncodeDouble(static_cast<double>(a))); });
    case Expr::LN:
      return Strict(arg, active, [](Int a) { return Ordinary(std::log(DecodeDouble(a))); });
    case Expr::LOG10:
      return Strict(arg, active, [](Int a) { return Ordinary(std::log10(DecodeDouble(a))); });
    case Expr::SQRT:
      return Strict(arg, active, [](Int a) { return Ordinary(std::sqrt(DecodeDouble(a))); });
    case Expr::EXP:
      return Strict(arg, active, [](Int a) { return Ordinary(std::exp(DecodeDouble(a)), false); });
    case Expr::FLOOR:
      return OfDouble(arg, active, [](double a) { return std::floor(a); });
    case Expr::CEILING:
      return OfDouble(arg, active, [](double a) { return std::ceil(a); });
    default:
      return OfDouble(arg, active, [](double a) { return std::nearbyint(a); });
  }
}

Result<Column> ApplyBinary(const Expr& expr, const Column& left, const Column& right,
                           ActiveRows active) {
  // Moves -0 onto +0, and does nothing to integers.
  const auto canonical = [step = Int{expr.args(0).is_double()}](Int a) {
    return a + (a == kEncodedNegativeZero ? step : 0);
  };
  const auto compared = [&](auto compare) {
    return Tested(Input(left), Input(right), active.size(), false,
                  [=](Int a, Int b) { return compare(canonical(a), canonical(b)); });
  };
  switch (expr.op()) {
    case Expr::EQUAL:
      return compared(std::equal_to());
    case Expr::LESS:
      return compared(std::less());
    case Expr::LESS_OR_EQUAL:
      return compared(std::less_equal());
    case Expr::QUOTIENT:
      return Quotient(QuotientForm(expr.value()), Input(left), Input(right), active);
    default:
      return expr.is_double() ? DoubleArithmetic(expr.op(), Input(left), Input(right), active)
                              : IntegerArithmetic(expr.op(), Input(left), Input(right), active);
  }
}

void MixInto(const Column& column, int bits, std::span<Int> hashes) {
  constexpr Bits kNull = 0x9e3779b97f4a7c15;
  const Input arg(column);
  for (std::size_t row = 0; row < hashes.size(); ++row) {
    const Bits value = static_cast<Bits>(arg.values[row]) | (kNull & -Bits{arg.nulls[row]});
    const Bits sum = static_cast<Bits>(hashes[row]) + value;
    hashes[row] = static_cast<Int>(((sum ^ (sum >> 31)) * 0xbf58476d1ce4e5b9) >> (64 - bits));
  }
}

void TakeRowsWhere(const Column& condition, bool wanted, std::span<std::uint8_t> rows,
                   std::span<std::uint8_t> taken) {
  const Int* values = condition.values.data();
  for (std::size_t row = 0; row < rows.size(); ++row) {
    taken[row] = rows[row] & static_cast<std::uint8_t>((values[row] != 0) == wanted);
    rows[row] ^= taken[row];
  }
}

void CopyRows(const Column& column, ActiveRows rows, Column& into) {
  const Input from(column);
  Int* values = into.values.data();
  std::uint8_t* nulls = into.nulls.data();
  for (std::size_t row = 0; row < rows.size(); ++row) {
    values[row] |= from.values[row] & -Int{rows[row]};
    nulls[row] &= static_cast<std::uint8_t>(from.nulls[row] | (rows[row] ^ 1U));
  }
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query {

HWY_EXPORT(ApplyUnary);
HWY_EXPORT(ApplyBinary);
HWY_EXPORT(MixInto);
HWY_EXPORT(TakeRowsWhere);
HWY_EXPORT(CopyRows);

Result<Column> ApplyUnary(const pb::Expr& expr, const Column& arg, ActiveRows active) {
  return HWY_DYNAMIC_DISPATCH(ApplyUnary)(expr, arg, active);
}

Result<Column> ApplyBinary(const pb::Expr& expr, const Column& left, const Column& right,
                           ActiveRows active) {
  return HWY_DYNAMIC_DISPATCH(ApplyBinary)(expr, left, right, active);
}

void MixInto(const Column& arg, int bits, std::span<std::int64_t> hashes) {
  HWY_DYNAMIC_DISPATCH(MixInto)(arg, bits, hashes);
}

void TakeRowsWhere(const Column& condition, bool wanted, std::span<std::uint8_t> rows,
                   std::span<std::uint8_t> taken) {
  HWY_DYNAMIC_DISPATCH(TakeRowsWhere)(condition, wanted, rows, taken);
}

void CopyRows(const Column& from, ActiveRows rows, Column& into) {
  HWY_DYNAMIC_DISPATCH(CopyRows)(from, rows, into);
}

}  // namespace shellcube::query
#endif
