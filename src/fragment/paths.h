// A level's *path* is its label with those of all the levels above it. A run gives it as one more
// level, straight from its hierarchy codes, so grouping by all of them reads one column.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/ids.h"

namespace shellcube::fragment {

// A path's label is made of each level's code in the run's Codebook. So only the second to the
// fourth level have one, and only in a run whose labels all fit there.
inline constexpr std::size_t kMostPathLevels = 4;
inline constexpr int kPathCodeBits = 16;

constexpr ColumnId PathOf(ColumnId level) { return ColumnId{std::to_underlying(level) | 1U << 31}; }

// Of a path with no level yet. Labels are inverted, since small ones are numbered by a table.
inline constexpr std::int64_t kEmptyPath = -1;

constexpr std::int64_t PathWith(std::int64_t above, std::size_t depth, std::uint32_t code) {
  return above ^ static_cast<std::int64_t>(std::uint64_t{code} << (kPathCodeBits * depth));
}
constexpr std::uint32_t CodeInPath(std::int64_t path, std::size_t depth) {
  return static_cast<std::uint16_t>(~path >> (kPathCodeBits * depth));
}

}  // namespace shellcube::fragment
