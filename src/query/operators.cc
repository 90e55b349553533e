#include "query/operators.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>

#include "query/expression.h"

namespace shellcube::query {
namespace {

using pb::Expr;

constexpr std::int64_t kMinInteger = std::numeric_limits<std::int64_t>::min();
constexpr std::int64_t kEncodedNegativeZero = -1;

// The ways in which an operator fails, as bits.
using Faults = unsigned;
constexpr Faults kZeroDivisor = 1;
constexpr Faults kIntegerOverflow = 2;
constexpr Faults kDoubleOverflow = 4;
constexpr Faults kDoubleUnderflow = 8;
constexpr Faults kOutsideType = 16;

struct Outcome {
  std::int64_t value = 0;
  Faults faults = 0;
};

constexpr Faults If(bool condition, Faults fault) { return condition ? fault : 0; }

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

Column Sized(std::size_t rows) {
  Column column;
  column.resize(rows);
  return column;
}

// Applies an operator that gives NULL for NULL. A unary one is given its argument twice.
template <class Operator>
Result<Column> Strict(const Column& left, const Column& right, ActiveRows active, Operator apply) {
  Column result = Sized(active.size());
  const std::int64_t* a = left.values.data();
  const std::int64_t* b = right.values.data();
  const std::uint8_t* a_nulls = left.nulls.data();
  const std::uint8_t* b_nulls = right.nulls.data();
  std::uint8_t* nulls = result.nulls.data();
  for (std::size_t row = 0; row < active.size(); ++row) nulls[row] = a_nulls[row] | b_nulls[row];

  std::int64_t* values = result.values.data();
  Faults faults = 0;
  for (std::size_t row = 0; row < active.size(); ++row) {
    const Outcome outcome = apply(a[row], b[row]);
    const std::int64_t keep = std::int64_t{nulls[row]} - 1;
    values[row] = outcome.value & keep;
    faults |= outcome.faults & static_cast<Faults>(keep) & -Faults{active[row]};
  }
  SC_TRY(Report(faults));
  return result;
}

template <class Operator>
Result<Column> Strict(const Column& arg, ActiveRows active, Operator apply) {
  return Strict(arg, arg, active, [&](std::int64_t a, std::int64_t /*same*/) { return apply(a); });
}

template <class Operator>
Result<Column> OfDoubles(const Column& left, const Column& right, ActiveRows active,
                         Operator apply) {
  return Strict(left, right, active, [&](std::int64_t a, std::int64_t b) {
    return apply(DecodeDouble(a), DecodeDouble(b));
  });
}

template <class Function>
Result<Column> OfDouble(const Column& arg, ActiveRows active, Function apply) {
  return Strict(arg, active, [&](std::int64_t a) {
    return Outcome{.value = EncodeDouble(apply(DecodeDouble(a)))};
  });
}

// The outcome of an operator on doubles, which may give an infinity only if it was given one.
Outcome Checked(double result, double a, double b, Faults faults = 0) {
  if (std::isinf(result) && !std::isinf(a) && !std::isinf(b)) faults |= kDoubleOverflow;
  return {.value = EncodeDouble(result), .faults = faults};
}

Result<Column> DoubleArithmetic(Expr::Op op, const Column& left, const Column& right,
                                ActiveRows active) {
  const auto apply = [&](auto function) { return OfDoubles(left, right, active, function); };
  switch (op) {
    case Expr::ADD:
      return apply([](double a, double b) { return Checked(a + b, a, b); });
    case Expr::SUBTRACT:
      return apply([](double a, double b) { return Checked(a - b, a, b); });
    case Expr::MULTIPLY:
      return apply([](double a, double b) {
        return Checked(a * b, a, b, If((a * b == 0) & (a != 0) & (b != 0), kDoubleUnderflow));
      });
    default:
      return apply([](double a, double b) {
        return Checked(a / b, a, b,
                       If((b == 0) & !std::isnan(a), kZeroDivisor) |
                           If((a / b == 0) & (a != 0) & !std::isinf(b), kDoubleUnderflow));
      });
  }
}

// Never traps: where the division has no result, the divisor is replaced.
template <class Divide>
Outcome Divided(std::int64_t a, std::int64_t b, Faults on_overflow, Divide divide) {
  if (b == 0) [[unlikely]] {
    return {.faults = kZeroDivisor};
  }
  if (b == -1 && a == kMinInteger) [[unlikely]] {
    return {.faults = on_overflow};
  }
  return {.value = divide(a, b)};
}

Result<Column> IntegerArithmetic(Expr::Op op, const Column& left, const Column& right,
                                 ActiveRows active) {
  const auto checked = [&](auto overflows) {
    return Strict(left, right, active, [&](std::int64_t a, std::int64_t b) {
      std::int64_t value = 0;
      const Faults faults = If(overflows(a, b, &value), kIntegerOverflow);
      return Outcome{.value = value, .faults = faults};
    });
  };
  const auto divided = [&](Faults on_overflow, auto divide) {
    return Strict(left, right, active, [&](std::int64_t a, std::int64_t b) {
      return Divided(a, b, on_overflow, divide);
    });
  };
  switch (op) {
    case Expr::ADD:
      return checked([](auto a, auto b, auto* out) { return __builtin_add_overflow(a, b, out); });
    case Expr::SUBTRACT:
      return checked([](auto a, auto b, auto* out) { return __builtin_sub_overflow(a, b, out); });
    case Expr::MULTIPLY:
      return checked([](auto a, auto b, auto* out) { return __builtin_mul_overflow(a, b, out); });
    case Expr::DIVIDE:
      return divided(kIntegerOverflow, std::divides());
    case Expr::MODULO:
      return divided(0, std::modulus());
    default:
      return divided(kIntegerOverflow, [](std::int64_t a, std::int64_t b) {
        return (a / b) - static_cast<std::int64_t>((a % b != 0) & ((a ^ b) < 0));
      });
  }
}

template <class Compare>
Column Compared(const Column& left, const Column& right, bool are_doubles, Compare compare) {
  Column result = Sized(left.size());
  // Moves -0 onto +0, and does nothing to integers.
  const auto canonical = [are_doubles](std::int64_t value) {
    return value + static_cast<std::int64_t>(are_doubles & (value == kEncodedNegativeZero));
  };
  for (std::size_t row = 0; row < left.size(); ++row) {
    result.values[row] = compare(canonical(left.values[row]), canonical(right.values[row])) &
                         ((left.nulls[row] | right.nulls[row]) == 0);
  }
  return result;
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

bool InBounds(std::span<const std::int64_t> bounds, std::int64_t value) {
  const std::size_t below = CountBelow(bounds, value);
  return below < bounds.size() && ((below % 2 == 1) | (bounds[below] == value));
}

template <class Test>
Column Tested(const Column& arg, bool if_null, Test test) {
  Column result = Sized(arg.size());
  for (std::size_t row = 0; row < arg.size(); ++row) {
    const bool holds = test(arg.values[row]);
    result.values[row] = arg.nulls[row] != 0 ? if_null : holds;
  }
  return result;
}

Column InSet(const pb::ValueSet& set, const Column& arg) {
  const std::span<const std::int64_t> bounds = set.bounds();
  if (bounds.size() != 2) {
    return Tested(arg, set.has_null(), [&](std::int64_t value) { return InBounds(bounds, value); });
  }
  return Tested(arg, set.has_null(), [low = bounds[0], high = bounds[1]](std::int64_t value) {
    return (value >= low) & (value <= high);
  });
}

Column Lookup(const pb::ValueMap& map, const Column& arg) {
  const std::span<const std::int64_t> from = map.from();
  const std::span<const std::int64_t> to = map.to();
  const std::span<const std::uint32_t> null_at = map.null_at();
  const auto first = static_cast<std::uint64_t>(from.empty() ? 0 : from.front());
  const bool has_gaps =
      !from.empty() && static_cast<std::uint64_t>(from.back()) - first != from.size() - 1;

  Column result = Sized(arg.size());
  for (std::size_t row = 0; row < arg.size(); ++row) {
    const std::int64_t value = arg.values[row];
    const std::size_t at =
        has_gaps ? CountBelow(from, value) : static_cast<std::uint64_t>(value) - first;
    if (arg.nulls[row] != 0) {
      result.values[row] = map.null_to();
      result.nulls[row] = map.has_null_to() ? 0 : 1;
    } else if (at >= to.size() || (has_gaps && from[at] != value) ||
               std::ranges::binary_search(null_at, at)) {
      result.nulls[row] = 1;
    } else {
      result.values[row] = to[at];
    }
  }
  return result;
}

}  // namespace

bool Contains(const pb::ValueSet& set, Value value) {
  return value ? InBounds(set.bounds(), *value) : set.has_null();
}

double ScaledToDouble(std::int64_t value, int scale) {
  // Every power of ten up to the 22nd is a double, so one division rounds correctly.
  static constexpr auto kPowers = [] {
    std::array<double, 23> powers{1};
    for (std::size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
    return powers;
  }();
  constexpr std::int64_t kMaxExact = std::int64_t{1} << 53;
  if (scale == 0) return static_cast<double>(value);
  if (value <= kMaxExact && value >= -kMaxExact && std::cmp_less(scale, kPowers.size())) {
    return static_cast<double>(value) / kPowers[static_cast<std::size_t>(scale)];
  }
  const std::string text = absl::StrCat(value, "e-", scale);
  double result = 0;
  std::from_chars(text.data(), text.data() + text.size(), result);
  return result;
}

Result<Column> ApplyUnary(const Expr& expr, const Column& arg, ActiveRows active) {
  switch (expr.op()) {
    case Expr::LOOKUP:
      return Lookup(expr.map(), arg);
    case Expr::IN_SET:
      return InSet(expr.set(), arg);
    case Expr::NOT:
      return Tested(arg, true, [](std::int64_t value) { return value == 0; });
    case Expr::ABS:
      if (expr.is_double()) return OfDouble(arg, active, [](double a) { return std::fabs(a); });
      return Strict(arg, active, [](std::int64_t a) {
        return a == kMinInteger ? Outcome{.faults = kIntegerOverflow}
                                : Outcome{.value = std::abs(a)};
      });
    case Expr::TO_DOUBLE:
      return Strict(arg, active, [scale = static_cast<int>(expr.value())](std::int64_t a) {
        return Outcome{.value = EncodeDouble(ScaledToDouble(a, scale))};
      });
    case Expr::CHECK_RANGE:
      return Strict(arg, active, [bounds = std::span(expr.set().bounds())](std::int64_t a) {
        return Outcome{.value = a, .faults = If(!InBounds(bounds, a), kOutsideType)};
      });
    case Expr::TO_INTEGER:
      return Strict(arg, active, [](std::int64_t a) {
        const double rounded = std::rint(DecodeDouble(a));
        return rounded >= -0x1p63 && rounded < 0x1p63
                   ? Outcome{.value = static_cast<std::int64_t>(rounded)}
                   : Outcome{.faults = kIntegerOverflow};
      });
    case Expr::FLOOR:
      return OfDouble(arg, active, [](double a) { return std::floor(a); });
    case Expr::CEILING:
      return OfDouble(arg, active, [](double a) { return std::ceil(a); });
    default:
      return OfDouble(arg, active, [](double a) { return std::rint(a); });
  }
}

Result<Column> ApplyBinary(const Expr& expr, const Column& left, const Column& right,
                           ActiveRows active) {
  const bool are_doubles = expr.args(0).is_double();
  switch (expr.op()) {
    case Expr::EQUAL:
      return Compared(left, right, are_doubles, std::equal_to());
    case Expr::LESS:
      return Compared(left, right, are_doubles, std::less());
    case Expr::LESS_OR_EQUAL:
      return Compared(left, right, are_doubles, std::less_equal());
    default:
      return expr.is_double() ? DoubleArithmetic(expr.op(), left, right, active)
                              : IntegerArithmetic(expr.op(), left, right, active);
  }
}

}  // namespace shellcube::query
