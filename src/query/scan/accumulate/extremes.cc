#include "query/scan/accumulate/extremes.h"

#include <algorithm>
#include <array>
#include <functional>

#include "fragment/fetch_queue.h"
#include "query/scan/selection.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/scan/accumulate/extremes.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::scan::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;
using fragment::HWY_NAMESPACE::Lanes;
using fragment::HWY_NAMESPACE::WordFromMask;

// Marks the rows whose element is among the `count` from `low` on, and those that aren't NULL and
// whose group's value in `best` is outside `strong`. One register has a bit for each group, so it
// returns false if they are too many.
bool MarkContenders(const Groups& groups, const std::uint32_t* elements, std::uint32_t low,
                    std::uint32_t count, const std::int64_t* best, Bounds strong,
                    Word* HWY_RESTRICT bits) {
  const Lanes<std::uint32_t> d;
  constexpr std::size_t kMostGroups = 32 * hn::MaxLanes(d);
  if (groups.count > kMostGroups) return false;
  HWY_ALIGN std::array<std::uint32_t, hn::MaxLanes(d)> of_groups{};
  for (std::size_t group = 0; group < groups.count; ++group) {
    const bool is_weak = best[group] < strong.low || best[group] > strong.high;
    of_groups[group / 32] |= std::uint32_t{is_weak} << (group % 32);
  }
  const auto weak = hn::Load(d, of_groups.data());
  const std::uint32_t* ids = groups.ids;
  fragment::Trickle trickle;
  for (std::size_t first = 0, rows = groups.rows; first < rows; first += 64) {
    trickle.Fetch<2>();
    Word word = 0;
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < 64; lane += hn::MaxLanes(d)) {
      const auto id = hn::LoadU(d, ids + first + lane);
      const auto element = hn::LoadU(d, elements + first + lane);
      const auto at = hn::And(hn::ShiftRight<5>(id), hn::Set(d, hn::MaxLanes(d) - 1));
      const auto own = hn::Shr(hn::TableLookupLanes(weak, hn::IndicesFromVec(d, at)),
                               hn::And(id, hn::Set(d, 31)));
      // It is 1 only where both hold.
      const auto is_needed = hn::Min(hn::And(own, hn::Set(d, 1)), element);
      const auto passes_bar = hn::Lt(hn::Sub(element, hn::Set(d, low)), hn::Set(d, count));
      word |= WordFromMask(d, hn::Or(hn::Eq(is_needed, hn::Set(d, 1)), passes_bar)) << lane;
    }
    bits[first / 64] = word;
  }
  bits[(groups.rows - 1) / 64] &= ~Word{0} >> (-groups.rows % 64);
  return true;
}

}  // namespace shellcube::query::scan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query::scan {
namespace {

HWY_EXPORT(MarkContenders);

// The best of the first rows is a bar that few others pass. A row that doesn't can matter only to a
// group that is still short of the bar, and such groups have few rows.
// Returns false, having done nothing, where that doesn't pay.
template <class Better>
bool KeepContenders(const Groups& groups, const Numbers& read, std::int64_t* best, Better better) {
  constexpr std::size_t kRowsForABar = 64;
  constexpr std::size_t kLeastRows = 512;
  constexpr bool kIsLeast = Better()(0, 1);
  const std::uint32_t* elements = read.elements;
  if (groups.ids == nullptr || read.values != nullptr || elements == nullptr ||
      groups.rows < std::max(kLeastRows, 8 * groups.count)) {
    return false;
  }
  // Less 1, NULL is the greatest element.
  std::uint32_t bar = kIsLeast ? UINT32_MAX : 0;
  for (const std::uint32_t element : std::span(elements, kRowsForABar)) {
    bar = kIsLeast ? std::min(bar, element - 1) : std::max(bar, element);
  }
  bar += kIsLeast ? 1 : 0;
  if (bar == 0) return false;
  const auto value_of = [base = read.base](std::uint32_t element) {
    return static_cast<std::int64_t>(static_cast<std::uint64_t>(base) + element);
  };
  const Bounds strong = kIsLeast ? Bounds{.low = INT64_MIN, .high = value_of(bar)}
                                 : Bounds{.low = value_of(bar), .high = INT64_MAX};
  Word* bits = Take<Word>(fragment::WordsFor(groups.rows));
  if (!HWY_DYNAMIC_DISPATCH(MarkContenders)(groups, elements, kIsLeast ? 1 : bar + 1,
                                            kIsLeast ? bar - 1 : UINT32_MAX - bar, best, strong,
                                            bits)) {
    return false;
  }
  for (const std::uint32_t* ids = groups.ids; const std::size_t row : ListBits(bits, groups.rows)) {
    const std::int64_t value = value_of(elements[row]);
    if (better(value, best[ids[row]])) [[unlikely]] {
      best[ids[row]] = value;
    }
  }
  return true;
}

template <class Better>
void KeepBest(const Groups& groups, const Numbers& read, std::int64_t worst, std::int64_t* best,
              Better better) {
  constexpr std::size_t kStep = 512;  // They stay in the first-level cache.
  const ScratchFrame frame;
  if (KeepContenders(groups, read, best, better)) return;
  auto* values = Take<std::int64_t>(kStep);
  for (std::size_t first = 0; first < groups.rows; first += kStep) {
    const std::size_t rows = std::min(kStep, groups.rows - first);
    ValuesOr(read.From(first), rows, worst, values);
    if (groups.ids == nullptr) {
      const Bounds bounds = BoundsOf(values, rows);
      best[0] = std::min({best[0], bounds.low, bounds.high}, better);
      continue;
    }
    fragment::WhileFetching(rows, [=, ids = groups.ids + first](std::size_t row) {
      if (better(values[row], best[ids[row]])) [[unlikely]] {
        best[ids[row]] = values[row];
      }
    });
  }
}

}  // namespace

void KeepExtremes(Extreme extreme, const Groups& groups, const Numbers& read,
                  WorkVector<std::int64_t>& best) {
  const std::int64_t worst = WorstFor(extreme);
  if (best.size() < groups.count) best.resize(groups.count, worst);
  if (extreme == Extreme::kLeast) return KeepBest(groups, read, worst, best.data(), std::less());
  KeepBest(groups, read, worst, best.data(), std::greater());
}

}  // namespace shellcube::query::scan
#endif
