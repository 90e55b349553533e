#include "query/scan/distinct.h"

#include <algorithm>
#include <numeric>
#include <span>

namespace shellcube::query::scan {

namespace {

// About a second-level cache's worth.
constexpr std::size_t kMostFlags = 1 << 20;

}  // namespace

void DistinctCounts::Add(const Groups& groups, const std::uint32_t* items,
                         std::optional<std::size_t> limit) {
  // An odd number of cache lines keeps the groups' flags for one item in different cache sets.
  const std::size_t stride = 64 * (fragment::WordsFor(limit.value_or(0)) | 1);
  const bool fits = limit && groups.count * stride <= kMostFlags;
  if (!fits) TurnFlagsIntoPairs();
  if (counts_.size() < groups.count) counts_.resize(groups.count);
  if (!fits) {
    AddPairs(groups, items);
    return;
  }
  stride_ = stride;
  if (flags_.size() < groups.count * stride) flags_.resize(groups.count * stride);
  const std::size_t rows = groups.rows;
  auto* at = Take<std::uint32_t>(rows);
  JoinIndexes(groups.ids, stride, items, rows, at);
  std::uint8_t* flags = flags_.data();
#pragma GCC unroll 8
  for (std::size_t row = 0; row < rows; ++row) flags[at[row]] = 1;
}

void DistinctCounts::TurnFlagsIntoPairs() {
  for (std::uint32_t group = 0; stride_ != 0 && group < counts_.size(); ++group) {
    for (std::uint32_t item = 0; item < stride_; ++item) {
      if (flags_[group * stride_ + item] != 0) AddPairs({.ids = &group, .rows = 1}, &item);
    }
  }
  flags_ = {};
  stride_ = 0;
}

void DistinctCounts::AddPairs(const Groups& groups, const std::uint32_t* items) {
  if (size_ + groups.rows > capacity_) {
    capacity_ = 2 * (size_ + groups.rows);
    auto larger = std::make_unique_for_overwrite<Pair[]>(capacity_);  // NOLINT(*-c-arrays)
    std::copy_n(pairs_.get(), size_, larger.get());
    pairs_ = std::move(larger);
  }
  Pair* out = pairs_.get() + size_;
  const std::uint32_t* ids = groups.ids;
  for (std::size_t row = 0; row < groups.rows; ++row) {
    out[row] = {.group = ids == nullptr ? 0 : ids[row], .item = items[row]};
  }
  size_ += groups.rows;
}

void DistinctCounts::EndSlice(std::size_t items) {
  for (std::size_t group = 0; stride_ != 0 && group < counts_.size(); ++group) {
    counts_[group] += static_cast<std::int64_t>(TakeFlags(&flags_[group * stride_], stride_));
  }
  stride_ = 0;
  if (size_ == 0) return;
  const std::size_t words = counts_.size() * fragment::WordsFor(items);
  if (words <= 4 * (size_ + items)) {
    CountWithBits(items);
  } else {
    CountBySorting(items);
  }
  size_ = 0;
}

void DistinctCounts::CountWithBits(std::size_t items) {
  const std::size_t words = fragment::WordsFor(items);
  std::vector<Word> seen(counts_.size() * words);
  Word* bits = seen.data();
  for (const Pair pair : std::span(pairs_.get(), size_)) {
    fragment::SetBit(bits + pair.group * words, pair.item);
  }
  for (std::size_t group = 0; group < counts_.size(); ++group) {
    counts_[group] += static_cast<std::int64_t>(fragment::CountBits(bits + group * words, words));
  }
}

void DistinctCounts::CountBySorting(std::size_t items) {
  const std::span pairs(pairs_.get(), size_);
  std::vector<std::uint32_t> next(items + 1);
  for (const Pair pair : pairs) ++next[pair.item + 1];
  std::partial_sum(next.begin(), next.end(), next.begin());
  const auto sorted = std::make_unique_for_overwrite<Pair[]>(size_);  // NOLINT(*-c-arrays)
  for (const Pair pair : pairs) sorted[next[pair.item]++] = pair;
  std::vector<std::uint32_t> last_item(counts_.size(), kUnnumbered);
  for (const Pair pair : std::span(sorted.get(), size_)) {
    counts_[pair.group] += std::exchange(last_item[pair.group], pair.item) != pair.item ? 1 : 0;
  }
}

}  // namespace shellcube::query::scan
