// Builds the cuboid for the rows that a compiler assumes.
#pragma once

#include "postgres/compile/compiler.h"
#include "postgres/compile/reader.h"
#include "postgres/compile/row_limits.h"

namespace shellcube::postgres {

// One cuboid, how to read the scan's columns from its answer, and in time that answer.
struct Batch {
  pb::Cuboid* cuboid = nullptr;
  Vector<const Reader*> readers;
  Outcome outcome{};
  // Set in place of the outcome, if the answer is too large to hold. Each is read in the same way.
  const Pieces* pieces = nullptr;
  std::int64_t rows_in_pieces = 0;  // If they have been counted.
  RowLimit group_limit;             // Groups are counted only as they come.
  // Unless the options sign zeros: the sums that give 0 for -0, and the keys that part the two.
  Vector<int> unsigned_sums;
  Vector<int> signed_keys;

  // Whether the answer has such a zero, so that it must be asked for again.
  [[nodiscard]] bool MayMisplaceZero() const;
};

Batch CompileGroups(Compiler& compiler, const Request& request);
// Raises if there are more rows than the limits allow. It may already have the outcome.
Batch CompileRows(Compiler& compiler, const Request& request);

// Whether none of a grouping set's groups spans slices.
bool KeepsToOneSlice(const pb::Cuboid& cuboid, int set);

// How many rows the plan above can use. An invalid LIMIT is left for that plan to report.
std::optional<std::int64_t> RowsWanted(const Request& request);
// Whether the value comes before the other, in the order of the engine's values.
bool Precedes(Value a, Value b, const SortGroupClause& clause);
pb::TopN::Order& AddOrder(pb::TopN& top, std::int64_t limit, const SortGroupClause& clause);
const Reader* KeyReader(int key, const Operand& operand);
// Its terms are those keys, and then those aggregates.
const Reader* CompoundReader(const Compound& value, const Vector<int>& keys,
                             const Vector<int>& aggregates = {});
const Reader* ConstantReader(SqlValue value);

}  // namespace shellcube::postgres
