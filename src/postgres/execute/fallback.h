// Lets PostgreSQL's own plan decide whether a statement fails. The nodes evaluate by columns, and
// may meet a value that PostgreSQL would skip. So after a data error the statement is undone, and
// run again with nothing pushed down that may fail. See journal/false-errors.md.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Plans a query that reads facts. `plan` may change the query that it is given.
PlannedStmt* PlanWithFallback(Query* query, int options,
                              absl::FunctionRef<PlannedStmt*(Query*, bool is_fallback)> plan);

// The query before anything was pushed. Null if it is too simple to need a fallback.
Query* OriginalQuery(const PlannedStmt& plan);

// For whoever sends the statement's rows without its receiver. An error is final from then on.
void ForgoFallback(const QueryDesc& query);

// A scan calls it for each answer. In a fallback that has fetched too many, it raises.
void ChargeFallback(std::size_t rows);

// Requires: hooks that send rows are installed before it, and those that must see each statement
// only once after it.
void InstallFallback();

}  // namespace shellcube::postgres
