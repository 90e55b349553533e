// Turns facts into a run file.
#pragma once

#include <cstdint>
#include <string>

#include "base/error.h"
#include "fragment/arrangement.h"
#include "fragment/facts.h"
#include "fragment/run_format.h"
#include "proto/layout.pb.h"

namespace shellcube::fragment {

class Run;

// About the most memory that building a run takes for each of its rows.
std::uint64_t BuildBytesPerRow(const pb::TableSchema& schema);

// The most rows that a run should have if it is to be built, and later rewritten, in that memory.
std::uint64_t MostRunRows(const pb::TableSchema& schema, std::uint64_t memory_bytes);

// Leaves `facts` in the run's order. The same facts in the same order give the same bytes, with any
// number of threads. A run can be read with no other file. But without `number` it is numbered as
// the first of its slice, and opening it beside others costs a Retile.
// Requires: `facts` came from Concatenate(schema, ...), and has 1 to kMaxRunRows rows.
std::string SortAndBuildRun(const pb::TableSchema& schema, const pb::Layout& layout, Facts& facts,
                            std::size_t threads, const NumberEntities& number = {});

inline std::string BuildRun(const pb::TableSchema& schema, const pb::Layout& layout, Facts facts,
                            const NumberEntities& number = {}) {
  return SortAndBuildRun(schema, layout, facts, 1, number);
}

// The same facts in today's format, with other numbers. It holds one column at a time, and keeps
// the run's fragments.
Result<std::string> Retile(const Run& run, const NumberEntities& number);

}  // namespace shellcube::fragment
