// Lets an executor that outlasts one run, as a cursor's does, be replaced after an error.
//
// What a failed executor holds can be freed only with its resource owner, so it needs one to
// itself. A portal's has that already. Those of SQL functions and EXPLAIN ANALYZE are given one.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// `is_wanted` says which plans may need it. Requires: hooks that send rows are installed before it.
void InstallReplaceableExecutors(bool (*is_wanted)(const PlannedStmt&));

// Where the executor's own owner is kept. Null if it has none, and so can't be replaced.
ResourceOwner* OwnerOf(const QueryDesc& query);
// Whether that is none of a portal's. All that the query runs then belongs to it.
bool HasGivenOwner(const QueryDesc& query);

// Calls `run` in a subtransaction, and returns its error, if any. The executor is then dead: the
// caller must raise, or call the next. Requires: it has an owner.
ErrorData* RunOrAbandon(QueryDesc& query, absl::FunctionRef<void()> run);
// Starts another in the query's place. What lies in the old one's es_query_cxt itself stays, until
// the new one ends.
void ReplaceExecutor(QueryDesc& query, absl::FunctionRef<PlannedStmt*()> plan);

}  // namespace shellcube::postgres
