// Each result is worked out to about 30 digits, and rounded to PostgreSQL's scale. That proves it,
// unless it lies so near a half that our error or PostgreSQL's own could decide the last digit.
#include "query/decimal/kernels.h"

#include <algorithm>
#include <numbers>

#include "query/decimal/exact.h"
#include "query/decimal/tables.h"
#include "query/scan/scratch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/decimal/kernels.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "query/decimal/pairs-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {
namespace {

using decimal::kLimbDigits;
using decimal::kLimbUnit;
using Step = pb::DecimalStep;
using enum decimal::Part;

// `digits` / 10^scale. A lane that isn't proven has a negative scale.
struct Numbers {
  Pair digits;
  Doubles scale;
};

// A place on the stack.
struct Slot {
  [[nodiscard]] HWY_INLINE Numbers Get(std::size_t row) const {
    return {{hn::LoadU(kDoubles, &high[row]), hn::LoadU(kDoubles, &low[row])},
            hn::LoadU(kDoubles, &scale[row])};
  }
  HWY_INLINE void Set(std::size_t row, Numbers x) {
    hn::StoreU(x.digits.high, kDoubles, &high[row]);
    hn::StoreU(x.digits.low, kDoubles, &low[row]);
    hn::StoreU(x.scale, kDoubles, &scale[row]);
  }

  std::array<double, 64> high;
  std::array<double, 64> low;
  std::array<double, 64> scale;
};

HWY_INLINE Doubles Size(Numbers x) { return hn::Abs(x.digits.high); }
HWY_INLINE Choice IsProven(Numbers x) { return x.scale >= Double(0); }
HWY_INLINE Choice IsPositive(Numbers x) { return x.digits.high > Double(0); }
HWY_INLINE Choice Fits(Pair x) { return hn::Abs(x.high) < Double(kPairLimit); }
HWY_INLINE Numbers OnlyIf(Choice holds, Numbers x) {
  return {x.digits, hn::IfThenElse(holds, x.scale, Double(-1))};
}
HWY_INLINE Pair AtScale(Numbers x, Doubles scale) {
  return Times(x.digits, TenTo(scale - x.scale));
}
HWY_INLINE Numbers SignedAs(Doubles sign, Numbers x) {
  return {Either(sign < Double(0), Negated(x.digits), x.digits), x.scale};
}
HWY_INLINE Doubles ScaleFor(Doubles exponent, Numbers a, Numbers b) {
  return hn::Max(Double(decimal::kSignificantDigits) - exponent, hn::Max(a.scale, b.scale));
}

// What is known of an unrounded value, besides its nearness to the true one.
struct Accuracy {
  Doubles margin;       // How much further PostgreSQL's own may be from it.
  Doubles denominator;  // If finite, both are a whole number over this, and there is no margin.
};
HWY_INLINE Accuracy Within(Doubles margin) { return {margin, Double(kInfinity)}; }

HWY_INLINE Numbers RoundedDown(Numbers x, Accuracy accuracy) {
  const Doubles own = (Size(x) + Double(1)) * Double(1 / kPairLimit);
  const Choice is_exact = own * accuracy.denominator < Double(0.25);
  const Doubles error = own + hn::IfThenZeroElse(is_exact, accuracy.margin);
  const Pair most = Joined(x.digits.high, x.digits.low + error);
  const Pair whole = Floor(most);
  const Doubles fraction = (most.high - whole.high) + (most.low - whole.low);
  return OnlyIf(hn::Or(is_exact, fraction > error + error), {whole, x.scale});
}

HWY_INLINE Numbers Rounded(Numbers x, Accuracy accuracy) {
  const Doubles sign = x.digits.high;
  return SignedAs(
      sign, RoundedDown({Plus(SignedAs(sign, x).digits, Single(Double(0.5))), x.scale}, accuracy));
}

// For a series whose logarithm is `nats`, and which we know to within `error`.
HWY_INLINE Numbers RoundedSeries(Pair value, Doubles scale, Doubles error, Doubles margin) {
  const Pair unit = TenTo(scale);
  return Rounded({Times(value, unit), scale}, Within(hn::MulAdd(error, unit.high, margin)));
}

// PostgreSQL's series keep eight more digits. These bound their errors, in units of the last digit
// shown, for a logarithm and for a power of e.
HWY_INLINE Doubles MarginOfLn(Pair nats) {
  return hn::MulAdd(hn::Abs(nats.high), Double(5e-7), Double(3e-6));
}
HWY_INLINE Doubles MarginOfExp(Doubles nats) {
  return hn::MulAdd(hn::Abs(nats), Double(2e-6), Double(2e-5));
}

// The first digit in base 10,000, plus 10,000 times that digit's power, is between these.
struct Leading {
  Doubles least;
  Doubles most;
};

HWY_INLINE Doubles LeadingAt(Doubles power, Doubles digit) {
  const Choice is_lower = digit < Double(1);
  return hn::MulAdd(
      power, Double(1e4),
      hn::IfThenElse(is_lower, hn::Floor(digit * Double(1e4)) - Double(1e4), hn::Floor(digit)));
}

HWY_INLINE Leading LeadingOf(Numbers x) {
  const Doubles bits = hn::BitCast(kDoubles, hn::ShiftRight<52>(hn::BitCast(kInts, Size(x))) |
                                                 hn::BitCast(kInts, Double(0x1p52))) -
                       Double(0x1p52 + 1022);
  const Doubles power = hn::Floor(
      hn::MulSub(bits, Double(std::numbers::ln2 / std::numbers::ln10), x.scale) * Double(0.25));
  const Doubles digit =
      Size(x) * Double(1e4) / RoughTenTo<6>(hn::MulAdd(power, Double(4), x.scale + Double(4)));
  const Doubles most = LeadingAt(power, digit * Double(1 + 0x1p-50));
  // A short number that is so near a boundary is on it.
  const Doubles least =
      hn::IfThenElse(Size(x) < Double(0x1p48), most, LeadingAt(power, digit * Double(1 - 0x1p-50)));
  const Choice is_zero = Size(x) == Double(0);
  return {hn::IfThenZeroElse(is_zero, least), hn::IfThenZeroElse(is_zero, most)};
}

HWY_INLINE Doubles PowerIn(Doubles leading) {
  return hn::Floor((leading + Double(0.5)) * Double(1e-4));
}

HWY_INLINE Numbers Sum(Numbers a, Numbers b) {
  const Doubles scale = hn::Max(a.scale, b.scale);
  const Choice is_shorter = a.scale < b.scale;
  const Pair raised =
      Times(Either(is_shorter, a.digits, b.digits), TenTo(hn::Abs(a.scale - b.scale)));
  return OnlyIf(Fits(raised), {Plus(raised, Either(is_shorter, b.digits, a.digits)), scale});
}

HWY_INLINE Numbers Quotient(Numbers a, Numbers b) {
  const Leading above = LeadingOf(a);
  const Leading below = LeadingOf(b);
  const Doubles power = PowerIn(above.most - below.least - Double(1));
  const Doubles scale = ScaleFor(power * Double(4), a, b);
  return OnlyIf(
      power == PowerIn(above.least - below.most - Double(1)),
      Rounded({Over(AtScale(a, scale + b.scale), b.digits), scale}, {Double(0), Size(b)}));
}

HWY_INLINE Numbers Variance(Numbers a, Numbers b) {
  const Numbers quotient = Quotient(a, b);
  return {quotient.digits, hn::IfThenZeroElse(Size(a) == Double(0), quotient.scale)};
}

HWY_INLINE Numbers RootAt(Numbers x, Doubles scale) {
  return Rounded({Root(AtScale(x, scale + scale)), scale}, Within(Double(0)));
}

HWY_INLINE Numbers SquareRoot(Numbers x) {
  const Leading leading = LeadingOf(x);
  const Doubles power = PowerIn(leading.most);
  return OnlyIf(power == PowerIn(leading.least),
                RootAt(x, ScaleFor(power + power + Double(1), x, x)));
}

// A logarithm, and the power of ten that PostgreSQL expects it to have.
struct Logarithm {
  Pair nats;
  Doubles exponent;
  Choice is_proven;
};

HWY_INLINE Doubles ExponentOf(Doubles nats) {
  return hn::IfThenElseZero(hn::Abs(nats) >= Double(10), Double(1)) -
         hn::IfThenElseZero(hn::Abs(nats) <= Double(0.1), Double(1));
}

HWY_INLINE Logarithm LogarithmOf(Numbers x) {
  const Pair unit = TenTo(x.scale);
  const Pair nats = Ln(Over(x.digits, unit));
  // It expects by the first five to eight digits or, near 1, by the distance from that.
  const Doubles exponent = ExponentOf(nats.high + Double(1e-9));
  const Choice is_proven = hn::And(hn::And(IsPositive(x), hn::Abs(nats.high) < Double(99)),
                                   exponent == ExponentOf(nats.high - Double(1.001e-4)));
  if (hn::AllFalse(kDoubles, hn::Abs(nats.high) < Double(0.11))) return {nats, exponent, is_proven};
  const Doubles gap = hn::Abs(Minus(x.digits, unit).high);
  const Doubles digits = hn::Log10(kDoubles, gap) - x.scale;
  const Doubles near = hn::Floor(digits + Double(1e-13));
  const Choice is_one = gap == Double(0);
  const Choice is_near = hn::Or(is_one, digits < Double(-1 + 1e-13));
  return {nats, hn::IfThenElse(is_near, hn::IfThenZeroElse(is_one, near), exponent),
          hn::And(hn::Or(is_near, is_proven),
                  hn::Or(gap < Double(1e11), near == hn::Floor(digits - Double(1e-13))))};
}

HWY_INLINE Numbers NaturalLog(Numbers x) {
  const Logarithm ln = LogarithmOf(x);
  return OnlyIf(ln.is_proven, RoundedSeries(ln.nats, ScaleFor(ln.exponent, x, x),
                                            Double(kSeriesError), MarginOfLn(ln.nats)));
}

HWY_INLINE Numbers LogToBase(Numbers base, Numbers x) {
  const Logarithm below = LogarithmOf(base);
  const Logarithm above = LogarithmOf(x);
  const Pair value = Over(above.nats, below.nats);
  const Doubles error =
      (hn::Abs(value.high) + Double(1)) * Double(kSeriesError) / hn::Abs(below.nats.high);
  return OnlyIf(hn::And(below.is_proven, above.is_proven),
                RoundedSeries(value, ScaleFor(above.exponent - below.exponent, base, x), error,
                              MarginOfExp(Double(0))));
}

// e^nats, with at least the scales of the two, where `nats` may be off by `error`.
HWY_INLINE Numbers Exponential(Pair nats, Doubles error, Numbers a, Numbers b) {
  const Doubles digits = nats.high * Double(std::numbers::log10e);
  const Doubles exponent = hn::Trunc(digits + Double(1e-5));
  const Pair value = Exp(nats);
  return OnlyIf(hn::And(hn::Abs(digits) < Double(50), exponent == hn::Trunc(digits - Double(1e-5))),
                RoundedSeries(value, ScaleFor(exponent, a, b),
                              value.high * (error + Double(kSeriesError)), MarginOfExp(nats.high)));
}

HWY_INLINE Numbers Power(Numbers base, Numbers exponent) {
  const Pair times = AtScale(exponent, Double(0));
  // Like the exact arithmetic, it leaves exponents that may pass 32 bits to PostgreSQL.
  return OnlyIf(hn::And(IsPositive(base), hn::Abs(times.high) < Double(1e9)),
                Exponential(Times(Ln(AtScale(base, Double(0))), times),
                            hn::Abs(times.high) * Double(kSeriesError), base, exponent));
}

HWY_INLINE Numbers WholePower(Numbers base, Numbers exponent, std::uint32_t factors) {
  Numbers exact = base;
  for (std::uint32_t i = 1; i < factors; ++i)
    exact = {Times(exact.digits, base.digits), exact.scale + base.scale};
  const Doubles digits =
      hn::IfThenZeroElse(Size(base) == Double(0), hn::Log10(kDoubles, Size(exact)) - exact.scale);
  const Doubles scale = ScaleFor(hn::Trunc(digits + Double(1e-9)), base, exponent);
  // PostgreSQL's products are exact up to 25 digits, and keep nine more than it shows.
  const Pair unit = TenTo(scale - exact.scale);
  const Pair value = Times(exact.digits, unit);
  const Accuracy accuracy{
      hn::MulAdd(hn::Abs(value.high), Double(factors / (8 * kPairLimit)), Double(1e-6)),
      hn::IfThenElse(Size(exact) < Double(1e24), hn::Max(Double(1) / unit.high, Double(1)),
                     Double(kInfinity))};
  return OnlyIf(hn::And(exact.scale < Double(250),
                        scale == ScaleFor(hn::Trunc(digits - Double(1e-9)), base, exponent)),
                Rounded({value, scale}, accuracy));
}

HWY_INLINE Numbers ToScale(Numbers x, Step::Op op, Doubles scale) {
  const Numbers exact{AtScale(x, scale), scale};
  const Accuracy accuracy{Double(0), TenTo(hn::Max(x.scale - scale, Double(0))).high};
  if (op == Step::ROUND) return Rounded(exact, accuracy);
  const Doubles sign = op == Step::TRUNCATE ? x.digits.high : Double(op == Step::FLOOR ? 1 : -1);
  return SignedAs(sign, RoundedDown(SignedAs(sign, exact), accuracy));
}

HWY_INLINE Numbers SignOf(Numbers x) {
  return OnlyIf(IsProven(x), {Single(hn::Clamp(x.digits.high, Double(-1), Double(1))), Double(0)});
}

HWY_INLINE Numbers WholeQuotient(Numbers a, Numbers b) {
  const Doubles scale = hn::Max(a.scale, b.scale);
  const Pair dividend = AtScale(a, scale);
  const Pair divisor = AtScale(b, scale);
  const Numbers exact{Over(dividend, divisor), Double(0)};
  const Doubles sign = exact.digits.high;
  return OnlyIf(
      hn::And(Fits(dividend), Fits(divisor)),
      SignedAs(sign, RoundedDown(SignedAs(sign, exact), {Double(0), hn::Abs(divisor.high)})));
}

HWY_INLINE Numbers Remainder(Numbers a, Numbers b) {
  const Numbers times = WholeQuotient(a, b);
  return OnlyIf(IsProven(times), Sum(a, {Negated(Times(times.digits, b.digits)), b.scale}));
}

HWY_INLINE Numbers Checked(Choice holds, Numbers x) {
  return OnlyIf(hn::And(holds, hn::And(Fits(x.digits), x.scale <= Double(decimal::kLimbsScale))),
                x);
}

// A step of one number is given it twice.
template <Step::Op kOp>
HWY_INLINE Numbers Applied(Numbers a, Numbers b, std::uint32_t value) {
  switch (kOp) {
    case Step::ADD:
      return Sum(a, b);
    case Step::SUBTRACT:
      return Sum(a, {Negated(b.digits), b.scale});
    case Step::MULTIPLY:
      return {Times(a.digits, b.digits), a.scale + b.scale};
    case Step::DIVIDE:
      return Quotient(a, b);
    case Step::VARIANCE:
      return Variance(a, b);
    case Step::LOG:
      return LogToBase(a, b);
    case Step::POWER:
      return value == 0 ? Power(a, b) : WholePower(a, b, value);
    case Step::ABS:
      return SignedAs(a.digits.high, a);
    case Step::SQRT:
      return SquareRoot(a);
    case Step::DEVIATION:
      return RootAt(a, a.scale);
    case Step::LN:
      return NaturalLog(a);
    case Step::EXP:
      return Exponential(AtScale(a, Double(0)), Double(0), a, a);
    case Step::SIGN:
      return SignOf(a);
    case Step::FIT:
      return OnlyIf(Size(a) < TenTo(a.scale + Double(value)).high * Double(1 - 1e-15), a);
    case Step::COMPARE:
      return SignOf(Sum(a, {Negated(b.digits), b.scale}));
    case Step::WHOLE_QUOTIENT:
      return WholeQuotient(a, b);
    case Step::MODULO:
      return Remainder(a, b);
    default:
      return ToScale(a, kOp, Double(value));
  }
}

template <Step::Op kOp>
void ApplyStep(Slot& first, const Slot& last, std::uint32_t value) {
  for (std::size_t row = 0; row < 64; row += kLanes) {
    const Numbers a = first.Get(row);
    const Numbers b = last.Get(row);
    first.Set(row, Checked(hn::And(IsProven(a), IsProven(b)), Applied<kOp>(a, b, value)));
  }
}

constexpr auto kSteps = []<int... kOps>(std::integer_sequence<int, kOps...>) {
  return std::array{ApplyStep<static_cast<Step::Op>(Step::ADD + kOps)>...};
}(std::make_integer_sequence<int, Step::DOUBLE - Step::ADD>());

HWY_INLINE Ints Read(Input arg, std::size_t row) {
  return hn::LoadU(kInts, arg.values + (row & arg.mask));
}

HWY_INLINE Pair PairOf(Ints x) {
  const Ints low = x & Int(0xffff);
  return Joined(hn::ConvertTo(kDoubles, x - low), hn::ConvertTo(kDoubles, low));
}

// Requires: it is a whole number that fits.
HWY_INLINE Ints IntsOf(Pair x) {
  return hn::ConvertTo(kInts, x.high) + hn::ConvertTo(kInts, x.low);
}

void ReadNumbers(std::span<const Input> args, std::size_t first, Slot& slot) {
  for (std::size_t row = 0; row < 64; row += kLanes) {
    Pair digits = Single(Double(0));
    for (std::size_t i = 1; i < args.size(); ++i) {
      const Pair piece = PairOf(Read(args[i], first + row));
      digits = i == 1 ? piece : Plus(Times(digits, Single(Double(kLimbUnit))), piece);
    }
    const Numbers x{digits, hn::ConvertTo(kDoubles, Read(args[0], first + row))};
    slot.Set(row, Checked(IsProven(x), x));
  }
}

// A power of ten is given a sixteenth digit, so that no other number can be given too few.
void ReadDoubles(Input arg, std::size_t first, Slot& slot) {
  for (std::size_t row = 0; row < 64; row += kLanes) {
    const Doubles value = Decode(Read(arg, first + row));
    const Doubles size = hn::Abs(value);
    const Choice is_usual = hn::And(size > Double(1e-40), size < Double(1e15));
    const Doubles usual = hn::IfThenElse(is_usual, size, Double(1));
    const Doubles places = Double(14) - hn::Floor(hn::Log10(kDoubles, usual) - Double(1e-12));
    const Numbers rounded =
        Rounded({Times(Single(usual), TenTo(places)), places}, Within(Double(0)));
    Doubles digits = rounded.digits.high;
    Doubles scale =
        hn::IfThenElse(hn::And(is_usual, digits <= Double(1e15)), rounded.scale, Double(-1));
    for (const auto& [zeros, unit] : {std::pair(8.0, 1e8), {4, 1e4}, {2, 1e2}, {1, 1e1}}) {
      const Doubles shorter = hn::Round(digits * Double(1 / unit));
      const Choice has_zeros = hn::And(scale >= Double(zeros), shorter * Double(unit) == digits);
      digits = hn::IfThenElse(has_zeros, shorter, digits);
      scale = hn::IfThenElse(has_zeros, scale - Double(zeros), scale);
    }
    const Choice is_zero = size == Double(0);
    const Numbers x{Single(hn::IfThenZeroElse(is_zero, hn::CopySign(digits, value))),
                    hn::IfThenZeroElse(is_zero, scale)};
    slot.Set(row, Checked(IsProven(x), x));
  }
}

void Choose(Input condition, std::size_t first, Slot& a, const Slot& b) {
  for (std::size_t row = 0; row < 64; row += kLanes) {
    const Choice is_first = hn::RebindMask(kDoubles, Read(condition, first + row) != Int(0));
    a.Set(row, {Either(is_first, a.Get(row).digits, b.Get(row).digits),
                hn::IfThenElse(is_first, a.Get(row).scale, b.Get(row).scale)});
  }
}

struct Divided {
  Ints quotient;
  Ints rest;
};

// Requires: the quotient is off by one at most.
HWY_INLINE Divided Corrected(Divided near, Ints divisor) {
  const Ints fewer = hn::BroadcastSignBit(near.rest);
  const Ints more = hn::VecFromMask(kInts, near.rest >= divisor);
  return {near.quotient + fewer - more, near.rest + (divisor & fewer) - (divisor & more)};
}

HWY_INLINE Divided Closer(Divided far, Ints divisor, Doubles inverse) {
  const Ints more = hn::ConvertTo(kInts, hn::Round(hn::ConvertTo(kDoubles, far.rest) * inverse));
  return {far.quotient + more, far.rest - (more * divisor)};
}

// Returns the lanes that need more than the three middle limbs.
HWY_INLINE Mask CutLimbs(Numbers x, std::array<Ints, kPartCount>& parts) {
  const Pair size = SignedAs(x.digits.high, x).digits;
  const Doubles upper = hn::Floor(size.high * Double(1.0 / kLimbUnit));
  const Divided halves = Corrected(
      {hn::ConvertTo(kInts, upper), IntsOf(Minus(size, ExactProduct(upper, Double(kLimbUnit))))},
      Int(kLimbUnit));
  // The last digit falls in the limb `last` after the whole part, which `padding` fills.
  const Doubles last = hn::Ceil((x.scale - Double(0.5)) * Double(1.0 / kLimbDigits));
  const Doubles padding = RoughTenTo<5>(hn::MulSub(last, Double(kLimbDigits), x.scale));
  const Ints unit = hn::ConvertTo(kInts, Double(kLimbUnit) / padding);
  const Doubles inverse = padding * Double(1.0 / kLimbUnit);
  const Divided high = Corrected(Closer({Int(0), halves.quotient}, unit, inverse), unit);
  const Divided low =
      Corrected(Closer(Closer({Int(0), halves.rest}, unit, inverse), unit, inverse), unit);
  const Ints fill = hn::ConvertTo(kInts, padding);
  const Ints sign = hn::VecFromMask(kInts, Where(x.digits.high < Double(0)));
  const std::array lowest_first{low.rest * fill, (high.rest * fill) + low.quotient, high.quotient};
  for (int limb = kHigh; limb <= kLastDecimals; ++limb) {
    Ints own = Int(0);
    for (int i = 0; i < 3; ++i)
      own = hn::IfThenElse(Where(last == Double(limb - kWhole + i)), lowest_first[i], own);
    parts[limb] = (own ^ sign) - sign;
  }
  return (parts[kHigh] | parts[kLastDecimals]) != Int(0);
}

}  // namespace

Word EvaluateDecimals(const pb::Expr& expr, std::span<const Input> args, std::size_t first,
                      Word wanted, const decimal::Parts& parts) {
  const scan::ScratchFrame frame;
  auto* const bottom = static_cast<Slot*>(scan::TakeBytes(decimal::kMostNumbers * sizeof(Slot)));
  Slot* end = bottom;
  for (const Step& step : expr.steps()) {
    Slot& result = *(end - decimal::OperandsOf(step));
    if (step.op() == Step::NUMBER) {
      ReadNumbers(args.first(decimal::ArgumentsOf(step)), first, result);
    } else if (step.op() == Step::DOUBLE) {
      ReadDoubles(args[0], first, result);
    } else if (step.op() == Step::CHOOSE) {
      Choose(args[0], first, result, end[-1]);
    } else {
      kSteps[step.op() - Step::ADD](result, end[-1], step.value());
    }
    args = args.subspan(decimal::ArgumentsOf(step));
    end = &result + 1;
  }

  const bool is_narrow = (expr.value() & decimal::kIsNarrow) != 0;
  const bool cuts = is_narrow || decimal::WantsLimbs(parts);
  Word proven = 0;
  MarkRows(1, &proven, [&](std::size_t row) __attribute__((always_inline)) {
    const Numbers x = bottom->Get(row);
    Mask holds = hn::And(Where(IsProven(x)), MaskFromWord(kInts, wanted >> row));
    std::array<Ints, kPartCount> all{};
    if (cuts) {
      const Mask is_wide = CutLimbs(x, all);
      if (is_narrow) holds = hn::AndNot(is_wide, holds);
    }
    all[kScale] = hn::ConvertTo(kInts, x.scale);
    if (parts[kDigits] != nullptr) {
      all[kDigits] = IntsOf(x.digits);
      holds = hn::And(holds, Where(Size(x) < Double(0x1p62)));
    }
    if (parts[kDouble] != nullptr) {
      const Pair value = AtScale(x, Double(0));
      all[kDouble] = Encode(value.high + Double(0));
      holds = hn::And(holds, Where(value.high + (value.low * Double(1 + 1e-10)) == value.high));
    }
    for (std::size_t part = 0; part < kPartCount; ++part) {
      if (parts[part] != nullptr)
        hn::StoreU(hn::IfThenElseZero(holds, all[part]), kInts, parts[part] + first + row);
    }
    return holds;
  });
  return wanted & ~proven;
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query {

HWY_EXPORT(EvaluateDecimals);

Word decimal::EvaluateWord(const pb::Expr& expr, std::span<const Input> args, std::size_t first,
                           Word wanted, const Parts& parts) {
  return HWY_DYNAMIC_DISPATCH(EvaluateDecimals)(expr, args, first, wanted, parts);
}

}  // namespace shellcube::query
#endif
