#include "postgres/pure/row_order.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>

namespace shellcube::postgres {
namespace {

constexpr int kWordBits = 64;
constexpr int kMostDigitBits = 11;  // More places to write to would not fit the first cache.

// Fields are packed into a word for each row, the least significant first. Each full word is
// sorted by, a digit at a time, which keeps the order that the earlier ones gave.
class Sorter {
 public:
  explicit Sorter(std::size_t rows) : order_(rows), words_(rows) { std::ranges::iota(order_, 0U); }

  // Requires: field(row) < 2^bits.
  template <class Field>
  void Add(int bits, Field field) {
    if (bits == 0) return;
    if (used_ + bits > kWordBits) SortByWords();
    for (std::size_t row = 0; row < words_.size(); ++row) words_[row] |= field(row) << used_;
    used_ += bits;
  }

  std::vector<std::uint32_t> Finish() && {
    SortByWords();
    return std::move(order_);
  }

 private:
  void SortByWords() {
    const int bits = std::min<int>(kMostDigitBits, std::bit_width(order_.size()));
    const std::uint64_t mask = (std::uint64_t{1} << bits) - 1;
    std::vector<std::uint32_t> places(mask + 1);
    std::vector<std::uint32_t> sorted(order_.size());
    for (int shift = 0; shift < used_; shift += bits) {
      std::ranges::fill(places, 0);
      for (const std::uint64_t word : words_) ++places[(word >> shift) & mask];
      std::exclusive_scan(places.begin(), places.end(), places.begin(), 0U);
      for (const std::uint32_t row : order_) sorted[places[(words_[row] >> shift) & mask]++] = row;
      order_.swap(sorted);
    }
    std::ranges::fill(words_, 0);
    used_ = 0;
  }

  std::vector<std::uint32_t> order_;
  std::vector<std::uint64_t> words_;
  int used_ = 0;
};

}  // namespace

std::vector<std::uint32_t> SortRows(std::span<const SortKey> keys, std::size_t rows) {
  if (rows == 0) return {};
  Sorter sorter(rows);
  for (const SortKey& key : std::views::reverse(keys)) {
    const auto& [values, nulls] = key.column;
    const auto [least, most] = std::ranges::minmax(values);
    const auto low = static_cast<std::uint64_t>(least);
    const auto high = static_cast<std::uint64_t>(most);
    sorter.Add(std::bit_width(high - low), [&](std::size_t row) {
      const auto value = static_cast<std::uint64_t>(values[row]);
      return key.descending ? high - value : value - low;
    });
    sorter.Add(std::ranges::contains(nulls, 1) ? 1 : 0, [&](std::size_t row) -> std::uint64_t {
      return (nulls[row] != 0) != key.nulls_first ? 1 : 0;
    });
  }
  return std::move(sorter).Finish();
}

}  // namespace shellcube::postgres
