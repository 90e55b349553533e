// Aggregates whole vectors of rows at once, which beats a row at a time while groups are few.
// Each returns false, having done nothing, if there are too many groups or too few rows for that.
// Their arrays need the room that scan::Take leaves.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "query/scan/kernels.h"

namespace shellcube::query::scan {

// cells[ids[row]] += values[row] + extra, wrapping around. Null values are zeros.
// Requires: each value is 0 or within the bounds.
bool AddToFewGroups(std::span<const std::uint32_t> ids, const std::int64_t* values, Bounds bounds,
                    std::int64_t extra, std::span<std::int64_t> cells);

// Leaves in each cell the least, or greatest, of itself and its rows' values.
bool KeepBestOfFewGroups(std::span<const std::uint32_t> ids, const std::int64_t* values,
                         bool greatest, std::span<std::int64_t> cells);

}  // namespace shellcube::query::scan
