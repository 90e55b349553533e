#include "query/scan/kernels.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/column.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/scan/kernels.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::scan::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;
using fragment::HWY_NAMESPACE::Lanes;
using fragment::HWY_NAMESPACE::WordFromMask;

constexpr Lanes<std::int64_t> kInts;
constexpr Lanes<double> kDoubles;
using Ints = hn::Vec<Lanes<std::int64_t>>;

HWY_INLINE Ints FlipNegatives(Ints bits) {
  return hn::Xor(bits, hn::And(hn::BroadcastSignBit(bits),
                               hn::Set(kInts, std::numeric_limits<std::int64_t>::max())));
}

void MarkWithin(const std::int64_t* values, std::size_t n, Bounds bounds, Word* bits) {
  const auto low = hn::Set(kInts, bounds.low);
  const auto high = hn::Set(kInts, bounds.high);
  for (std::size_t first = 0; first < n; first += 64) {
    Word word = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(kInts)) {
      const auto some = hn::LoadU(kInts, values + first + lane);
      word |= WordFromMask(kInts, hn::And(hn::Ge(some, low), hn::Le(some, high))) << lane;
    }
    bits[first / 64] |= word;
  }
}

void FlagsToBits(const std::uint8_t* flags, std::size_t n, Word* bits) {
  const Lanes<std::uint8_t> d;
  for (std::size_t first = 0; first < n; first += 64) {
    Word word = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
      word |= WordFromMask(d, hn::Ne(hn::LoadU(d, flags + first + lane), hn::Zero(d))) << lane;
    }
    bits[first / 64] = word;
  }
}

// Calls `use` with each vector of values and its position. `pad` stands in past the end.
template <class Use>
HWY_INLINE void ForEachVector(const std::int64_t* values, std::size_t n, std::int64_t pad,
                              Use use) {
  std::size_t i = 0;
  for (; i + hn::Lanes(kInts) <= n; i += hn::Lanes(kInts)) use(hn::LoadU(kInts, values + i), i);
  if (i < n) use(hn::LoadNOr(hn::Set(kInts, pad), kInts, values + i, n - i), i);
}

Bounds BoundsOf(const std::int64_t* values, std::size_t n) {
  auto low = hn::Set(kInts, values[0]);
  auto high = low;
  ForEachVector(values, n, values[0], [&](Ints some, std::size_t) HWY_ATTR {
    low = hn::Min(low, some);
    high = hn::Max(high, some);
  });
  return {.low = hn::ReduceMin(kInts, low), .high = hn::ReduceMax(kInts, high)};
}

std::int64_t SumOf(const std::int64_t* values, std::size_t n) {
  auto sum = hn::Zero(kInts);
  ForEachVector(values, n, 0, [&](Ints some, std::size_t) HWY_ATTR { sum = hn::Add(sum, some); });
  return hn::ReduceSum(kInts, sum);
}

void DivideToDoubles(std::int64_t* values, std::size_t n, double divisor) {
  const auto by = hn::Set(kDoubles, divisor);
  ForEachVector(values, n, 0, [&](Ints some, std::size_t at) HWY_ATTR {
    const auto quotient = hn::Div(hn::ConvertTo(kDoubles, some), by);
    hn::StoreU(FlipNegatives(hn::BitCast(kInts, quotient)), kInts, values + at);
  });
}

double DecodeDoubles(const std::int64_t* values, std::size_t n, double* out) {
  auto greatest = hn::Zero(kInts);
  ForEachVector(values, n, 0, [&](Ints some, std::size_t at) HWY_ATTR {
    const auto decoded = hn::BitCast(kDoubles, FlipNegatives(some));
    hn::StoreU(decoded, kDoubles, out + at);
    greatest = hn::Max(greatest, hn::BitCast(kInts, hn::Abs(decoded)));
  });
  return DecodeDouble(hn::ReduceMax(kInts, greatest));
}

bool TakeLimbs(double* rest, std::size_t n, int exponent, std::int64_t* limbs) {
  // 2^exponent itself may be out of a double's range, so it is applied in two steps.
  const int half = exponent / 2;
  const auto down_a = hn::Set(kDoubles, std::ldexp(1.0, -half));
  const auto down_b = hn::Set(kDoubles, std::ldexp(1.0, half - exponent));
  const auto up_a = hn::Set(kDoubles, std::ldexp(1.0, half));
  const auto up_b = hn::Set(kDoubles, std::ldexp(1.0, exponent - half));
  auto left = hn::Zero(kDoubles);
  std::fill_n(rest + n, hn::Lanes(kDoubles), 0.0);
  for (std::size_t i = 0; i < n; i += hn::Lanes(kDoubles)) {
    const auto some = hn::LoadU(kDoubles, rest + i);
    const auto whole = hn::Trunc(hn::Mul(hn::Mul(some, down_a), down_b));
    const auto remainder = hn::Sub(some, hn::Mul(hn::Mul(whole, up_a), up_b));
    hn::StoreU(hn::ConvertInRangeTo(kInts, whole), kInts, limbs + i);
    hn::StoreU(remainder, kDoubles, rest + i);
    left = hn::Or(left, hn::Abs(remainder));
  }
  return !hn::AllBits0(kInts, hn::BitCast(kInts, left));
}

bool SplitProducts(double* HWY_RESTRICT a, double* HWY_RESTRICT b, std::size_t n) {
  int inexact = 0;
  for (std::size_t i = 0; i < n; ++i) {
    const double product = a[i] * b[i];
    const int has_zero = static_cast<int>(a[i] == 0) | static_cast<int>(b[i] == 0);
    inexact |= static_cast<int>(!(std::abs(product) < 0x1p900));
    inexact |= static_cast<int>(std::abs(product) < 0x1p-900) & ~has_zero;
    b[i] = std::fma(a[i], b[i], -product);
    a[i] = product;
  }
  return inexact == 0;
}

}  // namespace shellcube::query::scan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query::scan {
namespace {
HWY_EXPORT(MarkWithin);
HWY_EXPORT(FlagsToBits);
HWY_EXPORT(BoundsOf);
HWY_EXPORT(SumOf);
HWY_EXPORT(DivideToDoubles);
HWY_EXPORT(DecodeDoubles);
HWY_EXPORT(TakeLimbs);
HWY_EXPORT(SplitProducts);
}  // namespace

void MarkWithin(const std::int64_t* values, std::size_t n, Bounds bounds, Word* bits) {
  HWY_DYNAMIC_DISPATCH(MarkWithin)(values, n, bounds, bits);
}

void FlagsToBits(const std::uint8_t* flags, std::size_t n, Word* bits) {
  HWY_DYNAMIC_DISPATCH(FlagsToBits)(flags, n, bits);
}

Bounds BoundsOf(const std::int64_t* values, std::size_t n) {
  return HWY_DYNAMIC_DISPATCH(BoundsOf)(values, n);
}

std::int64_t SumOf(const std::int64_t* values, std::size_t n) {
  return HWY_DYNAMIC_DISPATCH(SumOf)(values, n);
}

void DivideToDoubles(std::int64_t* values, std::size_t n, double divisor) {
  HWY_DYNAMIC_DISPATCH(DivideToDoubles)(values, n, divisor);
}

double DecodeDoubles(const std::int64_t* values, std::size_t n, double* out) {
  return HWY_DYNAMIC_DISPATCH(DecodeDoubles)(values, n, out);
}

bool TakeLimbs(double* rest, std::size_t n, int exponent, std::int64_t* limbs) {
  return HWY_DYNAMIC_DISPATCH(TakeLimbs)(rest, n, exponent, limbs);
}

bool SplitProducts(double* a, double* b, std::size_t n) {
  return HWY_DYNAMIC_DISPATCH(SplitProducts)(a, b, n);
}

}  // namespace shellcube::query::scan
#endif
