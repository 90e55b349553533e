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

// Sets bit i where values[i] is within the bounds. Bits past `n` are arbitrary.
void MarkWithin(const std::int64_t* values, std::size_t n, Bounds bounds, Word* bits);

// Bit i becomes whether numbers[i] is among the `count` from `low` on. Bits past `n` are arbitrary.
void MarkNumbers(const std::uint32_t* numbers, std::size_t n, std::uint32_t low,
                 std::uint32_t count, Word* bits);

// Bit i becomes whether flags[i] isn't 0. Bits past `n` are arbitrary.
void FlagsToBits(const std::uint8_t* flags, std::size_t n, Word* bits);

inline constexpr std::size_t kMostCountedIds = 24;

// Adds `step` to counts[id] for each id, by comparing all the ids with each possible one.
void CountIds(const std::uint32_t* ids, std::size_t n, std::int64_t step,
              std::span<std::int64_t> counts);

void SetBits(const std::uint32_t* positions, std::size_t n, Word* bits);

// The same a byte at a time, which is quicker where positions are close together.
void SetBitsOfBytes(std::span<const std::uint32_t> positions, std::uint8_t* bits);

// Each count has `each` bytes, a multiple of 64 for flags and of 32 for bits. These add to it the
// flags, which are 0 or 1, or the bits that are set there, and clear them.
void TakeFlags(std::uint8_t* flags, std::size_t each, std::span<std::int64_t> counts);
void TakeBits(std::uint8_t* bits, std::size_t each, std::span<std::int64_t> counts);

// Writes a hash of each key, of 1 to 32 `bits`. Each seed gives others.
void HashEach(std::span<const std::uint32_t> keys, std::uint64_t seed, int bits,
              std::uint32_t* out);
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

// Wraps around.
std::int64_t SumOf(const std::int64_t* values, std::size_t n);

// Each becomes EncodeDouble(value / divisor).
void DivideToDoubles(std::int64_t* values, std::size_t n, double divisor);

// Decodes doubles, and returns the greatest magnitude, which is NaN if any is.
double DecodeDoubles(const std::int64_t* values, std::size_t n, double* out);

// Moves the whole multiples of 2^exponent out of `rest` into `limbs`, exactly, and returns
// whether anything is left. Requires: the multiples are below 2^51.
bool TakeLimbs(double* rest, std::size_t n, int exponent, std::int64_t* limbs);

// Two limbs' sums, and how many doubles they are of.
struct LimbSums {
  std::int64_t high = 0;
  std::int64_t low = 0;
  std::int64_t count = 0;
  std::int64_t unused = 0;
};

inline constexpr std::size_t kMostLimbSums = 256;

// Sums each group's doubles as multiples of 2^exponent and of 2^(exponent - bits), in one pass.
// Returns false, and leaves nonsense, if some value needs other limbs or is not finite.
// Requires: `sums` has one for each id, up to kMostLimbSums, and n * 2^bits is below 2^63.
bool SumTwoLimbs(const std::int64_t* values, const std::uint32_t* ids, std::size_t n, int exponent,
                 int bits, std::span<LimbSums> sums);

}  // namespace shellcube::query::scan
