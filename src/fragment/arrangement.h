// The order of a run's rows: by fragment, then by tile, and then by the first dimension that cuts
// fragments.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "fragment/numbering.h"
#include "fragment/splitter.h"

namespace shellcube::fragment {

// Gives the slice's number for each of some ascending ids.
using NumberEntities = std::function<WorkVector<std::uint32_t>(std::span<const std::int64_t>)>;

struct Arrangement {
  std::vector<std::uint32_t> order;  // The given rows, in the order stored.
  std::vector<std::uint32_t> fragment_ends;
  std::vector<std::uint32_t> tile_ends;  // As in the directory.
  std::size_t tiles = 1;
  // These are empty with no entity.
  RunEntities entities;
  std::vector<std::uint32_t> numbers;  // Of each stored row's entity.
};

// Without `number`, entities are numbered in the order of their ids.
Arrangement Arrange(std::size_t rows, std::span<const std::int64_t> entities,
                    const NumberEntities& number, std::span<const SplitDimension> split);

// Keeps the fragments that end at `ends`, but for joining small neighbours.
Arrangement Rearrange(std::span<const std::uint32_t> ends, std::span<const std::int64_t> entities,
                      const NumberEntities& number);

}  // namespace shellcube::fragment
