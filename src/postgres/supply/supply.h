// Brings rows that PostgreSQL computes, such as a saved cohort's, to the nodes that hold their
// participants: see docs/internals/joins.md.
#pragma once

#include "postgres/compile/operand.h"
#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

struct SuppliedColumn {
  Operand operand;  // With no term.
  // Of the engine's values. The least is above the most if all are NULL.
  std::int64_t least = 0;
  std::int64_t most = 0;
  bool has_null = false;
};

// A Scan step reads them by name. The key is kEntityColumn, and the columns' ids are from
// kFirstUserColumn. Rows whose key is NULL share an entity that stands for nobody, and
// kBatchColumn is 0 for them and 1 for the rest.
struct Supplied {
  std::string_view name;
  std::uint64_t rows = 0;
  bool has_null_key = false;
  bool was_read = false;  // Otherwise the gateway had them already.
  Vector<SuppliedColumn> columns;
};

// Checks the user's rights on all that `rows` reads, and runs it under the active snapshot unless
// the gateway has its result. What it returns is in the current memory context, and the name is
// good for as long as that and `snapshot` live.
// Requires: `rows` is a rewritten SELECT that reads nothing of an outer query. Its first column is
// the key, an integer.
const Supplied& Supply(const Snapshot& snapshot, Query* rows, ParamListInfo parameters);

}  // namespace shellcube::postgres
