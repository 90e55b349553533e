// Averages and the text of numerics, digit for digit as PostgreSQL has them, without its arithmetic
// of any length.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "postgres/pure/numeric_image.h"

namespace shellcube::postgres {

// `scaled` / 10^scale, shown with `scale` decimals, which is at most kMaxImageScale.
struct Decimal {
  Int128 scaled = 0;
  int scale = 0;
};

// What numeric division gives, unless that needs more than 128 bits. Requires: count > 0.
std::optional<Decimal> Mean(Decimal total, std::int64_t count);

inline constexpr std::size_t kMaxDecimalBytes = kMaxImageScale + 3;

// Returns the end of what it wrote.
char* Print(Decimal number, char* out);

}  // namespace shellcube::postgres
