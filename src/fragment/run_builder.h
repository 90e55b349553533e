// Turns facts into a run file.
#pragma once

#include <cstdint>
#include <string>

#include "fragment/facts.h"
#include "proto/layout.pb.h"

namespace shellcube::fragment {

// A run is built in memory, at about 4 bytes for each row and dimension.
inline constexpr std::size_t kMaxRunRows = 1 << 20;

// About the most memory that building a run takes for each of its rows.
std::uint64_t BuildBytesPerRow(const pb::TableSchema& schema);

// The most rows that a run should have if it is to be built, and later rewritten, in that memory.
std::uint64_t MostRunRows(const pb::TableSchema& schema, std::uint64_t memory_bytes);

// Leaves `facts` in the run's order. The same facts in the same order give the same bytes, with any
// number of threads. A run depends on no other file.
// Requires: `facts` came from Concatenate(schema, ...), and has 1 to kMaxRunRows rows.
std::string SortAndBuildRun(const pb::TableSchema& schema, const pb::Layout& layout, Facts& facts,
                            std::size_t threads);

inline std::string BuildRun(const pb::TableSchema& schema, const pb::Layout& layout, Facts facts) {
  return SortAndBuildRun(schema, layout, facts, 1);
}

}  // namespace shellcube::fragment
