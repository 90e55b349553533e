// The aggregate `median`, which the extension adds to PostgreSQL's.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

bool IsMedianFunction(Oid function);

// Turns its calls into those of percentile_cont throughout the tree, unless they have DISTINCT or
// ORDER BY.
void SpellOutMedians(Node* node);

}  // namespace shellcube::postgres
