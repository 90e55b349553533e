// The aggregates `median`, `first` and `last`, which the extension adds to PostgreSQL's.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

bool IsAddedAggregate(Oid function);

// Throughout the tree, turns their calls into those of built-in aggregates where it can. It also
// gives doubles to the averages and spreads of reals, which compute in doubles anyway.
void SpellOutAggregates(Node* node);

}  // namespace shellcube::postgres
