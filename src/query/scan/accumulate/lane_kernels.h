// Adds to the packed totals of each row's group. Arrays need the room that scan::Take leaves.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace shellcube::query::scan {

inline constexpr std::size_t kMostLanes = 4;

// An addition must wait for the last one to the same cell. The first groups are the likeliest to
// repeat, so they have several cells each, side by side, which neighbouring rows take in turn.
inline constexpr std::size_t kCopiedGroups = 128;
inline constexpr std::size_t kCellCopies = 8;

constexpr std::size_t CellsFor(std::size_t groups) {
  return groups + ((kCellCopies - 1) * std::min(groups, kCopiedGroups));
}

// A row adds nothing if its element is 0. Otherwise it adds `constant` and, with a `shift`, its
// value or else its element, moved so many bits up.
struct LaneTerm {
  std::size_t lane = 0;  // Modulo kMostLanes.
  const std::uint32_t* elements = nullptr;
  const std::int64_t* values = nullptr;
  std::optional<int> shift;
  std::uint64_t constant = 0;
};

// Each cell has 1, 2 or 4 `lanes`. Null `ids` are zeros.
void AddToLanes(std::span<const LaneTerm> terms, const std::uint32_t* ids, std::size_t rows,
                std::size_t groups, std::size_t lanes, std::uint64_t* cells);

}  // namespace shellcube::query::scan
