// Rewrites that let the nodes choose a few entities, in the order of a hash or at random.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// A query that groups, and has a LIMIT in the order of an expression of its keys, as one that
// sorts the rows of a subquery that groups. Null if it isn't such.
Query* SortedAboveGroups(const Query& query);

}  // namespace shellcube::postgres
