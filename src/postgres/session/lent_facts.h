// A view can lend its owner's rights. What EXPLAIN counts below it would then tell its reader of
// the facts that the view leaves out.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Whether the plan reads a fact table, or a column of one, that the current user may not.
bool ReadsLentFacts(const PlannedStmt& plan);

// Has EXPLAIN ANALYZE of such a plan fail.
void InstallLentFactsHook();

}  // namespace shellcube::postgres
