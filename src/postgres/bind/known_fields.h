// The fields of PostgreSQL's nodes that the planner understands. Any other must be at its default,
// so a clause that nobody has thought of, or that a later PostgreSQL adds, is left to PostgreSQL.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// For a query that the plan holds whole.
bool IsKnownSubquery(const Query& query);
// For the one that is rewritten, whose other clauses PostgreSQL still runs.
bool IsKnownRoot(const Query& query);
// For a fact table or a subquery.
bool IsKnown(const RangeTblEntry& entry);
bool IsKnown(const Aggref& call);
bool IsKnown(const WindowFunc& call);
bool IsKnown(const WindowClause& window);

}  // namespace shellcube::postgres
