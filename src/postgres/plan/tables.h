// What the planner knows about fact tables.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

bool IsFactTable(const RangeTblEntry& entry);
// Whether a query or expression mentions a fact table, at any depth.
bool ReadsFacts(Node* node);
// Whether one is in its FROM, or in that of a subquery there.
bool SelectsFromFacts(const Query& query);
// InvalidAttrNumber if the table has no entity. The first call for a table asks the coordinator.
AttrNumber EntityColumn(Oid table);

// Whether its entity is an integer. All such tables are sliced by the same function of that.
bool HasNumberedEntity(Oid table);
// Whether a query or expression mentions an ordinary table that is too large to send to every node.
bool ReadsLargeTable(Node* node);

}  // namespace shellcube::postgres
