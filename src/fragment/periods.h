// Compaction merges only runs of the same period, so that an expired year leaves as whole files.
//
// A run's period is a year, or 0 if it may have any facts. Runs are cut by year only once they are
// too large to be merged again, so a small slice has no more runs for it.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <vector>

#include "fragment/facts.h"
#include "proto/layout.pb.h"

namespace shellcube::fragment {

// Of a run of key rows. Among facts, their NULLs would make every level look varied.
inline constexpr std::int32_t kKeysPeriod = std::numeric_limits<std::int32_t>::min();

// Whether it has so many of the rows that a run may have that it is not merged again.
constexpr bool IsSealed(std::uint64_t rows, std::uint64_t most_run_rows) {
  return 2 * rows >= most_run_rows;
}

// The rows of each year that has enough for a run, and under 0 any others, such as late facts. The
// year is that of the first date level of a dimension, by the order of `fragment_by`. It gives
// nothing unless the facts would make a sealed run, and have such a year.
// Requires: the facts follow the schema.
std::map<std::int32_t, std::vector<std::uint32_t>> RowsByPeriod(const pb::TableSchema& schema,
                                                                const pb::Layout& layout,
                                                                const Facts& facts,
                                                                std::uint64_t most_run_rows);

}  // namespace shellcube::fragment
