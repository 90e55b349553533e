// Kernels between a block's numbers and its planes: one bitmap for each bit of a number. The planes
// are both the encoded bitmap index and the only stored copy of the numbers.
//
// For n numbers a plane has s = PlaneBytes(n) bytes, and number i is bit i / s of byte i % s. In
// that order eight planes become bytes by shifts and masks alone, on vectors of any length.
//
// Each kernel may touch kSpareBytes past the end of any array.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "fragment/bits.h"

namespace shellcube::fragment {

inline constexpr std::size_t kSpareBytes = 128;

constexpr std::size_t PlaneBytes(std::size_t numbers) { return (numbers + 7) / 8; }

// Writes the planes of `bits` bits from bit `low` up, side by side.
// Requires: at most kBlockRows numbers.
void ToPlanes(std::span<const std::uint32_t> numbers, unsigned low, unsigned bits,
              std::uint8_t* out);
void ToPlanes(std::span<const std::uint64_t> numbers, unsigned low, unsigned bits,
              std::uint8_t* out);

// A block as it is stored, and what its numbers stand for.
struct PackedBlock {
  std::size_t count = 0;                        // Of the numbers in the planes.
  std::span<const std::uint8_t* const> planes;  // Lowest bit first.
  std::size_t rows = 0;
  const Word* present = nullptr;  // If set, only these rows have a number,
  std::uint64_t common = 0;       // and the others have this.
  // If set, each number is a place in this array of elements.
  const void* table = nullptr;
  // Its first 256 elements, as their low bytes, then their second ones, and so on.
  const std::uint8_t* table_bytes = nullptr;
  std::uint64_t base = 0;  // Is added to elements of 8 bytes.
};

// Writes the `index`th byte of each number in the planes, and then a word's worth of zeros.
void JoinPlanes(const PackedBlock& block, std::size_t index, std::uint8_t* out);

// Writes an element of `width` bytes for each row of at least the `words` that have a bit, and
// returns the words that it wrote. Requires: the planes fit the width, unless there is a table.
Word UnpackBlock(const PackedBlock& block, Word words, std::size_t width, void* out);

// A sparse block's bitmap is stored as a byte for each word, which says which of the word's bytes
// aren't 0, and then those bytes. Each returns how many bytes that is.
std::size_t PackBitmap(std::span<const Word> words, std::uint8_t* out);
// Requires: room for 8 words more, and 9 bytes of `packed` for each word.
std::size_t UnpackBitmap(const std::uint8_t* packed, std::size_t words, Word* out);

}  // namespace shellcube::fragment
