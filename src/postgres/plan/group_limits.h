// Recognises the queries that want only the first rows of each group: DISTINCT ON, and a subquery
// whose rank its reader limits. PostgreSQL still ranks the rows that come.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

struct GroupLimit {
  enum class Ties : std::uint8_t { kBroken, kKept, kCountedOnce };
  List* partition;  // These two are SortGroupClauses of the query.
  List* order;
  std::int64_t rows = 1;
  Ties ties = Ties::kBroken;
};

// Returns whether it changed the query.
bool PushDistinctOn(Query& query);
// For each such subquery in FROM.
void PushRankedSubqueries(const Query& query);

}  // namespace shellcube::postgres
