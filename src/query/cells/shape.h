// What a slice's cells are divided by, and what they hold: docs/internals/participant-sets.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/ids.h"

namespace shellcube::query::cells {

// The levels of one dimension, from the top down to some depth.
using Levels = absl::InlinedVector<ColumnId, 4>;

struct Shape {
  absl::InlinedVector<Levels, 3> axes;  // Ascending.
  // Unless empty, each fact has its member of these levels, and a cell's facts are in that order.
  Levels detail;
  // Whether a cell lists an entity once for each of its facts. It must, to have a detail.
  bool lists_facts = false;

  [[nodiscard]] bool HasAxisWith(ColumnId level) const {
    return std::ranges::any_of(
        axes, [=](const Levels& axis) { return std::ranges::contains(axis, level); });
  }
  // Whether these cells can tell all that those could.
  [[nodiscard]] bool Serves(const Shape& other) const {
    const auto in_detail = [this](ColumnId level) { return std::ranges::contains(detail, level); };
    return lists_facts >= other.lists_facts && std::ranges::all_of(other.detail, in_detail) &&
           std::ranges::all_of(other.axes | std::views::join,
                               [this](ColumnId level) { return HasAxisWith(level); });
  }
  // A bit for each of its levels. Cells that serve another shape have all of that one's bits.
  [[nodiscard]] std::uint64_t Signature() const {
    std::uint64_t bits = 0;
    for (const ColumnId level : axes | std::views::join)
      bits |= 1ULL << (std::to_underlying(level) % 61);
    return bits | (detail.empty() ? 0 : 1ULL << 62) | (lists_facts ? 1ULL << 63 : 0);
  }
  // Whether they also do so as quickly.
  [[nodiscard]] bool Replaces(const Shape& other) const {
    return axes == other.axes && Serves(other);
  }

  bool operator==(const Shape&) const = default;
  template <class State>
  friend State AbslHashValue(State state, const Shape& shape) {
    return State::combine(std::move(state), shape.axes, shape.detail, shape.lists_facts);
  }
};

}  // namespace shellcube::query::cells
