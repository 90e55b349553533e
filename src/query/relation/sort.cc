#include "query/relation/sort.h"

#include <hwy/contrib/sort/vqsort.h>

#include <bit>

#include "base/work.h"
#include "query/scan/kernels.h"

namespace shellcube::query::relation {
namespace {

using Words = Array<std::uint64_t>;

// The keys are read as one string of bits, and this is a stretch of it.
struct Digit {
  Array<std::int64_t> values;
  Flags nulls;            // It has these or the values.
  std::uint64_t low = 0;  // Is taken from each.
  bool is_inverted = false;
  int bits = 0;  // Those that are still to be sorted by, which are the lowest.
};

void AddDigits(const Key& key, std::vector<Digit>& digits) {
  const Field& field = key.field;
  if (field.nulls && std::ranges::contains(field.nulls, 1)) {
    digits.push_back({.nulls = field.nulls, .is_inverted = key.nulls_first, .bits = 1});
  }
  const scan::Bounds bounds = scan::BoundsOf(field.values.data(), field.size());
  const auto low = static_cast<std::uint64_t>(bounds.low);
  const int bits = std::bit_width(static_cast<std::uint64_t>(bounds.high) - low);
  if (bits == 0) return;
  digits.push_back(
      {.values = field.values, .low = low, .is_inverted = key.descending, .bits = bits});
}

// Moves the digit's next `bits` into each word, at `place`.
template <class T>
void Deposit(const Array<T>& from, const Digit& digit, int bits, int place, const Words& words) {
  const std::uint64_t mask = (std::uint64_t{1} << bits) - 1;
  const std::uint64_t invert = digit.is_inverted ? mask : 0;
  const std::uint64_t low = digit.low;
  const int below = digit.bits - bits;
  const T* __restrict in = from.data();
  std::uint64_t* __restrict out = words.data();
  for (std::size_t row = 0, rows = words.size(); row < rows; ++row) {
    out[row] |= ((((static_cast<std::uint64_t>(in[row]) - low) >> below) & mask) ^ invert) << place;
  }
}

// Of the neighbours whose words are equal above `shift`.
template <class T>
Classes ClassesOf(const Array<T>& words, int shift) {
  Classes classes{.of_row = Indexes(words.size())};
  const T* __restrict in = words.data();
  std::uint32_t* __restrict out = classes.of_row.data();
  std::uint32_t number = out[0] = 0;
  for (std::size_t row = 1, rows = words.size(); row < rows; ++row) {
    out[row] = number += ((in[row] ^ in[row - 1]) >> shift) != 0 ? 1 : 0;
  }
  classes.count = number + 1;
  return classes;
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

// Each round sorts the rows that still tie by as many more bits as fit a word.
Sorted Sort(const Indexes& owners, std::span<const Key> keys, std::size_t partition_keys) {
  const std::size_t rows = owners.size();
  if (rows == 0) return {.partitions = {.of_row = owners}, .peers = {.of_row = owners}};
  std::vector<Digit> digits;
  std::size_t partition_digits = 0;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    AddDigits(keys[i], digits);
    if (i < partition_keys) partition_digits = digits.size();
  }
  Sorted sorted{.peers = ClassesOf(owners, 0)};
  if (partition_digits == 0) sorted.partitions = sorted.peers;
  const int row_bits = std::bit_width(rows);
  for (std::size_t next = 0; next < digits.size() && sorted.peers.count < rows;) {
    const Indexes classes = sorted.peers.of_row;
    int place = 64 - std::bit_width(sorted.peers.count);
    const Words words(rows);
    for (std::size_t row = 0; row < rows; ++row) {
      words[row] = std::uint64_t{classes[row]} << place | row;
    }
    int partition_place = 0;
    while (next < digits.size() && place > row_bits) {
      Digit& digit = digits[next];
      const int bits = std::min(digit.bits, place - row_bits);
      place -= bits;
      digit.nulls ? Deposit(Take(digit.nulls, sorted.order), digit, bits, place, words)
                  : Deposit(Take(digit.values, sorted.order), digit, bits, place, words);
      digit.bits -= bits;
      if (digit.bits == 0 && ++next == partition_digits) partition_place = place;
    }
    if (!std::ranges::is_sorted(words)) {
      SortWithin(classes, words);
      const Indexes moves(rows);
      const std::uint32_t mask = (1U << row_bits) - 1;
      std::ranges::transform(words, moves.begin(), [=](std::uint32_t word) { return word & mask; });
      sorted.order = sorted.RowsAt(moves);
    }
    sorted.peers = ClassesOf(words, place);
    if (partition_place != 0) {
      sorted.partitions =
          partition_place == place ? sorted.peers : ClassesOf(words, partition_place);
    }
  }
  if (!sorted.partitions.of_row) sorted.partitions = sorted.peers;
  return sorted;
}

}  // namespace shellcube::query::relation
