// Rewrites one level of a query to read from the cluster what it would have computed itself.
#pragma once

#include "postgres/plan/group_limits.h"

namespace shellcube::postgres {

// For GROUP BY, aggregates and DISTINCT. Returns null, or else the obstacle, changing nothing.
// `obstacle_above` is what keeps the query that reads these groups from being pushed down whole.
const char* PushGrouping(Query& query, const char* obstacle_above = nullptr,
                         const GroupLimit* limit = nullptr);

// For a query whose facts PostgreSQL must see. It acts only where a plain scan would fetch more of
// them: with a cohort, or with a LIMIT. Returns whether it did.
bool PushSelection(Query& query, const char* obstacle);

// The same for an ungrouped query that needs only those rows, if their groups span entities.
bool PushFirstRows(Query& query, const GroupLimit& limit);

}  // namespace shellcube::postgres
