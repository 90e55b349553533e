// For each byte of a bitmap, what processors before AVX-512 can't quickly work out.
#pragma once

#include <array>
#include <cstdint>

namespace shellcube::fragment {

struct alignas(64) ByteTables {
  using Table = std::array<std::array<std::uint8_t, 8>, 256>;

  Table set_bits{};    // Their positions, in order.
  Table set_before{};  // For each bit, how many lower ones are set.
  Table set_since{};   // For each bit, how many are set from the second up to it.
  // The same as `set_bits`, for lanes that each take two indexes.
  std::array<std::array<std::uint8_t, 16>, 256> set_pairs{};
  std::array<std::array<std::uint32_t, 8>, 16> wide_set_pairs{};

  constexpr ByteTables() {
    for (unsigned byte = 0; byte < 256; ++byte) {
      for (unsigned bit = 0, count = 0; bit < 8; ++bit) {
        set_before[byte][bit] = count;
        if (((byte >> bit) & 1) != 0) set_bits[byte][count++] = bit;
        set_since[byte][bit] = count - (byte & 1);
      }
      for (unsigned i = 0; i < 16; ++i) {
        set_pairs[byte][i] = (2 * set_bits[byte][i / 2]) + (i % 2);
        if (byte < 16 && i < 8) wide_set_pairs[byte][i] = set_pairs[byte][i];
      }
    }
  }
};

inline constexpr ByteTables kByteTables;

}  // namespace shellcube::fragment
