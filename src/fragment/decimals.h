// Doubles that were typed as short decimals take far fewer bits as integers.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/column.h"
#include "fragment/run_format.h"

namespace shellcube::fragment {

// The encoded double that `integer` stands for. Requires: decimals < kPowersOfTen.size().
inline std::int64_t FromDecimal(std::int64_t integer, std::uint32_t decimals) {
  return EncodeDouble(static_cast<double>(integer) / kPowersOfTen[decimals]);
}

// The fewest decimals with which `integers` can stand for the encoded doubles exactly. 0 stays 0.
std::optional<std::uint32_t> ToDecimals(std::span<const std::int64_t> values,
                                        std::span<std::int64_t> integers);

}  // namespace shellcube::fragment
