#include "query/relation/sort.h"

#include <hwy/contrib/sort/vqsort.h>

#include <bit>

#include "base/work.h"
#include "query/relation/kernels.h"
#include "query/scan/kernels.h"

namespace shellcube::query::relation {
namespace {

using Words = Array<std::uint64_t>;

// The keys are read as one string of bits, and this is a stretch of it.
struct Digit {
  Array<std::int64_t> values;
  BitField field;  // Its bits are those that are still to be sorted by.
};

void AddDigits(const Key& key, std::vector<Digit>& digits) {
  const Field& field = key.field;
  if (field.HasNulls()) {
    const Array<std::int64_t> nulls(field.size());
    std::ranges::copy(field.nulls, nulls.begin());
    digits.push_back({nulls, {.bits = 1, .is_inverted = key.nulls_first}});
  }
  const scan::Bounds bounds = scan::BoundsOf(field.values.data(), field.size());
  const auto low = static_cast<std::uint64_t>(bounds.low);
  const int bits = std::bit_width(static_cast<std::uint64_t>(bounds.high) - low);
  if (bits != 0)
    digits.push_back({field.values, {.low = low, .bits = bits, .is_inverted = key.descending}});
}

// Neighbouring classes are sorted together, as many as fill one of the library's sorting networks.
void SortWithin(const Indexes& classes, const Words& words) {
  constexpr std::size_t kNetworkRows = 128;
  for (std::size_t begin = 0, end = 0; begin < words.size(); begin = end) {
    CheckpointNowAndThen();
    end = std::min(begin + kNetworkRows, words.size());
    if (end < words.size()) {
      const std::uint32_t* first = classes.data();
      end = (classes[end] == classes[begin]
                 ? std::upper_bound(first + end, first + words.size(), classes[end])
                 : std::lower_bound(first + begin, first + end, classes[end])) -
            first;
    }
    hwy::VQSort(&words[begin], end - begin, hwy::SortAscending());
  }
}

}  // namespace

template <class T>
Classes Classes::Of(const Array<T>& words, int shift) {
  const Indexes numbers(words.size());
  const Indexes starts(words.size() + 1);
  const std::size_t count = words.size() == 0 ? 0
                                              : NumberStretches(words.data(), words.size(), shift,
                                                                numbers.data(), starts.data());
  starts[count] = words.size();
  return {numbers, {starts.Part(0, count), starts.Part(1, count)}};
}
template Classes Classes::Of(const Indexes&, int);

// Each round sorts the rows that still tie by as many more bits as fit a word.
Sorted Sort(const Indexes& owners, std::span<const Key> keys, std::size_t partition_keys) {
  const std::size_t rows = owners.size();

  Sorted sorted{.peers = Classes::Of(owners)};
  std::vector<Digit> digits;
  std::size_t partition_digits = 0;
  for (std::size_t i = 0; i < keys.size() && sorted.peers.count() < rows; ++i) {
    AddDigits(keys[i], digits);
    if (i < partition_keys) partition_digits = digits.size();
  }

  if (partition_digits == 0) sorted.partitions = sorted.peers;
  const int row_bits = std::bit_width(rows);
  for (std::size_t next = 0; next < digits.size() && sorted.peers.count() < rows;) {
    const Indexes classes = sorted.peers.of_row;
    int place = 64 - std::bit_width(sorted.peers.count());
    const Words words(rows);
    StartWords(classes.data(), rows, place, words.data());
    int partition_place = 0;
    while (next < digits.size() && place > row_bits) {
      BitField& rest = digits[next].field;
      BitField field = rest;
      field.bits = std::min(rest.bits, place - row_bits);
      field.below = rest.bits -= field.bits;
      place -= field.bits;
      Deposit(Take(digits[next].values, sorted.order).data(), rows, field, place, words.data());
      if (rest.bits == 0 && ++next == partition_digits) partition_place = place;
    }
    if (!std::ranges::is_sorted(words)) {
      SortWithin(classes, words);
      const Indexes moves(rows);
      const std::uint32_t mask = (1U << row_bits) - 1;
      std::ranges::transform(words, moves.begin(), [=](std::uint32_t word) { return word & mask; });
      sorted.order = sorted.RowsAt(moves);
    }
    sorted.peers = Classes::Of(words, place);
    if (partition_place != 0) {
      sorted.partitions =
          partition_place == place ? sorted.peers : Classes::Of(words, partition_place);
    }
  }
  if (!sorted.partitions.of_row) sorted.partitions = sorted.peers;
  return sorted;
}

}  // namespace shellcube::query::relation
