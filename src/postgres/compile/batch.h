// Builds the cuboid for the rows that a compiler assumes.
#pragma once

#include "postgres/compile/compiler.h"
#include "postgres/compile/reader.h"

namespace shellcube::postgres {

// A scan of ungrouped rows brings at most this many values, as well as shellcube.max_streamed_rows.
inline constexpr std::int64_t kMaxStreamedValues = 50'000'000;

// One cuboid, how to read the scan's columns from its answer, and in time that answer.
struct Batch {
  pb::Cuboid* cuboid = nullptr;
  Vector<const Reader*> readers;
  Outcome outcome{};
  // The rest of many rows. Each is run, and read in the same way, when the one before has been
  // read.
  Vector<pb::Cuboid*> later;
  // Unless the options sign zeros: the sums that give 0 for -0, and the keys that part the two.
  Vector<int> unsigned_sums;
  Vector<int> signed_keys;

  // Whether the answer has such a zero, so that it must be asked for again.
  [[nodiscard]] bool MayMisplaceZero() const;
};

Batch CompileGroups(Compiler& compiler, const Request& request);
// Raises if there are more rows than the limits allow. It may already have the outcome.
Batch CompileRows(Compiler& compiler, const Request& request);

// How many rows the plan above can use. An invalid LIMIT is left for that plan to report.
std::optional<std::int64_t> RowsWanted(const Request& request);
pb::TopN::Order& AddOrder(pb::TopN& top, std::int64_t limit, const SortGroupClause& clause);
const Reader* KeyReader(int key, const Operand& operand);
const Reader* ConstantReader(SqlValue value);

}  // namespace shellcube::postgres
