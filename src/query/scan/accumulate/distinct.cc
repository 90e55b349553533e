#include "query/scan/accumulate/distinct.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>
#include <span>

namespace shellcube::query::scan {
namespace {

// Each slice counts and clears all its flags or bits, so there may be only so many bytes of them
// for each item added. Flags should also stay in the second-level cache.
constexpr std::size_t kFlagBytesAnItem = 16;
constexpr std::size_t kMostFlagBytes = 384 << 10;
constexpr std::size_t kBitBytesAnItem = 16;
constexpr std::size_t kFewBitBytes = 32 << 10;
constexpr std::size_t kMostBitBytes = 2 << 20;
constexpr std::size_t kBlocksInASlice = 16;
constexpr std::size_t kRowsOfASettledGroup = 32;

// An odd number of cache lines keeps the groups' flags for one item in different cache sets.
std::size_t StrideFor(std::size_t items) { return 64 * (fragment::WordsFor(items) | 1); }

}  // namespace

DistinctCounts::Form DistinctCounts::FormFor(std::size_t cells) const {
  if (cells <= std::min(kFlagBytesAnItem * added_before_, kMostFlagBytes)) return Form::kFlags;
  const std::size_t bytes =
      std::clamp(kBitBytesAnItem * added_before_, kFewBitBytes, kMostBitBytes);
  return cells / 8 <= bytes ? Form::kBits : Form::kPairs;
}

void DistinctCounts::Add(const Groups& groups, const std::uint32_t* items,
                         std::span<const std::uint32_t> starts) {
  // In the first slice, the first block is the only guide.
  if (added_before_ == 0) added_before_ = kBlocksInASlice * groups.rows;
  added_ += groups.rows;
  stride_ = StrideFor(starts.empty() ? 0 : starts.size() - 1);
  const std::size_t cells = groups.count * stride_;
  // Changing form is dear, so a first block that is short of its groups allows for more.
  const bool are_growing = counts_.empty() && groups.count > groups.rows / kRowsOfASettledGroup;
  MoveOnTo(
      std::max(form_, !starts.empty() ? FormFor(are_growing ? 4 * cells : cells) : Form::kPairs));
  counts_.resize(groups.count);
  if (form_ == Form::kPairs) {
    AddPairs(groups, items, starts);
    return;
  }
  const std::size_t rows = groups.rows;
  auto* at = Take<std::uint32_t>(rows);
  const auto stride = static_cast<std::uint32_t>(stride_);
  JoinIndexes({.low = items, .high = groups.ids, .stride = stride}, rows, at);
  if (form_ == Form::kFlags) {
    flags_.resize(std::max(flags_.size(), cells));
    std::uint8_t* flags = flags_.data();
#pragma GCC unroll 8
    for (std::size_t row = 0; row < rows; ++row) flags[at[row]] = 1;
  } else {
    bits_.resize(std::max(bits_.size(), cells / 64));
    SetBits(at, rows, bits_.data());
  }
}

void DistinctCounts::MoveOnTo(Form form) {
  const std::size_t words = counts_.size() * stride_ / 64;
  if (form_ == Form::kFlags && form != Form::kFlags) {
    bits_.resize(std::max(bits_.size(), words));
    FlagsToBits(flags_.data(), 64 * words, bits_.data());
    flags_ = {};
    form_ = Form::kBits;
  }
  if (form_ == Form::kBits && form == Form::kPairs) {
    for (std::size_t w = 0; w < words; ++w) {
      for (Word word = bits_[w]; word != 0; word &= word - 1) {
        const std::size_t cell = 64 * w + std::countr_zero(word);
        groups_.push_back(cell / stride_);
        items_.push_back(cell % stride_);
      }
    }
    bits_ = {};
  }
  form_ = form;
}

void DistinctCounts::AddPairs(const Groups& groups, const std::uint32_t* items,
                              std::span<const std::uint32_t> starts) {
  if (lists_.is_open() && groups.ids != nullptr) return lists_.Add(groups.ids, items, groups.rows);
  items_.insert(items_.end(), items, items + groups.rows);
  if (groups.ids != nullptr) groups_.insert(groups_.end(), groups.ids, groups.ids + groups.rows);
  groups_.resize(items_.size());
  if (!lists_.is_open()) {
    if (starts.empty() || items_.size() < starts.size()) return;
    lists_.Open(starts);
  }
  lists_.Add(groups_.data(), items_.data(), items_.size());
  groups_.clear();
  items_.clear();
}

void DistinctCounts::EndSlice(std::size_t items) {
  const Form form = std::exchange(form_, Form::kNothing);
  added_before_ = std::exchange(added_, 0);
  if (form == Form::kPairs) lists_.is_open() ? lists_.Count(counts_) : CountPairs(items);
  if (form == Form::kBits) CountBits();
  for (std::size_t group = 0; form == Form::kFlags && group < counts_.size(); ++group) {
    counts_[group] += static_cast<std::int64_t>(TakeFlags(&flags_[group * stride_], stride_));
  }
}

void DistinctCounts::CountBits() {
  const std::size_t words = stride_ / 64;
  for (std::size_t group = 0; group < counts_.size(); ++group) {
    Word* bits = &bits_[group * words];
    counts_[group] += static_cast<std::int64_t>(fragment::CountBits(bits, words));
    std::fill_n(bits, words, 0);
  }
}

// Sorting visits every item, so while pairs are few, they are counted a round at a time.
void DistinctCounts::CountPairs(std::size_t items) {
  std::size_t steps = items_.size() < items ? 2 * (items + items_.size()) : 0;
  while (!items_.empty() && items_.size() <= steps) {
    steps -= items_.size();
    first_group_.resize(std::max(first_group_.size(), items), kUnnumbered);
    CountFirstPairs();
  }
  if (!items_.empty()) CountSortedPairs(items);
}

// Counts each item's first pair, and drops it with its repeats.
void DistinctCounts::CountFirstPairs() {
  const WorkVector<std::uint32_t> items = items_;
  std::uint32_t* first_group = first_group_.data();
  std::int64_t* counts = counts_.data();
  std::uint32_t* groups = groups_.data();
  std::uint32_t* items_left = items_.data();
  std::size_t left = 0;
  for (std::size_t pair = 0; const std::uint32_t item : items) {
    const std::uint32_t group = groups[pair++];
    const std::uint32_t is_new = first_group[item] == kUnnumbered ? 1 : 0;
    const std::uint32_t first = first_group[item] &= group | (is_new - 1);
    counts[group] += is_new;
    groups[left] = group;
    items_left[left] = item;
    left += first != group ? 1 : 0;
  }
  for (const std::uint32_t item : items) first_group[item] = kUnnumbered;
  groups_.resize(left);
  items_.resize(left);
}

// Sorts the groups by item. A group then meets an item anew whenever its last item was another.
void DistinctCounts::CountSortedPairs(std::size_t items) {
  constexpr int kNextItemBit = 31;
  const std::size_t pairs = items_.size();
  WorkVector<std::uint32_t> next(items + 1);
  for (const std::uint32_t item : items_) ++next[item + 1];
  std::partial_sum(next.begin(), next.end(), next.begin());
  WorkVector<std::uint32_t> sorted(pairs + 1);
  for (const auto [group, item] : std::views::zip(groups_, items_)) sorted[next[item]++] = group;
  for (const std::uint32_t end : next) sorted[end] |= 1U << kNextItemBit;

  WorkVector<std::uint32_t> last_item(counts_.size(), kUnnumbered);
  std::uint32_t item = 0;
  for (const std::uint32_t marked : std::span(sorted).first(pairs)) {
    item += marked >> kNextItemBit;
    const std::uint32_t group = marked & ~(1U << kNextItemBit);
    counts_[group] += std::exchange(last_item[group], item) != item ? 1 : 0;
  }
  groups_.clear();
  items_.clear();
}

}  // namespace shellcube::query::scan
