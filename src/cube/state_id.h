// Names the aggregates that cells hold.
#pragma once

#include <cstdint>
#include <utility>

#include "query/aggregate/states.h"

namespace shellcube::cube {

struct StateId {
  std::uint32_t column = 0;
  query::StateKind kind = query::StateKind::kCount;

  bool operator==(const StateId&) const = default;
};

inline constexpr StateId kRowCount{};

// Layouts and logs store these codes.
constexpr std::uint32_t CodeOf(StateId id) {
  return (id.column << 3) | std::to_underlying(id.kind);
}
constexpr StateId StateOf(std::uint32_t code) {
  return {.column = code >> 3, .kind = static_cast<query::StateKind>(code & 7)};
}

constexpr bool IsSum(query::StateKind kind) {
  return kind == query::StateKind::kSum || kind == query::StateKind::kExact;
}
constexpr bool IsExtreme(query::StateKind kind) {
  return kind == query::StateKind::kMin || kind == query::StateKind::kMax;
}

}  // namespace shellcube::cube
