// Vector kernels for steps. Their arrays need the spare room that an Array has.
#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>

#include "query/expression/formula.h"

namespace shellcube::query::relation {

// Stands for NULL among values that are kept in 32 bits.
inline constexpr std::int32_t kNarrowNull = std::numeric_limits<std::int32_t>::min();

// Returns false, and leaves nonsense, unless all fit. Requires: `vector` has a bitmap.
bool Narrow(Vector vector, std::size_t rows, std::int32_t* out);
// Turns each kNarrowNull into 0, and flags it.
void FlagNulls(std::int64_t* values, std::size_t rows, std::uint8_t* nulls);

// Lists the set bits among the first `rows`, plus `first`, and returns how many.
std::size_t ListRows(const Word* bits, std::size_t rows, std::uint32_t first, std::uint32_t* out);

// Numbers the stretches of neighbours that are equal above `shift`, lists each one's first row, and
// returns how many there are. Requires: there is a row.
std::size_t NumberStretches(const std::uint64_t* words, std::size_t rows, int shift,
                            std::uint32_t* numbers, std::uint32_t* starts);
std::size_t NumberStretches(const std::uint32_t* words, std::size_t rows, int shift,
                            std::uint32_t* numbers, std::uint32_t* starts);

// The ranges have `total` rows. For each, it writes `first` plus the range's number and, unless
// `rows` is null, the row.
void ExpandRanges(const std::uint32_t* begins, const std::uint32_t* ends, std::size_t ranges,
                  std::size_t total, std::uint32_t first, std::uint32_t* numbers,
                  std::uint32_t* rows);

// Some bits of each value's distance from `low`.
struct BitField {
  std::uint64_t low = 0;
  int below = 0;  // Lower bits are dropped.
  int bits = 0;
  bool is_inverted = false;
};
// Adds those bits to each word, at `place`.
void Deposit(const std::int64_t* values, std::size_t rows, BitField field, int place,
             std::uint64_t* words);
// Each word becomes its number at `place`, and its own position in the lowest bits.
void StartWords(const std::uint32_t* numbers, std::size_t rows, int place, std::uint64_t* words);

// Each row's hash starts as 1, and is mixed with each key, with 0 for NULL. This writes its top
// half.
void HashKeys(std::span<const Vector> keys, std::size_t rows, std::int64_t* hashes);

}  // namespace shellcube::query::relation
