#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Turns WITH queries into subqueries, throughout the tree, wherever that can't change the result.
// PostgreSQL would store one that is used twice, and its rows may be all the facts.
void InlineWithQueries(Node* node);

}  // namespace shellcube::postgres
