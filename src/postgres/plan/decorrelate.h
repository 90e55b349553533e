// Turns a subquery that equalities tie to its outer row into a look-up. What it looks up is a
// query with a row for each value of those keys, which the nodes compute once.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

struct Decorrelated {
  Query* table;  // Its first columns are the keys. It stands where the subquery's FROM would.
  List* keys;    // As expressions over its FROM.
  Node* value;   // Equal to the subquery. Its own subqueries read facts only in such tables.
};

// For EXISTS, aggregates with no GROUP BY, and LIMIT 1. Nothing for any other.
// If it is one column of a subquery, `totals` has all of those, which must come from the same rows.
std::optional<Decorrelated> Decorrelate(const SubLink& link, const List* totals);

}  // namespace shellcube::postgres
