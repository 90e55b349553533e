// What a lowered cuboid needs of a mini-cube.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "proto/cuboid.pb.h"

namespace shellcube::cube {

using IsMeasure = std::function<bool(std::uint32_t column)>;

// Whether cells could answer it at all: it asks nothing about entities, raw rows or products.
bool IsOfCells(const pb::Cuboid& cuboid);

// The measure whose stored states are the aggregate's, if its argument is just that.
std::optional<std::uint32_t> StoredMeasure(const pb::Aggregate& aggregate,
                                           const IsMeasure& is_measure);

// Adds to `columns` those that cells must be keyed by to answer `set`, unless they are there.
void AddKeyColumns(const pb::Cuboid& cuboid, const pb::GroupingSet& set,
                   const IsMeasure& is_measure, std::vector<std::uint32_t>& columns);

}  // namespace shellcube::cube
