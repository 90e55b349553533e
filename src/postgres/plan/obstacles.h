// Says why a scan's rows come to the gateway, for EXPLAIN and for refusals.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Of a fact table's entry. Only a named tuplestore uses this field, and it survives the planner's
// copying of the entry.
inline char*& ObstacleOf(RangeTblEntry& entry) { return entry.enrname; }

// Once all that can be pushed has been: gives each scan of ungrouped rows that has no obstacle the
// nearest construct above it that consumes them. Those that reach the client keep none.
void NameObstacles(Query& query);

// For a condition that PostgreSQL must test.
const char* NameOfCondition(Node* condition);

}  // namespace shellcube::postgres
