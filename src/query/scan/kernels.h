// Vector kernels on the values of one block. Their arrays need the room that scan::Take leaves.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "fragment/bits.h"

namespace shellcube::query::scan {

using fragment::Word;

struct Bounds {
  std::int64_t low = 0;
  std::int64_t high = 0;
};

// The values of some rows, of which the NULL ones keep their places.
struct Numbers {
  const std::uint32_t* elements = nullptr;  // 0 for a row that is NULL. Without them none is.
  const std::int64_t* values = nullptr;     // Without them, each is its element plus `base`.
  std::int64_t base = 0;
  std::optional<Bounds> bounds;

  [[nodiscard]] Numbers From(std::size_t row) const {
    return {.elements = elements == nullptr ? nullptr : elements + row,
            .values = values == nullptr ? nullptr : values + row,
            .base = base,
            .bounds = bounds};
  }
};

// Writes each row's value, or `gap` if it is NULL. `out` may be their values.
void ValuesOr(const Numbers& numbers, std::size_t n, std::int64_t gap, std::int64_t* out);

// Writes 1 for each bit that is set, and 0 for each other.
void BitsToNumbers(const Word* bits, std::size_t n, std::uint32_t* out);

// Sets bit i where values[i] is within the bounds. Bits past `n` are arbitrary.
void MarkWithin(const std::int64_t* values, std::size_t n, Bounds bounds, Word* bits);

// Bit i becomes whether numbers[i] is among the `count` from `low` on. Bits past `n` are arbitrary.
void MarkNumbers(const std::uint32_t* numbers, std::size_t n, std::uint32_t low,
                 std::uint32_t count, Word* bits);

// Bit i becomes whether flags[i] isn't 0. Bits past `n` are arbitrary.
void FlagsToBits(const std::uint8_t* flags, std::size_t n, Word* bits);

inline constexpr std::size_t kMostCountedIds = 24;

// Adds 1 to counts[id] for each id, by comparing all the ids with each possible one.
void CountIds(const std::uint32_t* ids, std::size_t n, std::span<std::int64_t> counts);

void SetBits(const std::uint32_t* positions, std::size_t n, Word* bits);

// The same a byte at a time, which is quicker where positions are close together.
void SetBitsOfBytes(std::span<const std::uint32_t> positions, std::uint8_t* bits);

// Each count has `each` bytes, a multiple of 64 for flags and of 32 for bits. These add to it the
// flags, which are 0 or 1, or the bits that are set there, and clear them.
void TakeFlags(std::uint8_t* flags, std::size_t each, std::span<std::int64_t> counts);
void TakeBits(std::uint8_t* bits, std::size_t each, std::span<std::int64_t> counts);

// Writes a hash of each key, of 1 to 32 `bits`. Each seed gives others.
void HashEach(std::span<const std::uint64_t> keys, std::uint64_t seed, int bits,
              std::uint32_t* out);

inline constexpr std::uint32_t kUnnumbered = ~0U;

// Index i is high[i] * stride + low[i] - first. A null `high` is zeros.
struct Indexes {
  const std::uint32_t* low = nullptr;
  const std::uint32_t* high = nullptr;
  std::uint32_t stride = 0;
  std::uint32_t first = 0;

  [[nodiscard]] Indexes From(std::size_t i) const {
    return {.low = low + i,
            .high = high == nullptr ? nullptr : high + i,
            .stride = stride,
            .first = first};
  }
};

// Writes the indexes' entries in a table that fits a few registers, and stops near the first that
// is kUnnumbered. Returns how many it wrote, or nothing if the
// table doesn't suit. `out` may be `indexes.low`.
std::optional<std::size_t> LookUpInRegisters(std::span<const std::uint32_t> table, Indexes indexes,
                                             std::size_t n, std::uint32_t* out);

void JoinIndexes(Indexes indexes, std::size_t n, std::uint32_t* out);

// Requires: n > 0.
Bounds BoundsOf(const std::int64_t* values, std::size_t n);

// Each becomes EncodeDouble(value / divisor).
void DivideToDoubles(std::int64_t* values, std::size_t n, double divisor);

// Decodes doubles, and returns the greatest magnitude, which is NaN if any is.
double DecodeDoubles(const std::int64_t* values, std::size_t n, double* out);

// Moves the whole multiples of 2^exponent out of `rest` into `limbs`, exactly, and returns
// whether anything is left. Requires: the multiples are below 2^51.
bool TakeLimbs(double* rest, std::size_t n, int exponent, std::int64_t* limbs);

// Cuts each double into multiples of 2^exponent and of 2^(exponent - bits), which are 0 for a NULL.
// Returns false, and leaves nonsense, if some value needs other limbs or is not finite.
// Requires: `doubles` has values.
bool TakeTwoLimbs(const Numbers& doubles, std::size_t n, int exponent, int bits,
                  std::int64_t* highs, std::int64_t* lows);

}  // namespace shellcube::query::scan
