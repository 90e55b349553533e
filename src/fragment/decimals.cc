#include "fragment/decimals.h"

#include <cmath>

namespace shellcube::fragment {

std::optional<std::uint32_t> ToDecimals(std::span<const std::int64_t> values,
                                        std::span<std::int64_t> integers) {
  const auto scaled = [](std::int64_t value, std::uint32_t decimals) -> Value {
    const double whole = std::nearbyint(DecodeDouble(value) * kPowersOfTen[decimals]);
    if (!(std::abs(whole) < 0x1p51)) return {};
    const auto integer = static_cast<std::int64_t>(whole);
    if (FromDecimal(integer, decimals) != value) return {};
    return integer;
  };
  for (std::uint32_t decimals = 0; decimals < kPowersOfTen.size(); ++decimals) {
    std::size_t done = 0;
    for (; done < values.size(); ++done) {
      const Value integer = values[done] == 0 ? 0 : scaled(values[done], decimals);
      if (!integer) break;
      integers[done] = *integer;
    }
    if (done == values.size()) return decimals;
  }
  return {};
}

}  // namespace shellcube::fragment
