#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Makes each any_value(x ORDER BY x) a min or a max, which the nodes can merge across slices.
void SimplifySortedPicks(Node* node);

// Makes each (array_agg(x ORDER BY ...))[1] the same element of any_value(ARRAY[x] ORDER BY ...),
// which needs only one row. It returns a copy, and doesn't enter subqueries.
Node* WithPicksForLists(Node* expression);

}  // namespace shellcube::postgres
