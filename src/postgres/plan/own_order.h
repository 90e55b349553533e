// A query whose FROM is one list, with look-ups for each of its rows, gives the rows in that list's
// order. The nodes give them back by participant.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Whether its result follows the order of such a list: a sorted subquery, VALUES or a function.
bool FollowsList(const Query& query);

// For such a query, a copy that numbers the list's rows and sorts by that. Null if the order
// matters before its own ORDER BY could act, as to an aggregate, or a look-up has an order too.
Query* SortedAsList(const Query& query);

}  // namespace shellcube::postgres
