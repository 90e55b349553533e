// Writes PostgreSQL's stored form of a numeric, which pg_upgrade keeps the same in every version.
// Its own constructors can't take 128 bits, and cost several times as much for each result row.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/column.h"

namespace shellcube::postgres {

inline constexpr int kMaxImageScale = 63;

// What follows the varlena header: a word of sign, scale and weight, then digits in base 10,000.
struct NumericImage {
  std::array<std::uint16_t, 13> words{};
  std::size_t size = 0;
};

// The number `scaled` / 10^scale, shown with `scale` decimals. Requires: scale <= kMaxImageScale.
NumericImage ImageOf(Int128 scaled, int scale);

// Requires: 0 <= exponent <= 18.
constexpr std::int64_t PowerOfTen(int exponent) {
  std::int64_t power = 1;
  while (exponent-- > 0) power *= 10;
  return power;
}

}  // namespace shellcube::postgres
