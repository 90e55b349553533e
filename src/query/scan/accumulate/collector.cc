#include "query/scan/accumulate/collector.h"

#include <algorithm>
#include <array>
#include <bit>
#include <ranges>
#include <type_traits>

#include "base/work.h"
#include "fragment/fetch_queue.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/scan/accumulate/collector.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "query/scan/accumulate/by_group-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {

// Returns whether it carried.
template <bool kOfBits>
HWY_INLINE bool CountIn(std::uint64_t cell) {
  if constexpr (!kOfBits) return ++*std::bit_cast<std::uint8_t*>(cell) == 0;
  *std::bit_cast<std::uint8_t*>(cell / 8) |= 1U << (cell % 8);
  return false;
}

// Writes the address of each row's cell, or else that of a spare byte, and marks the latter rows.
template <std::size_t kPairs>
HWY_INLINE void FindCells(const scan::TallyPlaces& places, const scan::Groups& groups,
                          const std::int64_t* values, const std::uint8_t* spare,
                          std::int64_t* HWY_RESTRICT cells, Word* HWY_RESTRICT others) {
  constexpr hn::RebindToUnsigned<decltype(kInts)> kBits;
  const Ints spares = hn::ShiftLeftSame(hn::Iota(kInts, std::bit_cast<std::int64_t>(spare)),
                                        places.of_bits ? 3 : 0);
  const std::uint32_t* ids = groups.ids;
  const std::int64_t* firsts = places.firsts.data();
  const std::int64_t* sizes = places.sizes.data();
  const std::int64_t* addresses = places.addresses.data();
  MarkRows(fragment::WordsFor(groups.rows), others, [&](std::size_t row) HWY_ATTR {
    const Ints own = LoadGroups(ids, row);
    const Ints at = hn::Sub(hn::LoadU(kInts, values + row), OfGroups<kPairs>(firsts, own));
    const Mask has_cell = hn::RebindMask(
        kInts, hn::Lt(hn::BitCast(kBits, at), hn::BitCast(kBits, OfGroups<kPairs>(sizes, own))));
    hn::StoreU(hn::MaskedAddOr(spares, has_cell, OfGroups<kPairs>(addresses, own), at), kInts,
               cells + row);
    return hn::Not(has_cell);
  });
}

// No row waits for a branch on the one before, so the reads of distant cells overlap.
template <bool kOfBits, std::size_t kPairs>
HWY_INLINE void CountFewGroups(const scan::TallyPlaces& places, const scan::Groups& groups,
                               const std::int64_t* values, Word* others, Word* carried) {
  std::array<std::uint8_t, kLanes> spare{};
  auto* cells = scan::Take<std::int64_t>(groups.rows);
  FindCells<kPairs>(places, groups, values, spare.data(), cells, others);
#pragma GCC unroll 8
  for (std::size_t row = 0, rows = groups.rows; row < rows; ++row) {
    if (CountIn<kOfBits>(cells[row])) [[unlikely]] {
      if (!fragment::TestBit(others, row)) fragment::SetBit(carried, row);
    }
  }
}

template <bool kOfBits>
HWY_INLINE void CountAnyGroups(const scan::TallyPlaces& places, const scan::Groups& groups,
                               const std::int64_t* values, Word* others, Word* carried) {
  if (groups.count <= kGroupsInAPair) {
    return CountFewGroups<kOfBits, 1>(places, groups, values, others, carried);
  }
  if (groups.count <= 2 * kGroupsInAPair) {
    return CountFewGroups<kOfBits, 2>(places, groups, values, others, carried);
  }
  const std::uint32_t* ids = groups.ids;
  const std::int64_t* firsts = places.firsts.data();
  const std::int64_t* sizes = places.sizes.data();
  const std::int64_t* addresses = places.addresses.data();
#pragma GCC unroll 4
  for (std::size_t row = 0, rows = groups.rows; row < rows; ++row) {
    const std::size_t group = ids == nullptr ? 0 : ids[row];
    const std::uint64_t at = static_cast<std::uint64_t>(values[row]) - firsts[group];
    if (at >= static_cast<std::uint64_t>(sizes[group])) [[unlikely]] {
      fragment::SetBit(others, row);
    } else if (CountIn<kOfBits>(addresses[group] + at)) [[unlikely]] {
      fragment::SetBit(carried, row);
    }
  }
}

// Counts the rows that have a cell. It marks the others, and those whose cell carried.
// Requires: both bitmaps are clear.
void CountInCells(const scan::TallyPlaces& places, const scan::Groups& groups,
                  const std::int64_t* values, Word* others, Word* carried) {
  if (places.of_bits) return CountAnyGroups<true>(places, groups, values, others, carried);
  CountAnyGroups<false>(places, groups, values, others, carried);
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query {
namespace {

HWY_EXPORT(CountInCells);

static_assert(std::is_nothrow_move_constructible_v<ValueBag>, "tallies must stay where they are");

// A tally that grows serves the rows from the next step on.
constexpr std::size_t kStepRows = 1024;
constexpr std::size_t kMostCarries = 1024;

std::size_t BytesOf(const ValueBag& bag) {
  return bag.memory_bytes() + (8 * (bag.loose.capacity() - bag.loose.size()));
}

// The range of nearly all the values, if a tally of it costs no more than a few loose ones do.
std::optional<scan::Bounds> UsualRange(std::span<const std::int64_t> values) {
  constexpr std::size_t kFewestRows = 64;
  constexpr std::uint64_t kWidestMiddle = 192;
  if (values.size() < kFewestRows) return std::nullopt;
  const auto sample = SortedSample(values);
  scan::Bounds range{.low = sample[sample.size() / 8], .high = sample[sample.size() * 7 / 8]};
  const std::uint64_t middle = static_cast<std::uint64_t>(range.high) - range.low;
  if (middle > kWidestMiddle || __builtin_sub_overflow(range.low, middle, &range.low) ||
      __builtin_add_overflow(range.high, middle, &range.high)) {
    return std::nullopt;
  }
  return range;
}

}  // namespace

namespace scan {

void ValueCollector::Add(const Groups& groups, const std::int64_t* values, double divisor) {
  if (divisor != divisor_) Flush();
  divisor_ = divisor;
  if (bags_.size() < groups.count) {
    if (!usual_) usual_ = UsualRange({values, groups.rows});
    Grow(groups.count);
  }
  for (std::size_t first = 0; first < groups.rows; first += kStepRows) {
    Checkpoint();
    fragment::FetchSome();
    AddSome({.ids = groups.ids == nullptr ? nullptr : groups.ids + first,
             .rows = std::min(kStepRows, groups.rows - first),
             .count = groups.count},
            values + first);
  }
}

void ValueCollector::Grow(std::size_t groups) {
  constexpr std::size_t kBytesBesideABag = 48;
  // Later groups may well have only a row or two.
  constexpr std::size_t kMostEagerGroups = 4096;
  const std::size_t first = bags_.size();
  bytes_ += (groups - first) * (sizeof(ValueBag) + kBytesBesideABag);
  bags_.resize(groups);
  carried_.resize(groups);
  for (auto* list : {&places_.firsts, &places_.sizes, &places_.addresses}) {
    list->resize(std::max(groups, TallyPlaces::kFewGroups));
  }
  for (std::size_t group = first; group < groups; ++group) {
    Tally& tally = bags_[group].tally;
    tally.of_bits = places_.of_bits;
    if (!usual_ || group >= kMostEagerGroups) continue;
    tally.Cover(usual_->low, usual_->high);
    bytes_ += tally.bytes.size();
    NoteTally(group);
  }
}

void ValueCollector::NoteTally(std::size_t group) {
  Tally& tally = bags_[group].tally;
  places_.firsts[group] = tally.first;
  places_.sizes[group] = static_cast<std::int64_t>(tally.cells());
  places_.addresses[group] =
      std::bit_cast<std::int64_t>(tally.bytes.data()) * tally.cells_in_a_byte();
  has_tallies_ = has_tallies_ || !tally.empty();
}

void ValueCollector::AddSome(const Groups& groups, const std::int64_t* values) {
  const auto group_of = [ids = groups.ids](std::size_t row) {
    return ids == nullptr ? 0 : ids[row];
  };
  if (!has_tallies_) {
    for (std::size_t row = 0, rows = groups.rows; row < rows; ++row) {
      Keep(group_of(row), values[row]);
    }
    return;
  }
  const ScratchFrame frame;
  std::array<Word, kStepRows / 64> others{};
  std::array<Word, kStepRows / 64> carried{};
  HWY_DYNAMIC_DISPATCH(CountInCells)(places_, groups, values, others.data(), carried.data());
  others[(groups.rows - 1) / 64] &= ~Word{0} >> (-groups.rows % 64);
  for (const std::size_t row : ListBits(others.data(), groups.rows)) {
    Keep(group_of(row), values[row]);
  }
  for (const std::size_t row : ListBits(carried.data(), groups.rows)) {
    Carry(group_of(row), values[row]);
  }
}

inline void ValueCollector::Keep(std::uint32_t group, std::int64_t value) {
  WorkVector<std::int64_t>& loose = bags_[group].loose;
  if (loose.size() == loose.capacity()) [[unlikely]] {
    MakeRoom(group);
  }
  loose.push_back(value);
}

[[gnu::noinline]] void ValueCollector::MakeRoom(std::uint32_t group) {
  constexpr std::size_t kFirstRoom = 8;
  constexpr std::size_t kFewestCompacted = 128;
  ValueBag& bag = bags_[group];
  Tally& tally = bag.tally;
  bytes_ -= BytesOf(bag);
  const bool starts_tally = usual_ && tally.empty() && !bag.loose.empty();
  if (starts_tally) tally.Cover(usual_->low, usual_->high);
  const std::size_t before = bag.loose.size();
  if (starts_tally || before >= kFewestCompacted) bag.Compact();
  // Compacting takes as long as what is left, and may copy the tally, so it waits for as much
  // again, or for more if it gained nothing.
  const std::size_t left = bag.loose.size();
  bag.loose.reserve(
      std::max({kFirstRoom, (left == before ? 4 : 2) * left, tally.bytes.size() / 64}));
  bytes_ += BytesOf(bag);
  NoteTally(group);
}

void ValueCollector::Carry(std::uint32_t group, std::int64_t value) {
  WorkVector<std::int64_t>& carried = carried_[group];
  carried.push_back(value);
  ValueBag& bag = bags_[group];
  if (carried.size() < std::max(kMostCarries, bag.values.size())) return;
  bytes_ -= BytesOf(bag);
  bag.AddEach(std::exchange(carried, {}), Tally::kCarry);
  bytes_ += BytesOf(bag);
}

void ValueCollector::Flush() {
  for (auto [bag, carried] : std::views::zip(bags_, carried_)) {
    bag.AddEach(std::move(carried), Tally::kCarry);
    bag.Divide(divisor_);
  }
  if (finished_.empty()) finished_.swap(bags_);
  finished_.resize(std::max(finished_.size(), bags_.size()));
  for (auto [all, bag] : std::views::zip(finished_, bags_)) {
    all.Add(bag);
    all.Compact();
  }
  WorkVector<ValueBag> finished = std::move(finished_);
  *this = ValueCollector(places_.of_bits);
  finished_ = std::move(finished);
  for (const ValueBag& bag : finished_) bytes_ += BytesOf(bag);
}

WorkVector<ValueBag> ValueCollector::Finish(std::size_t groups) && {
  Flush();
  finished_.resize(groups);
  return std::move(finished_);
}

}  // namespace scan
}  // namespace shellcube::query
#endif
