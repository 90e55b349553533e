// Constants as sums of two doubles.
#pragma once

#include <array>
#include <cstddef>
#include <numbers>

namespace shellcube::query::decimal {

template <std::size_t kSize>
struct Table {
  constexpr void Set(std::size_t place, __float128 value) {
    high[place] = static_cast<double>(value);
    low[place] = static_cast<double>(value - high[place]);
  }

  std::array<double, kSize> high{};
  std::array<double, kSize> low{};
};

// From 10^-255 to 10^255, by the exponent's low bits.
inline constexpr auto kPowersOfTen = [] {
  Table<512> table;
  __float128 power = 1;
  for (std::size_t exponent = 0; exponent < 256; ++exponent, power *= 10) {
    table.Set(exponent, power);
    table.Set(-exponent % 512, 1 / power);
  }
  return table;
}();

inline constexpr double kRestOfLn2 = 0x1.abc9e3b39803fp-56;

// Equal steps of the exponent, from 2^0 up to 2^1.
inline constexpr int kStepBits = 10;
inline constexpr auto kRootsOfTwo = [] {
  Table<1 << kStepBits> table;
  const __float128 step = (__float128{std::numbers::ln2} + kRestOfLn2) / (1 << kStepBits);
  __float128 factor = 1;
  for (int n = 12; n > 0; --n) factor = 1 + (factor * step / n);
  __float128 power = 1;
  for (std::size_t i = 0; i < 1 << kStepBits; ++i, power *= factor) table.Set(i, power);
  return table;
}();

}  // namespace shellcube::query::decimal
