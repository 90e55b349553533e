// Splits the rows of a joined table among requests, each of which can look up one row for a key.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/column.h"

namespace shellcube::postgres {

struct Pass {
  std::vector<std::size_t> rows;      // No two have the same key.
  std::vector<std::int64_t> weights;  // How many rows have the key and the group of each.
};

// At least one pass, and each group is wholly in one. Both spans have a value for each row.
std::vector<Pass> SplitIntoPasses(std::span<const Value> keys, std::span<const Value> groups);

}  // namespace shellcube::postgres
