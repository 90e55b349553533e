// A result's type modifier comes from the plan, where PostgreSQL has folded `CASE WHEN true THEN
// cost ELSE 0 END` to a numeric(12,2). A scan's column is declared before any folding.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// For each result of a query that nothing has been pushed from, its modifier in PostgreSQL's own
// `plan`, or -1. NIL if none can gain any.
List* FoldedModifiers(Query& query, absl::FunctionRef<PlannedStmt*(Query*)> plan);
void RestoreModifiers(PlannedStmt& plan, const List* modifiers);

}  // namespace shellcube::postgres
