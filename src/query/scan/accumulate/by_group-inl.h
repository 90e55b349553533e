// Looks up a number for each row's group, a vector of rows at a time. Highway includes it once per
// target.
#if defined(SHELLCUBE_QUERY_SCAN_BY_GROUP_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef SHELLCUBE_QUERY_SCAN_BY_GROUP_INL_H_
#undef SHELLCUBE_QUERY_SCAN_BY_GROUP_INL_H_
#else
#define SHELLCUBE_QUERY_SCAN_BY_GROUP_INL_H_
#endif

#include <hwy/highway.h>

#include "query/expression/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {

// The groups whose numbers fit a pair of registers. With shorter vectors, that is too few to pay.
inline constexpr std::size_t kGroupsInAPair = kLanes == 8 ? 16 : 0;

// Null `ids` are zeros.
HWY_INLINE Ints LoadGroups(const std::uint32_t* ids, std::size_t row) {
  if (ids == nullptr) return Int(0);
  constexpr hn::RebindToUnsigned<decltype(kInts)> kBits;
  return hn::BitCast(kInts, fragment::HWY_NAMESPACE::LoadWidened(kBits, ids + row));
}

// A group that is past the table gets some other group's number.
// Requires: the table fills one or two pairs of registers.
template <std::size_t kPairs>
HWY_INLINE Ints OfGroups(const std::int64_t* table, Ints groups) {
  const auto within = hn::IndicesFromVec(kInts, hn::And(groups, Int((2 * kLanes) - 1)));
  const Ints first = hn::TwoTablesLookupLanes(kInts, hn::LoadU(kInts, table),
                                              hn::LoadU(kInts, table + kLanes), within);
  if constexpr (kPairs == 1) {
    return first;
  } else {
    return hn::IfThenElse(hn::Lt(groups, Int(2 * kLanes)), first,
                          OfGroups<1>(table + (2 * kLanes), groups));
  }
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
