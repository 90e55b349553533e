// The engine's one kind of value: a 64-bit integer or NULL.
#pragma once

#include <bit>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>

#include "base/work_vector.h"

namespace shellcube {

using Int128 = __int128;
using Value = std::optional<std::int64_t>;

struct Column {
  WorkVector<std::int64_t> values;  // 0 where NULL.
  WorkVector<std::uint8_t> nulls;   // 1 where NULL. Always as long as `values`.

  [[nodiscard]] std::size_t size() const { return values.size(); }
  [[nodiscard]] Value operator[](std::size_t row) const {
    return nulls[row] != 0 ? Value() : Value(values[row]);
  }
  void push_back(Value value) {
    values.push_back(value.value_or(0));
    nulls.push_back(value ? 0 : 1);
  }
  void resize(std::size_t rows) {
    values.resize(rows);
    nulls.resize(rows);
  }
  bool operator==(const Column&) const = default;
};

// Swaps a double's bits with an integer that sorts as the double does. It is its own inverse.
constexpr std::int64_t FlipNegative(std::int64_t bits) {
  return bits ^ ((bits >> 63) & std::numeric_limits<std::int64_t>::max());
}

// Encoded doubles sort as PostgreSQL's do, with the one NaN last, so that ranges, min and max
// need only integer code. The exception is -0, which is kept, just below +0.
inline std::int64_t EncodeDouble(double value) {
  return FlipNegative(std::bit_cast<std::int64_t>(
      std::isnan(value) ? std::numeric_limits<double>::quiet_NaN() : value));
}

constexpr double DecodeDouble(std::int64_t value) {
  return std::bit_cast<double>(FlipNegative(value));
}

}  // namespace shellcube
