// Multidimensional hierarchical fragmentation: cuts a run's rows by their hierarchy members.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "fragment/hierarchy_codes.h"

namespace shellcube::fragment {

struct SplitDimension {
  const HierarchyCodes* codes = nullptr;
  std::span<const std::uint32_t> members;  // Each row's path.
};

// Reorders `rows` into fragments, keeping their order within each, and returns where the
// fragments end. It splits on every dimension's first level, then on their second, and so on.
// But where one member of the first dimension has most of the rows, as the present year comes to,
// that dimension's next level goes first. A member with many rows is split further, and light
// siblings share a fragment of at least `fragment_rows` where they can.
std::vector<std::uint32_t> SplitRows(std::span<const SplitDimension> dimensions,
                                     std::size_t fragment_rows, std::span<std::uint32_t> rows);

}  // namespace shellcube::fragment
