// Turns facts into a run file.
#pragma once

#include <string>

#include "fragment/facts.h"
#include "proto/layout.pb.h"

namespace shellcube::fragment {

// A run is built in memory, at about 4 bytes for each row and dimension.
inline constexpr std::size_t kMaxRunRows = 1 << 20;

// Leaves `facts` in the run's order. The same facts in the same order give the same bytes, with any
// number of threads. A run depends on no other file.
// Requires: `facts` came from Concatenate(schema, ...), and has 1 to kMaxRunRows rows.
std::string SortAndBuildRun(const pb::TableSchema& schema, const pb::Layout& layout, Facts& facts,
                            std::size_t threads);

inline std::string BuildRun(const pb::TableSchema& schema, const pb::Layout& layout, Facts facts) {
  return SortAndBuildRun(schema, layout, facts, 1);
}

}  // namespace shellcube::fragment
