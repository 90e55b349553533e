// Sorts rows by several columns of integers, in a time that depends on how many bits differ.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/column.h"

namespace shellcube::postgres {

struct SortKey {
  Column column;
  bool descending = false;
  bool nulls_first = false;
};

// The rows' numbers in order, with ties as they were. Requires: each key has `rows` rows.
std::vector<std::uint32_t> SortRows(std::span<const SortKey> keys, std::size_t rows);

}  // namespace shellcube::postgres
