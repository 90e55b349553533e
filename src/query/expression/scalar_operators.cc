#include "query/expression/scalar_operators.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>

#include "query/expression/expression.h"
#include "query/expression/functions.h"
#include "query/expression/maths.h"

namespace shellcube::query {
namespace {

using pb::Expr;

enum class Fault : std::uint8_t {
  kNone,
  kZeroDivisor,
  kOutsideType,
  kInteger,
  kDate,
  kOverflow,
  kUnderflow
};

struct Outcome {
  std::int64_t value = 0;
  Fault fault = Fault::kNone;
};

std::unexpected<Error> Report(Fault fault) {
  switch (fault) {
    case Fault::kZeroDivisor:
      return Fail(code::kDivisionByZero, "division by zero");
    case Fault::kOutsideType:
      return Fail(code::kOverflow, "integer out of range");
    case Fault::kDate:
      return Fail(code::kOverflow, "date out of range");
    case Fault::kOverflow:
      return Fail(code::kOverflow, "value out of range: overflow");
    case Fault::kUnderflow:
      return Fail(code::kOverflow, "value out of range: underflow");
    default:
      return Fail(code::kOverflow, "bigint out of range",
                  "Each row's arithmetic, with its decimal places, must fit in 64 bits. Cast an "
                  "operand to double precision.");
  }
}

// How many of `sorted` are below `value`, found without branches that depend on it.
template <class T>
std::size_t CountBelow(std::span<const T> sorted, T value) {
  if (sorted.empty()) return 0;
  std::size_t low = 0;
  for (std::size_t count = sorted.size(); count > 1; count -= count / 2) {
    low += (count / 2) * static_cast<std::size_t>(sorted[low + (count / 2) - 1] < value);
  }
  return low + static_cast<std::size_t>(sorted[low] < value);
}

// The same. A level's members are sought in order, so the last answer or the next is often right.
std::size_t CountBelowInTurn(std::span<const std::int64_t> sorted, std::int64_t value) {
  thread_local std::size_t last = 0;
  if (last + 1 < sorted.size() && sorted[last] < value && value <= sorted[last + 1]) return ++last;
  if (last > 0 && last < sorted.size() && sorted[last - 1] < value && value <= sorted[last])
    return last;
  return last = CountBelow(sorted, value);
}

Outcome Checked(double result, bool overflows, bool may_be_zero) {
  if (overflows) return {.fault = Fault::kOverflow};
  if (result == 0 && !may_be_zero) return {.fault = Fault::kUnderflow};
  return {.value = EncodeDouble(result)};
}

Outcome OfDoubles(Expr::Op op, double a, double b) {
  const auto arithmetic = [&](double result, bool may_be_zero) {
    return Checked(result, std::isinf(result) && !std::isinf(a) && !std::isinf(b), may_be_zero);
  };
  switch (op) {
    case Expr::ADD:
      return arithmetic(a + b, true);
    case Expr::SUBTRACT:
      return arithmetic(a - b, true);
    case Expr::MULTIPLY:
      return arithmetic(a * b, a == 0 || b == 0);
    case Expr::DIVIDE:
      if (b == 0 && !std::isnan(a)) return {.fault = Fault::kZeroDivisor};
      return arithmetic(a / b, a == 0 || std::isinf(b));
    case Expr::ABS:
      return {.value = EncodeDouble(std::fabs(a))};
    case Expr::FLOOR:
      return {.value = EncodeDouble(std::floor(a))};
    case Expr::CEILING:
      return {.value = EncodeDouble(std::ceil(a))};
    default:
      return {.value = EncodeDouble(std::nearbyint(a))};
  }
}

Outcome Narrowed(Int128 wide) {
  const auto value = static_cast<std::int64_t>(wide);
  return {.value = value, .fault = value == wide ? Fault::kNone : Fault::kInteger};
}

Outcome Divided(const Expr& expr, std::int64_t a, std::int64_t b) {
  if (b == 0) return {.fault = Fault::kZeroDivisor};
  if (b == -1) return Narrowed(expr.op() == Expr::MODULO ? 0 : -Int128{a});
  if (expr.op() == Expr::MODULO) return {.value = a % b};
  const bool rounds_down = expr.op() == Expr::FLOOR_DIVIDE && a % b != 0 && (a ^ b) < 0;
  return {.value = (a / b) - (rounds_down ? 1 : 0)};
}

Outcome Shifted(const Expr& expr, std::int64_t a, std::int64_t count) {
  if (count < 0 || count >= expr.value()) return {.fault = Fault::kInteger};
  const std::int64_t spare = 64 - expr.value();
  return {.value = expr.op() == Expr::SHIFT_RIGHT ? a >> count : a << count << spare >> spare};
}

Outcome Walked(const Expr& expr, std::int64_t state, std::uint64_t items) {
  const std::span<const std::int64_t> next = expr.map().to();
  const std::int64_t bits = expr.value();
  for (; items != 0; items >>= bits) {
    const std::uint64_t place = (state << bits) | (items & ((std::uint64_t{1} << bits) - 1));
    if (place >= next.size()) return {.fault = Fault::kInteger};
    state = next[place];
  }
  return {.value = state};
}

// For the operators that give NULL for NULL.
Outcome Strict(const Expr& expr, std::int64_t a, std::int64_t b) {
  if (expr.op() == Expr::CHECK_RANGE) {
    return {.value = a, .fault = Contains(expr.set(), a) ? Fault::kNone : Fault::kOutsideType};
  }
  if (expr.op() == Expr::TO_DOUBLE) {
    return {.value = EncodeDouble(ScaledToDouble(a, static_cast<int>(expr.value())))};
  }
  if (IsFunction(expr.op())) {
    const Value result = ApplyFunction(expr, a, b);
    return {.value = result.value_or(0), .fault = result ? Fault::kNone : Fault::kDate};
  }
  if (IsMath(expr.op())) {
    const std::optional<double> result = ApplyMath(expr, DecodeDouble(a), DecodeDouble(b));
    return Checked(result.value_or(0), !result, true);
  }
  if (expr.is_double()) return OfDoubles(expr.op(), DecodeDouble(a), DecodeDouble(b));
  switch (expr.op()) {
    case Expr::ADD:
      return Narrowed(Int128{a} + b);
    case Expr::SUBTRACT:
      return Narrowed(Int128{a} - b);
    case Expr::MULTIPLY:
      return Narrowed(Int128{a} * b);
    case Expr::ABS:
      return Narrowed(a < 0 ? -Int128{a} : a);
    case Expr::TO_INTEGER: {
      const double whole = std::nearbyint(DecodeDouble(a));
      if (whole >= -0x1p63 && whole < 0x1p63) return {.value = static_cast<std::int64_t>(whole)};
      return {.fault = Fault::kInteger};
    }
    case Expr::BIT_AND:
      return {.value = a & b};
    case Expr::BIT_OR:
      return {.value = a | b};
    case Expr::BIT_XOR:
      return {.value = a ^ b};
    case Expr::SHIFT_LEFT:
    case Expr::SHIFT_RIGHT:
      return Shifted(expr, a, b);
    case Expr::WALK:
      return Walked(expr, a, b);
    default:
      return Divided(expr, a, b);
  }
}

}  // namespace

bool Contains(const pb::ValueSet& set, Value value) {
  if (!value) return set.has_null();
  const std::span<const std::int64_t> bounds = set.bounds();
  const std::size_t below = CountBelow(bounds, *value);
  return below < bounds.size() && ((below % 2 == 1) | (bounds[below] == *value));
}

Value LookUp(const pb::ValueMap& map, Value value) {
  if (!value) return map.has_null_to() ? Value(map.null_to()) : Value();
  const std::span<const std::int64_t> from = map.from();
  const auto first = static_cast<std::uint64_t>(from.empty() ? 0 : from.front());
  const bool has_gaps =
      !from.empty() && static_cast<std::uint64_t>(from.back()) - first >= from.size();
  const std::size_t at =
      has_gaps ? CountBelowInTurn(from, *value) : static_cast<std::uint64_t>(*value) - first;
  if (std::cmp_greater_equal(at, map.to_size()) || (has_gaps && from[at] != *value) ||
      std::ranges::binary_search(map.null_at(), at)) {
    return {};
  }
  return map.to(static_cast<int>(at));
}

double PowerOfTen(int exponent) {
  static constexpr auto kPowers = [] {
    std::array<double, kMaxExactPower + 1> powers{1};
    for (std::size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
    return powers;
  }();
  return kPowers[static_cast<std::size_t>(exponent)];
}

double ScaledToDouble(std::int64_t value, int scale) {
  constexpr std::int64_t kMaxExact = std::int64_t{1} << 53;
  if (scale == 0 || (value <= kMaxExact && value >= -kMaxExact && scale <= kMaxExactPower)) {
    return static_cast<double>(value) / PowerOfTen(scale);
  }
  const std::string text = absl::StrCat(value, "e-", scale);
  double result = 0;
  std::from_chars(text.data(), text.data() + text.size(), result);
  return result;
}

Result<std::int64_t> ApplyToOne(const Expr& expr, std::int64_t a, std::int64_t b) {
  const Outcome outcome = Strict(expr, a, b);
  if (outcome.fault != Fault::kNone) return Report(outcome.fault);
  return outcome.value;
}

}  // namespace shellcube::query
