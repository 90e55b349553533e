#include "query/expression/bins.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/expression/bins.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "query/expression/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {

void FindBins(Bins bins, std::span<std::int64_t> values) {
  const auto bits = static_cast<int>(bins.bits);
  for (std::size_t row = 0; row < values.size(); row += kLanes) {
    const Ints value = hn::LoadU(kInts, &values[row]);
    if (bins.of_doubles) {
      hn::StoreU(hn::ShiftRightSame(value, int{Bins::kMostBits} - bits), kInts, &values[row]);
      continue;
    }
    const Ints sign = hn::BroadcastSignBit(value);
    const Ints size = hn::Xor(value, sign);
    const Ints lost = hn::ZeroIfNegative(hn::Sub(Int(63 - bits), hn::LeadingZeroCount(size)));
    const Ints bin = hn::Add(hn::ShiftLeftSame(lost, bits), hn::Shr(size, lost));
    hn::StoreU(hn::Xor(bin, sign), kInts, &values[row]);
  }
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query {
namespace {

HWY_EXPORT(FindBins);

// How many of the last bits differ among the bin's values.
std::int64_t LostBits(Bins bins, std::int64_t bin) {
  if (bins.of_doubles) return Bins::kMostBits - bins.bits;
  return std::clamp<std::int64_t>(((bin < 0 ? ~bin : bin) >> bins.bits) - 1, 0, 62 - bins.bits);
}

}  // namespace

void Bins::Find(std::span<std::int64_t> values) const {
  HWY_DYNAMIC_DISPATCH(FindBins)(*this, values);
}

std::int64_t Bins::Least(std::int64_t bin) const {
  const std::int64_t lost = LostBits(*this, bin);
  if (of_doubles) return bin << lost;
  return (bin < 0 ? bin + (lost << bits) : bin - (lost << bits)) << lost;
}

std::int64_t Bins::Greatest(std::int64_t bin) const {
  return Least(bin) | ((std::int64_t{1} << LostBits(*this, bin)) - 1);
}

}  // namespace shellcube::query
#endif
