// Integers packed side by side at a fixed number of bits, for random access.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>

#include "base/column.h"

namespace shellcube::fragment {

// Readers may touch, but never use, this many bytes past packed integers, planes and bitmaps.
inline constexpr std::size_t kReadAheadBytes = 512;

inline std::uint64_t LoadWord(const void* at) {
  std::uint64_t word = 0;
  std::memcpy(&word, at, sizeof word);
  return word;
}

struct Packing {
  std::int64_t base = 0;
  std::uint32_t width = 0;  // At most 56, or 64, so that one load reads any value.
  Value null_value;         // Stands for NULL.

  [[nodiscard]] bool IsValid() const { return width <= 56 || width == 64; }
  [[nodiscard]] std::size_t BytesFor(std::size_t count) const { return (count * width + 7) / 8; }
  [[nodiscard]] std::uint64_t Mask() const { return width == 0 ? 0 : ~0ULL >> (64 - width); }
};

struct PackedInts {
  const char* data = nullptr;
  std::size_t count = 0;
  Packing packing;

  [[nodiscard]] std::int64_t operator[](std::size_t index) const {
    const std::size_t bit = index * packing.width;
    return static_cast<std::int64_t>(((LoadWord(data + bit / 8) >> (bit % 8)) & packing.Mask()) +
                                     packing.base);
  }
  [[nodiscard]] Value Nullable(std::size_t index) const {
    const std::int64_t value = (*this)[index];
    return value == packing.null_value ? Value() : Value(value);
  }

  // out[i] = (*this)[first + i].
  void Unpack(std::size_t first, std::size_t n, std::int64_t* out) const;

  [[nodiscard]] Column ToColumn() const;
};

// A value that the column doesn't hold, and that widens its range as little as possible.
std::int64_t UnusedValue(const Column& column);

// Each appends to `out`.
Packing Pack(std::span<const std::int64_t> values, std::string& out);
Packing Pack(std::span<const std::uint32_t> values, std::string& out);
Packing Pack(const Column& column, std::string& out);

}  // namespace shellcube::fragment
