// Vectors of numbers that are each the sum of two doubles, and so have about 31 digits. Highway
// includes it once per target. Requires: the compiler fuses no multiplication by itself.
#if defined(SHELLCUBE_QUERY_PAIRS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef SHELLCUBE_QUERY_PAIRS_INL_H_
#undef SHELLCUBE_QUERY_PAIRS_INL_H_
#else
#define SHELLCUBE_QUERY_PAIRS_INL_H_
#endif

#include <hwy/contrib/math/math-inl.h>
#include <hwy/highway.h>

#include <numbers>

#include "query/decimal/tables.h"
#include "query/expression/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {

// Integers below this are added and multiplied exactly. Any few other operations err by less than
// one part in it.
inline constexpr double kPairLimit = 0x1p100;
inline constexpr double kSeriesError = 2e-26;  // Relative for Exp, and absolute for Ln.

struct Pair {
  Doubles high;
  Doubles low;
};
using Choice = hn::Mask<decltype(kDoubles)>;

HWY_INLINE Pair Single(Doubles x) { return {x, Double(0)}; }
HWY_INLINE Pair Negated(Pair x) { return {hn::Neg(x.high), hn::Neg(x.low)}; }
HWY_INLINE Pair Either(Choice is_first, Pair a, Pair b) {
  return {hn::IfThenElse(is_first, a.high, b.high), hn::IfThenElse(is_first, a.low, b.low)};
}

// Requires: `large` is 0, or has an exponent at least that of `small`.
HWY_INLINE Pair Joined(Doubles large, Doubles small) {
  const Doubles high = large + small;
  return {high, small - (high - large)};
}

HWY_INLINE Pair ExactSum(Doubles a, Doubles b) {
  const Doubles high = a + b;
  const Doubles of_b = high - a;
  return {high, (a - (high - of_b)) + (b - of_b)};
}

HWY_INLINE Pair ExactProduct(Doubles a, Doubles b) {
  const Doubles high = a * b;
  if constexpr (HWY_NATIVE_FMA != 0) return {high, hn::MulSub(a, b, high)};
  const Doubles splitter = Double(0x1p27 + 1);
  const Doubles a1 = (a * splitter) - ((a * splitter) - a);
  const Doubles b1 = (b * splitter) - ((b * splitter) - b);
  return {high, (a1 * b1) - high + (a1 * (b - b1)) + ((a - a1) * b1) + ((a - a1) * (b - b1))};
}

HWY_INLINE Pair Plus(Pair a, Pair b) {
  const Pair sum = ExactSum(a.high, b.high);
  return ExactSum(sum.high, sum.low + a.low + b.low);
}
HWY_INLINE Pair Minus(Pair a, Pair b) { return Plus(a, Negated(b)); }

HWY_INLINE Pair Times(Pair a, Pair b) {
  const Pair product = ExactProduct(a.high, b.high);
  return Joined(product.high, hn::MulAdd(a.high, b.low, hn::MulAdd(a.low, b.high, product.low)));
}

HWY_INLINE Pair Over(Pair a, Pair b) {
  const Doubles first = a.high / b.high;
  const Pair back = ExactProduct(first, b.high);
  return Joined(first, hn::NegMulAdd(first, b.low, a.high - back.high - back.low + a.low) / b.high);
}

HWY_INLINE Pair Root(Pair x) {
  const Doubles first = hn::Sqrt(x.high);
  const Pair back = ExactProduct(first, first);
  return Joined(first,
                (x.high - back.high - back.low + x.low) / hn::Max(first + first, Double(1e-100)));
}

HWY_INLINE Pair Floor(Pair x) {
  const Doubles high = hn::Floor(x.high);
  return Joined(high, hn::IfThenElseZero(high == x.high, hn::Floor(x.low)));
}

// A small whole number's low bits. Anything else gives some number within the mask.
HWY_INLINE Ints LowBits(Doubles whole, std::int64_t mask) {
  return hn::BitCast(kInts, whole + Double(0x1.8p52)) & Int(mask);
}

template <std::size_t kSize>
HWY_INLINE Pair At(const decimal::Table<kSize>& table, Doubles whole) {
  const Ints places = LowBits(whole, kSize - 1);
  // A gather takes several times as long, and scales are often constant.
  if (const std::int64_t first = hn::GetLane(places); hn::AllTrue(kInts, places == Int(first)))
    return {Double(table.high[first]), Double(table.low[first])};
  return {hn::GatherIndex(kDoubles, table.high.data(), places),
          hn::GatherIndex(kDoubles, table.low.data(), places)};
}

// For an exponent of so many bits. It is exact up to 22.
template <int kBits>
HWY_INLINE Doubles RoughTenTo(Doubles exponent) {
  const Ints bits = LowBits(exponent, -1);
  Doubles power = Double(1);
  double factor = 10;
#pragma GCC unroll 8
  for (int bit = 0; bit < kBits; ++bit, factor *= factor) {
    power = hn::MaskedMulOr(power, hn::RebindMask(kDoubles, hn::TestBit(bits, Int(1 << bit))),
                            power, Double(factor));
  }
  return power;
}

HWY_INLINE Pair TenTo(Doubles exponent) {
  if (!hn::AllTrue(kDoubles, hn::Abs(exponent - Double(15.5)) < Double(16)))
    return At(decimal::kPowersOfTen, exponent);
  return ExactProduct(RoughTenTo<4>(exponent),
                      hn::IfThenElse(exponent < Double(16), Double(1), Double(1e16)));
}

// Requires: |x| < 500.
HWY_INLINE Pair Exp(Pair x) {
  constexpr double kSteps = 1 << decimal::kStepBits;
  const Doubles steps = hn::Round(x.high * Double(kSteps / std::numbers::ln2));
  const Pair step{Double(std::numbers::ln2 / kSteps), Double(decimal::kRestOfLn2 / kSteps)};
  const Pair rest = Minus(x, Times(step, Single(steps)));
  Doubles tail = Double(1.0 / 5040);
  for (const double factorial : {720, 120, 24, 6})
    tail = hn::MulAdd(tail, rest.high, Double(1 / factorial));
  const Pair square = Times(rest, rest);
  const Pair later = Joined(square.high * Double(0.5),
                            hn::MulAdd(square.high * rest.high, tail, square.low * Double(0.5)));
  const Pair near = At(decimal::kRootsOfTwo, steps);
  const Pair result = Plus(near, Times(near, Plus(rest, later)));
  const Doubles unit = hn::BitCast(
      kDoubles,
      hn::ShiftLeft<52>(LowBits(hn::Floor(steps * Double(1 / kSteps)) + Double(1023), 0x7ff)));
  return {result.high * unit, result.low * unit};
}

// One of Newton's steps from the logarithm of a double.
HWY_INLINE Pair Ln(Pair x) {
  const Doubles first = hn::Log(kDoubles, x.high);
  const Pair ratio = Times(x, Exp(Single(hn::Neg(first))));
  const Doubles gap = ratio.high - Double(1) + ratio.low;
  return ExactSum(first, hn::NegMulAdd(gap * gap, Double(0.5), gap));
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
