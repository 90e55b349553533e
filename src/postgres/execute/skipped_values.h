// PostgreSQL computes every column of a stored WITH query, and every aggregate of the groups that a
// HAVING tests. The nodes compute only what the answer needs, and so would miss the others' errors.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Counts such values in statements of their own, and raises any data error that they meet. It
// leaves out those that some plan could skip, as under a join or a LIMIT.
void TrySkippedValues(const Query& statement);

}  // namespace shellcube::postgres
