#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Rewrites SELECT k, count(*) FROM (SELECT DISTINCT x, k ...) GROUP BY k, which is how many tools
// count people, as count(DISTINCT x) over the rows behind it. Does nothing to any other query.
void CountEntitiesInstead(Query& query);

// Whether the entity of its one table or subquery is among its GROUP BY keys.
bool GroupsByEntity(const Query& query);

}  // namespace shellcube::postgres
