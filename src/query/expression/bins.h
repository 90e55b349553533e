// Bins that keep the order of values, and grow with their size: each doubling of a magnitude has 2
// to the power `bits` of them. Small integers have one each.
#pragma once

#include <cstdint>
#include <span>

namespace shellcube::query {

struct Bins {
  static constexpr std::uint32_t kMostBits = 52;

  // Replaces each value with its bin. Requires: there is room for a vector more.
  void Find(std::span<std::int64_t> values) const;
  // The ends of a bin.
  [[nodiscard]] std::int64_t Least(std::int64_t bin) const;
  [[nodiscard]] std::int64_t Greatest(std::int64_t bin) const;

  std::uint32_t bits = 0;
  bool of_doubles = false;
};

}  // namespace shellcube::query
