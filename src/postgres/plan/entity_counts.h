#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Whether the column is the entity of a fact table, however many subqueries pass it on.
bool IsEntity(const Query& query, Node* column);

// Rewrites SELECT k, count(*) FROM (SELECT DISTINCT x, k ...) GROUP BY k, which is how many tools
// count people, as count(DISTINCT x) over the rows behind it. Does nothing to any other query.
void CountEntitiesInstead(Query& query);

// Whether the entity of its one table or subquery is among its GROUP BY keys.
bool GroupsByEntity(const Query& query);

// Analysts count different pairs as count(DISTINCT id || '-' || day). This is the count of
// different rows that equals it. Null for any other call, or if two rows might give the same text.
Aggref* AsCountOfRows(const Aggref& call);

}  // namespace shellcube::postgres
