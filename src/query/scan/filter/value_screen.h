// Rules out, with one bit, most of the values that aren't in a set. That spares a search for each
// of many participants in a list of a few.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/work_vector.h"
#include "fragment/bits.h"

namespace shellcube::query::scan {

class ValueScreen {
 public:
  // For a set of `size` values, which isn't 0.
  explicit ValueScreen(std::size_t size)
      : shift_(std::countl_zero(size * kBitsEach)), bits_(std::bit_floor(size * kBitsEach) / 32) {}

  void Add(std::int64_t value) { fragment::SetBit(bits_.data(), PlaceOf(value)); }
  [[nodiscard]] bool MayHave(std::int64_t value) const {
    return fragment::TestBit(bits_.data(), PlaceOf(value));
  }

 private:
  static constexpr std::size_t kBitsEach = 32;

  [[nodiscard]] std::size_t PlaceOf(std::int64_t value) const {
    return (static_cast<std::uint64_t>(value) * 0x9e3779b97f4a7c15) >> shift_;
  }

  int shift_;
  WorkVector<fragment::Word> bits_;
};

}  // namespace shellcube::query::scan
