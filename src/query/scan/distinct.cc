#include "query/scan/distinct.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <span>

namespace shellcube::query::scan {
namespace {

// Each slice clears these many bytes, and they should stay in the second-level cache.
constexpr std::size_t kMostFlagBytes = 384 << 10;
constexpr std::size_t kMostBitBytes = 512 << 10;

// An odd number of cache lines keeps the groups' flags for one item in different cache sets.
std::size_t StrideFor(std::size_t items) { return 64 * (fragment::WordsFor(items) | 1); }

}  // namespace

void DistinctCounts::Add(const Groups& groups, const std::uint32_t* items,
                         std::optional<std::size_t> limit) {
  stride_ = StrideFor(limit.value_or(0));
  const std::size_t cells = groups.count * stride_;
  MoveOnTo(!limit || cells > 8 * kMostBitBytes ? Form::kPairs
           : cells > kMostFlagBytes            ? Form::kBits
                                               : Form::kFlags);
  counts_.resize(groups.count);
  if (form_ == Form::kPairs) {
    AddPairs(groups, items);
    return;
  }
  const std::size_t rows = groups.rows;
  auto* at = Take<std::uint32_t>(rows);
  JoinIndexes(groups.ids, stride_, items, rows, at);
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
        pairs_.emplace_back(cell / stride_, cell % stride_);
      }
    }
    bits_ = {};
  }
  form_ = form;
}

void DistinctCounts::AddPairs(const Groups& groups, const std::uint32_t* items) {
  pairs_.resize(pairs_.size() + groups.rows);
  Pair* out = pairs_.data() + (pairs_.size() - groups.rows);
  const std::uint32_t* ids = groups.ids;
  for (std::size_t row = 0, rows = groups.rows; row < rows; ++row) {
    out[row] = {.group = ids == nullptr ? 0 : ids[row], .item = items[row]};
  }
}

void DistinctCounts::EndSlice(std::size_t items) {
  const Form form = std::exchange(form_, Form::kNothing);
  if (form == Form::kPairs) CountPairs(items);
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

// Sorts the pairs by item. A group then meets an item anew whenever its last item was another.
void DistinctCounts::CountPairs(std::size_t items) {
  std::vector<std::uint32_t> next(items + 1);
  for (const Pair pair : pairs_) ++next[pair.item + 1];
  std::partial_sum(next.begin(), next.end(), next.begin());
  std::vector<Pair> sorted(pairs_.size());
  for (const Pair pair : pairs_) sorted[next[pair.item]++] = pair;
  std::vector<std::uint32_t> last_item(counts_.size(), kUnnumbered);
  for (const Pair pair : sorted) {
    counts_[pair.group] += std::exchange(last_item[pair.group], pair.item) != pair.item ? 1 : 0;
  }
  pairs_.clear();
}

}  // namespace shellcube::query::scan
