// For a query that the nodes can't finish, such as one with a join on a range: has them group the
// facts by the columns that the rest of it reads, and leaves PostgreSQL to join and add up groups.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Returns false, changing nothing, for a query that needs each fact, or the values of a measure.
// `ignores_repeats` says that whatever reads the query does. `obstacle` is for EXPLAIN, and may be
// null.
bool GroupFactsFirst(Query& query, bool ignores_repeats, const char* obstacle);

}  // namespace shellcube::postgres
