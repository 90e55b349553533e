#include "query/scan/accumulate/distinct.h"

#include <algorithm>
#include <bit>
#include <span>

#include "base/work.h"

namespace shellcube::query::scan {
namespace {

size_t Env(const char* name, size_t d) {
  const char* v = getenv(name);
  return v ? atol(v) : d;
}
// Each band counts and clears all its flags or bits, so there may be only so many bytes of them for
// each pair. They must also stay in the cache.
const std::size_t kFlagBytesAPair = Env("FP", 8);
const std::size_t kMostFlagBytes = Env("FM", 64 << 10);
const std::size_t kBitBytesAPair = Env("BP", 32);
const std::size_t kMostBitBytes = Env("BM", 512 << 10);
// One pair in eight then loses its slot to another.
constexpr std::size_t kSlotsAPair = 4;

}  // namespace

void DistinctCounts::AddEntities(const Groups& groups, const std::uint32_t* entities, Band band) {
  are_entities_ = true;
  Add(groups, entities, band);
}

void DistinctCounts::AddValues(const Groups& groups, const std::uint32_t* items, Band band) {
  Add(groups, items, band);
}

void DistinctCounts::Add(const Groups& groups, const std::uint32_t* items, Band band) {
  if (band != band_) EndBand();
  band_ = band;
  if (counts_.size() < groups.count) counts_.resize(groups.count);
  if (const std::size_t room = pairs_ + groups.rows + fragment::kWriteAhead; items_.size() < room) {
    groups_.resize(room + (room / 2));
    items_.resize(groups_.size());
  }
  std::copy_n(items, groups.rows, &items_[pairs_]);
  if (groups.ids != nullptr) {
    std::copy_n(groups.ids, groups.rows, &groups_[pairs_]);
  } else {
    std::fill_n(&groups_[pairs_], groups.rows, 0);
  }
  pairs_ += groups.rows;
}

void DistinctCounts::EndBand() {
  if (pairs_ == 0) return;
  Checkpoint();
  const std::size_t cells = counts_.size() * band_.size;
  if (are_entities_ && cells <= std::min(kFlagBytesAPair * pairs_, kMostFlagBytes)) {
    CountFlags();
  } else if (are_entities_ && cells / 8 <= std::min(kBitBytesAPair * pairs_, kMostBitBytes)) {
    CountBits();
  } else {
    CountHashed();
  }
  pairs_ = 0;
}

// Setting a byte never waits for the last.
void DistinctCounts::CountFlags() {
  marks_.resize(std::max(marks_.size(), counts_.size() * band_.size));
  std::uint32_t* cells = items_.data();
  JoinIndexes({.low = cells, .high = groups_.data(), .stride = band_.size}, pairs_, cells);
  std::uint8_t* flags = marks_.data();
  const std::uint32_t first = band_.first;
#pragma GCC unroll 8
  for (const std::uint32_t cell : std::span(cells, pairs_)) flags[cell - first] = 1;
  TakeFlags(flags, band_.size, counts_);
}

void DistinctCounts::CountBits() {
  marks_.resize(std::max(marks_.size(), counts_.size() * band_.size / 8));
  std::uint32_t* cells = items_.data();
  JoinIndexes({.low = cells, .high = groups_.data(), .stride = band_.size}, pairs_, cells);
  SetBitsFrom(cells, pairs_, band_.first, marks_.data());
  TakeBits(marks_.data(), band_.size / 8, counts_);
}

// Each pair writes its number in its slot. The last to do so counts, and its equals go. The others
// try again with another hash, so no slot is ever cleared or searched from.
void DistinctCounts::CountHashed() {
  slots_.resize(std::max(slots_.size(), std::bit_ceil(kSlotsAPair * pairs_)));
  std::uint32_t* slots = slots_.data();
  std::uint32_t* groups = groups_.data();
  std::uint32_t* items = items_.data();
  std::int64_t* counts = counts_.data();
  WorkVector<std::uint32_t> places(pairs_ + fragment::kWriteAhead);
  std::uint32_t* at = places.data();
  for (std::size_t left = pairs_, round = 1; left != 0; ++round) {
    Checkpoint();
    HashPairs(groups, items, left, round, std::countr_zero(std::bit_ceil(kSlotsAPair * left)), at);
#pragma GCC unroll 4
    for (std::uint32_t pair = 0; pair < left; ++pair) slots[at[pair]] = pair;
    std::size_t losers = 0;
#pragma GCC unroll 4
    for (std::uint32_t pair = 0; pair < left; ++pair) {
      const std::uint32_t last = slots[at[pair]];
      counts[groups[pair]] += last == pair ? 1 : 0;
      at[losers] = pair;
      losers += ((groups[last] ^ groups[pair]) | (items[last] ^ items[pair])) != 0 ? 1 : 0;
    }
    for (left = 0; left < losers; ++left) {
      groups[left] = groups[at[left]];
      items[left] = items[at[left]];
    }
  }
}

}  // namespace shellcube::query::scan
