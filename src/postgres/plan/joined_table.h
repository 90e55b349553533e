#pragma once

#include "postgres/plan/flattener.h"

namespace shellcube::postgres {

// Completes a grouped request whose query joins the facts to other tables, such as an analyst's
// list of codes. Refuses unless compile/join.h can give the exact answer.
void AddJoinedTables(const Query& query, Flattener& flattener, Request& request);

// Whether a join planned since the last call relies on what a table holds now.
bool TakeRelianceOnData();

// For a query that must join raw facts: adds conditions, implied by its joins, that let the nodes
// send only the facts that can match.
void NarrowJoinedFacts(Query& query);

}  // namespace shellcube::postgres
