// Finds which columns are levels of one dimension, from a sample of rows.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace shellcube::load {

struct SampledColumn {
  std::string name;
  std::vector<std::uint32_t> codes;  // For each row: 0 for NULL, or 1 to `distinct`.
  std::size_t distinct = 0;
};

// Puts each column in one chain, coarse to fine. A column is another's parent if the other's value
// tells its own, which no order of columns affects. Labels that recur under several parents hide
// that, so weaker signs count too where the parent is the column just before.
// `entities` has a code for each row, or is empty.
std::vector<std::vector<std::size_t>> FindHierarchies(std::span<const SampledColumn> columns,
                                                      std::span<const std::uint32_t> entities);

}  // namespace shellcube::load
