// Kernels on arrays of 32-bit numbers, for building runs.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "fragment/bits.h"

namespace shellcube::fragment {

// out[i] = table[indexes[i]]. `out` may be `indexes`.
void LookUp(const std::uint32_t* table, std::span<const std::uint32_t> indexes, std::uint32_t* out);

// out[places[i]] = numbers[i].
void Scatter(std::span<const std::uint32_t> numbers, const std::uint32_t* places,
             std::uint32_t* out);

// numbers[i] becomes what numbers[order[i]] was. Requires: they are all less than `limit`.
void Reorder(std::span<std::uint32_t> numbers, std::size_t limit,
             std::span<const std::uint32_t> order);

// The number that most of a sample have, or 0 if there are none.
std::uint32_t CommonNumber(std::span<const std::uint32_t> numbers);

// Requires: `numbers` isn't empty.
std::pair<std::uint32_t, std::uint32_t> LowestAndHighest(std::span<const std::uint32_t> numbers);

// Sets bit i where a[i] differs from `value`, and clears the rest of the last word.
void MarkDifferent(std::span<const std::uint32_t> a, std::uint32_t value, Word* out);

// Lists the flags that aren't 0, clears them, and returns how many.
// Requires: a multiple of 64 flags.
std::size_t TakeFlags(std::span<std::uint8_t> flags, std::uint32_t* out);

}  // namespace shellcube::fragment
