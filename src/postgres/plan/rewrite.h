// Rewrites one level of a query to read from the cluster what it would have computed itself.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// For GROUP BY, aggregates and DISTINCT. Returns null, or else the obstacle, changing nothing.
const char* PushGrouping(Query& query);

// For a query whose facts PostgreSQL must see. It acts only where a plain scan would fetch more of
// them: with a cohort, or with a LIMIT. Returns whether it did.
bool PushSelection(Query& query, const char* obstacle);

}  // namespace shellcube::postgres
