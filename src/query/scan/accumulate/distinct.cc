#include "query/scan/accumulate/distinct.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <span>

#include "base/work.h"
#include "fragment/fetch_queue.h"

namespace shellcube::query::scan {
namespace {

// Each band counts and clears all its flags or bits, so there may be only so many bytes of them for
// each pair. They must also stay in the cache.
constexpr std::size_t kFlagBytesAPair = 16;
constexpr std::size_t kMostFlagBytes = 128 << 10;
constexpr std::size_t kBitBytesAPair = 32;
constexpr std::size_t kMostBitBytes = 512 << 10;
// One pair in eight then loses its slot to another.
constexpr std::size_t kSlotsAPair = 4;

// Each pair writes its number in its slot. The last to do so counts, and its equals go. The others
// try again with another hash, so no slot is ever cleared or searched from.
void CountHashed(std::span<std::uint64_t> all, WorkVector<std::uint32_t>& room,
                 std::int64_t* counts) {
  const std::size_t most_slots = std::bit_ceil(kSlotsAPair * all.size());
  room.resize(std::max(room.size(), most_slots + all.size()));
  std::uint32_t* slots = room.data();
  std::uint32_t* at = slots + most_slots;
  std::uint64_t* pairs = all.data();
  for (std::size_t left = all.size(), round = 1; left != 0; ++round) {
    Checkpoint();
    HashEach({pairs, left}, round, std::countr_zero(std::bit_ceil(kSlotsAPair * left)), at);
    fragment::WhileFetching(left, [=](std::size_t i) { slots[at[i]] = i; });
    std::size_t losers = 0;
#pragma GCC unroll 4
    for (std::uint32_t i = 0; i < left; ++i) {
      const std::uint32_t last = slots[at[i]];
      const std::uint64_t pair = pairs[i];
      counts[pair >> 32] += last == i ? 1 : 0;
      at[losers] = i;
      losers += pairs[last] != pair ? 1 : 0;
    }
    for (left = 0; left < losers; ++left) pairs[left] = pairs[at[left]];
  }
}

// Setting a byte never waits for the last.
void SetFlags(Indexes indexes, std::size_t count, std::uint8_t* flags) {
  constexpr std::size_t kStep = 512;                         // They stay in the first-level cache.
  alignas(64) std::array<std::uint32_t, kStep + 64> joined;  // NOLINT(*-member-init)
  for (std::size_t done = 0; done < count; done += kStep) {
    const std::size_t some = std::min(kStep, count - done);
    const bool is_joined = indexes.high != nullptr;
    if (is_joined) JoinIndexes(indexes.From(done), some, joined.data());
    fragment::WhileFetching(some, [=, at = is_joined ? joined.data() : indexes.low + done,
                                   first = is_joined ? 0UZ : indexes.first](std::size_t i) {
      flags[at[i] - first] = 1;
    });
  }
}

}  // namespace

void DistinctCounts::Begin(const Groups& groups, Band band) {
  if (band != band_) EndBand();
  band_ = band;
  entity_bits_ = std::bit_width(band.size - 1);
  if (counts_.size() < groups.count) counts_.resize(groups.count);
}

void DistinctCounts::AddEntities(const Groups& groups, const std::uint32_t* entities, Band band) {
  Begin(groups, band);
  const std::size_t cells = counts_.size() << entity_bits_;
  if (cells > kMostFlagBytes) Unflag();
  if (cells >= 1UZ << 32) {
    for (const std::uint64_t pair : std::span(pairs_).first(std::exchange(waiting_, 0))) {
      wide_pairs_.push_back((pair >> entity_bits_ << 32) + band.first +
                            (pair % (1UZ << entity_bits_)));
    }
    return AddWide(groups, entities);
  }
  const Indexes indexes{
      .low = entities, .high = groups.ids, .stride = 1U << entity_bits_, .first = band.first};
  if (flags_ != 0 ||
      cells <= std::min(kFlagBytesAPair * (waiting_ + groups.rows), kMostFlagBytes)) {
    flags_ = cells;
    marks_.resize(std::max(marks_.size(), cells));
    SetFlags({.low = pairs_.data()}, std::exchange(waiting_, 0), marks_.data());
    return SetFlags(indexes, groups.rows, marks_.data());
  }
  if (const std::size_t room = waiting_ + groups.rows + fragment::kWriteAhead;
      pairs_.size() < room) {
    pairs_.resize(room + (room / 2));
  }
  JoinIndexes(indexes, groups.rows, &pairs_[waiting_]);
  waiting_ += groups.rows;
}

void DistinctCounts::Unflag() {
  pairs_.resize(std::max(pairs_.size(), flags_));
  for (std::uint32_t pair = 0; pair < flags_; ++pair) {
    if (std::exchange(marks_[pair], 0) != 0) pairs_[waiting_++] = pair;
  }
  flags_ = 0;
}

void DistinctCounts::AddValues(const Groups& groups, const std::uint32_t* items, Band band) {
  Begin(groups, band);
  AddWide(groups, items);
}

void DistinctCounts::AddWide(const Groups& groups, const std::uint32_t* items) {
  for (std::size_t row = 0; row < groups.rows; ++row) {
    const std::uint64_t group = groups.ids == nullptr ? 0 : groups.ids[row];
    wide_pairs_.push_back((group << 32) + items[row]);
  }
}

void DistinctCounts::CountInOrder(std::span<const std::uint32_t> pairs) {
  const std::uint32_t entities = 1U << entity_bits_;
  met_.resize(counts_.size());
  if (last_met_ > ~entities) {
    for (std::int64_t* count = counts_.data(); Met& met : met_)
      *count++ += std::exchange(met, {}).entities;
    last_met_ = 0;
  }
  slots_.resize(std::max(slots_.size(), entities + pairs.size()));
  std::uint32_t* places = slots_.data();
  std::uint32_t* ordered = places + entities;
  const std::uint32_t* in = pairs.data();
  const std::uint32_t mask = entities - 1;
  std::fill_n(places, entities, 0);
  fragment::WhileFetching(pairs.size(), [=](std::size_t i) { ++places[in[i] & mask]; });
  std::exclusive_scan(places, places + entities, places, 0U);
  fragment::WhileFetching(pairs.size(), [=](std::size_t i) {
    const std::uint32_t pair = in[i];
    ordered[places[pair & mask]++] = pair;
  });
  fragment::WhileFetching(pairs.size(), [=, all = met_.data(), bits = entity_bits_,
                                         first = last_met_ + 1](std::size_t i) {
    const std::uint32_t entity = first + (ordered[i] & mask);
    Met& met = all[ordered[i] >> bits];
    met.entities += std::exchange(met.last, entity) < entity ? 1 : 0;
  });
  last_met_ += entities;
}

void DistinctCounts::EndBand() {
  if (!wide_pairs_.empty()) CountHashed(wide_pairs_, slots_, counts_.data());
  wide_pairs_.clear();
  if (std::exchange(flags_, 0) != 0) TakeFlags(marks_.data(), 1UZ << entity_bits_, counts_);
  if (waiting_ == 0) return;
  const std::span pairs(pairs_.data(), std::exchange(waiting_, 0));
  const std::size_t cells = counts_.size() << entity_bits_;
  if (cells / 8 <= std::min(kBitBytesAPair * pairs.size(), kMostBitBytes)) {
    marks_.resize(std::max(marks_.size(), cells / 8));
    SetBitsOfBytes(pairs, marks_.data());
    TakeBits(marks_.data(), (1UZ << entity_bits_) / 8, counts_);
  } else {
    CountInOrder(pairs);
  }
}

}  // namespace shellcube::query::scan
