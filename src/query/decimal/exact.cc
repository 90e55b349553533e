// PostgreSQL's logarithms and powers aren't correctly rounded: about one in ten million depends on
// the working digits of its series. So these keep just as many, at each step, as version 18 does.
// tests/cluster/test_long_numerics.py compares them with the server.
#include "query/decimal/exact.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>
#include <vector>

#include "base/column.h"

namespace shellcube::query::decimal {
namespace {

using Step = pb::DecimalStep;

constexpr int kMostDigits = 150;
constexpr int kWorkingDigits = 8;
// NOLINTBEGIN(modernize-use-std-numbers): scales depend on these having no more digits.
constexpr double kDigitsInABit = 0.301029995663981;
constexpr double kDigitsInANat = 0.434294481903252;
constexpr double kNatsInADigit = 2.302585092994046;
// NOLINTEND(modernize-use-std-numbers)
constexpr std::string_view kInvalidLogarithm = "2201E";
constexpr std::string_view kInvalidPower = "2201F";

Number Magnitude(const Number& x) { return x.sign() < 0 ? -x : x; }

// PostgreSQL counts in base 10,000. This is the power of ten of the first such digit.
int Lead(const Number& x) { return x.exponent() & ~3; }

// Up to `count` of those digits as an integer, less any zeros that end the number, and its scale.
std::pair<double, int> Leading(const Number& x, int count) {
  int scale = -Lead(x);
  while (--count > 0 && x.Truncated(scale) != x) scale += 4;
  return {std::abs(x.Truncated(scale).Digits().value_or(0)), scale};
}

int ScaleFor(int exponent, const Number& a, const Number& b) {
  return std::max({kSignificantDigits - exponent, a.scale(), b.scale()});
}

// A rounded product leaves out the pairs of 8-digit pieces that lie far past its last digit.
Number Product(const Number& a, const Number& b, int scale) {
  const Number whole = a * b;
  Number rounded = whole.Rounded(scale);
  if ((whole - Number(whole.sign(), scale + 2)).Rounded(scale) == rounded) return rounded;
  const auto first = [](const Number& x, int pieces) {
    return x.Truncated((8 * pieces) - Lead(x) - 4);
  };
  const int kept = (((Lead(a) + Lead(b)) / 4) + ((scale + 3) / 4) + 4) / 2;
  Number sum;
  for (int i = 0; i < kept; ++i) sum = sum + ((first(a, i + 1) - first(a, i)) * first(b, kept - i));
  return sum.Rounded(scale);
}

// Within a logarithm, a quotient by a long divisor is only estimated, which matters near a half.
Result<Number> Estimated(const Number& a, const Number& b, int scale) {
  constexpr int kMostExactDigits = 40;
  const Number longer = a.Over(b, scale + 6);
  if (b.exponent() + b.scale() >= kMostExactDigits &&
      Magnitude(longer - longer.Truncated(scale)) == Number(5, scale + 1))
    return TooLong();
  return a.Over(b, scale);
}

Result<Number> Quotient(const Number& a, const Number& b) {
  if (b.sign() == 0) return Fail(code::kDivisionByZero, "division by zero");
  const int exponent = Lead(a) - Lead(b) - (Leading(a, 1).first <= Leading(b, 1).first ? 4 : 0);
  return a.Over(b, ScaleFor(exponent, a, b));
}

Result<Number> Root(const Number& x, int scale) {
  if (x.sign() < 0) return Fail(kInvalidPower, "cannot take square root of a negative number");
  return x.Root(scale);
}

int ExponentOfLn(const Number& x) {
  if (x.sign() <= 0) return 0;
  if (const Number gap = x - Number(1); Magnitude(gap) <= Number(1, 1)) return gap.exponent();
  const auto [digits, scale] = Leading(x, 2);
  return static_cast<int>(std::log10(std::fabs(std::log(digits) - (scale * kNatsInADigit))));
}

// Twice the inverse hyperbolic tangent of (x - 1) / (x + 1), once roots have brought x near 1.
Result<Number> Ln(Number x, int scale) {
  if (x.sign() == 0) return Fail(kInvalidLogarithm, "cannot take logarithm of zero");
  if (x.sign() < 0) return Fail(kInvalidLogarithm, "cannot take logarithm of a negative number");
  scale = std::max(scale, 0);
  const Number one(1);
  int doublings = 1;
  for (; Magnitude(x - one) >= Number(1, 1); ++doublings)
    x = x.Root(scale - (Lead(x) / 2) + kWorkingDigits);
  const int working = scale + static_cast<int>(doublings * kDigitsInABit) + kWorkingDigits;
  Number sum = SC_TRY(Estimated(x - one, x + one, working));
  const Number square = Product(sum, sum, working);
  Number power = sum;
  for (std::int64_t odd = 3;; odd += 2) {
    power = Product(power, square, working);
    const Number term = power.Over(Number(odd), working);
    if (term.sign() == 0) return Product(sum, Number(std::int64_t{1} << doublings), scale);
    sum = sum + term;
  }
}

Result<Number> Log(const Number& base, const Number& x) {
  const int below = ExponentOfLn(base);
  const int exponent = ExponentOfLn(x) - below;
  const int scale = ScaleFor(exponent, base, x);
  const Number divisor = SC_TRY(Ln(base, scale + exponent - below + kWorkingDigits));
  const Number dividend = SC_TRY(Ln(x, scale - below + kWorkingDigits));
  if (divisor.sign() == 0) return TooLong();  // Versions differ in that error.
  return Estimated(dividend, divisor, scale);
}

// The series for a small fraction of x, squared back up.
Result<Number> Exp(Number x, int scale) {
  double size = x.ToDouble();
  if (std::fabs(size * kDigitsInANat) > kMostDigits) return TooLong();
  const auto exponent = static_cast<int>(size * kDigitsInANat);
  int halvings = 0;
  for (; std::fabs(size) > 0.01; ++halvings) {
    size /= 2;
    x = x * Number(5, 1);
  }
  const int digits =
      std::max(1 + exponent + scale + static_cast<int>(halvings * kDigitsInABit), 0) +
      kWorkingDigits;
  Number sum(1);
  Number term = x;
  for (std::int64_t n = 2; term.sign() != 0; ++n) {
    sum = sum + term;
    term = Product(term, x, digits - 1).Over(Number(n), digits - 1);
  }
  for (; halvings > 0; --halvings) sum = Product(sum, sum, std::max(digits - (2 * Lead(sum)), 0));
  return sum.Rounded(scale);
}

Result<Number> WholePower(Number base, const Number& exponent, std::int64_t n) {
  const auto [leading, unit] = Leading(base, 4);
  const double size = base.sign() == 0 ? 0 : static_cast<double>(n) * (std::log10(leading) - unit);
  if (std::fabs(size) > kMostDigits) return TooLong();
  const int scale = ScaleFor(static_cast<int>(size), base, exponent);
  if (n == 0) return Number(1).Rounded(scale);
  if (n == -1) return Number(1).Over(base, scale);
  if (n == 2) return Product(base, base, scale);
  const int digits =
      1 + scale + static_cast<int>(size) + static_cast<int>(std::log(std::abs(n))) + kWorkingDigits;
  const auto times = [&](const Number& a, const Number& b) {
    return Product(a, b, std::clamp(digits - Lead(a) - Lead(b), 0, a.scale() + b.scale()));
  };
  Number result = n % 2 != 0 ? base : Number(1);
  for (std::int64_t bits = std::abs(n) / 2; bits != 0; bits /= 2) {
    base = times(base, base);
    if (bits % 2 != 0) result = times(base, result);
  }
  return n < 0 ? Estimated(Number(1), result, scale) : result.Rounded(scale);
}

Result<Number> Power(const Number& base, const Number& exponent) {
  if (base.sign() == 0 && exponent.sign() < 0)
    return Fail(kInvalidPower, "zero raised to a negative power is undefined");
  if (const Number whole = exponent.Truncated(0); whole == exponent) {
    if (whole.exponent() >= 9) return TooLong();
    return WholePower(base, exponent, whole.Digits().value_or(0));
  }
  if (base.sign() == 0) return Number(0, kSignificantDigits);
  if (base.sign() < 0) {
    return Fail(kInvalidPower,
                "a negative number raised to a non-integer power yields a complex result");
  }
  const auto logarithm = [&](int digits) -> Result<Number> {
    const int scale = std::max(digits + kWorkingDigits - ExponentOfLn(base), 0);
    return Product(SC_TRY(Ln(base, scale)), exponent, scale);
  };
  const double size = SC_TRY(logarithm(0)).ToDouble() * kDigitsInANat;
  if (std::fabs(size) > kMostDigits) return TooLong();
  const int scale = ScaleFor(static_cast<int>(size), base, exponent);
  return Exp(SC_TRY(logarithm(scale + static_cast<int>(size))), scale);
}

// To that scale, and away from zero if it has that sign.
Number Outwards(const Number& x, int scale, int sign) {
  const Number inner = x.Truncated(scale);
  return inner != x && x.sign() == sign ? inner + Number(sign, scale) : inner;
}

Result<Number> WholeQuotient(const Number& a, const Number& b) {
  if (b.sign() == 0) return Fail(code::kDivisionByZero, "division by zero");
  return a.WholeOver(b);
}

// A step of one number is given it twice.
Result<Number> Apply(const Step& step, const Number& a, const Number& b) {
  const auto scale = static_cast<int>(step.value());
  switch (step.op()) {
    case Step::ADD:
      return a + b;
    case Step::SUBTRACT:
      return a - b;
    case Step::MULTIPLY:
      return a * b;
    case Step::DIVIDE:
      return Quotient(a, b);
    case Step::VARIANCE:
      return a.sign() == 0 && b.sign() != 0 ? Number() : Quotient(a, b);
    case Step::LOG:
      return Log(a, b);
    case Step::POWER:
      return Power(a, b);
    case Step::ABS:
      return Magnitude(a);
    case Step::SQRT:
      return Root(a, ScaleFor((Lead(a) / 2) + 1, a, a));
    case Step::DEVIATION:
      return Root(a, a.scale());
    case Step::LN:
      return Ln(a, ScaleFor(ExponentOfLn(a), a, a));
    case Step::EXP:
      if (a.exponent() >= 3) return TooLong();
      return Exp(a, ScaleFor(static_cast<int>(a.ToDouble() * kDigitsInANat), a, a));
    case Step::ROUND:
      return a.Rounded(scale);
    case Step::FLOOR:
      return Outwards(a, scale, -1);
    case Step::CEILING:
      return Outwards(a, scale, 1);
    case Step::SIGN:
      return Number(a.sign());
    case Step::FIT:
      if (a.sign() != 0 && a.exponent() >= scale) return TooLong();
      return a;
    case Step::COMPARE:
      return Number((a - b).sign());
    case Step::WHOLE_QUOTIENT:
      return WholeQuotient(a, b);
    case Step::MODULO:
      return a - (SC_TRY(WholeQuotient(a, b)) * b);
    default:
      return a.Truncated(scale);
  }
}

Numeric FromDouble(double value) {
  constexpr int kDigits = std::numeric_limits<double>::digits10;
  if (!std::isfinite(value)) return {.special = value};
  std::array<char, 32> text{};
  char* end = std::to_chars(text.data(), text.data() + text.size(), std::fabs(value),
                            std::chars_format::scientific, kDigits - 1)
                  .ptr;
  // It is d.dddde+xx. The first digit moves onto the point.
  text[1] = text[0];
  std::int64_t digits = 0;
  int exponent = 0;
  const char* mark = std::from_chars(&text[1], end, digits).ptr;
  std::from_chars(mark + (mark[1] == '+' ? 2 : 1), end, exponent);
  int scale = kDigits - 1 - exponent;
  for (; scale > 0 && digits % 10 == 0; --scale) digits /= 10;
  return {Number(value < 0 ? -digits : digits, scale).Truncated(std::max(scale, 0))};
}

// Requires: one isn't finite. All that then matters of the other is its sign.
Result<Numeric> ApplyToSpecial(Step::Op op, const Numeric& first, const Numeric& last) {
  const double a = first.is_finite() ? first.number.sign() : first.special;
  const double b = last.is_finite() ? last.number.sign() : last.special;
  if (op == Step::COMPARE)
    return Numeric{
        Number(int{EncodeDouble(a) > EncodeDouble(b)} - int{EncodeDouble(a) < EncodeDouble(b)})};
  if (op != Step::POWER && (std::isnan(a) || std::isnan(b))) return FromDouble(a + b);
  switch (op) {
    case Step::ADD:
      return FromDouble(a + b);
    case Step::SUBTRACT:
      return FromDouble(a - b);
    case Step::MULTIPLY:
      return FromDouble(a * b);
    case Step::DIVIDE:
    case Step::WHOLE_QUOTIENT:
      if (b == 0) return Fail(code::kDivisionByZero, "division by zero");
      return FromDouble(a / b);
    case Step::ABS:
      return FromDouble(std::fabs(a));
    case Step::SIGN:
      return FromDouble(std::copysign(1, a));
    case Step::EXP:
      return FromDouble(std::exp(a));
    case Step::SQRT:
    case Step::LN:
      if (a < 0) return TooLong();
      return first;
    case Step::ROUND:
    case Step::TRUNCATE:
    case Step::FLOOR:
    case Step::CEILING:
      return first;
    default:
      return TooLong();
  }
}

bool IsTooLong(const Result<Numeric>& x) {
  return x && std::max(x->number.scale(), x->number.exponent()) > kMostDigits;
}

Result<Number> FromPieces(std::span<const std::int64_t> args) {
  if (args[0] < 0 || args[0] > kMostDigits) return TooLong();
  Number whole;
  for (const std::int64_t piece : args.subspan(1)) whole = whole.Shifted(18) + Number(piece);
  return whole.Shifted(-static_cast<int>(args[0]));
}

}  // namespace

std::unexpected<Error> TooLong() {
  return Fail(code::kOverflow, "a numeric is too long for the nodes",
              "Round it, or cast an operand to double precision.");
}

// An error is a value, since CHOOSE may drop it.
Result<Numeric> EvaluateExactly(const pb::Expr& expr, std::span<const std::int64_t> args) {
  std::vector<Result<Numeric>> stack;
  for (const Step& step : expr.steps()) {
    const std::span operands = std::span(stack).last(OperandsOf(step));
    Result<Numeric> result = [&]() -> Result<Numeric> {
      if (step.op() == Step::DOUBLE) return FromDouble(DecodeDouble(args[0]));
      if (operands.empty()) return Numeric{SC_TRY(FromPieces(args.first(ArgumentsOf(step))))};
      const Result<Numeric>& a = operands.front();
      const Result<Numeric>& b = operands.back();
      if (step.op() == Step::CHOOSE) return args[0] != 0 ? a : b;
      if (!a || !b) return a ? b : a;
      if (!a->is_finite() || !b->is_finite()) return ApplyToSpecial(step.op(), *a, *b);
      return Numeric{SC_TRY(Apply(step, a->number, b->number))};
    }();
    // A tiny double may be about to be rounded.
    if (step.op() != Step::DOUBLE && IsTooLong(result)) result = TooLong();
    args = args.subspan(ArgumentsOf(step));
    stack.resize(stack.size() - operands.size());
    stack.push_back(std::move(result));
  }
  if (IsTooLong(stack.back())) return TooLong();
  return std::move(stack.back());
}

}  // namespace shellcube::query::decimal
