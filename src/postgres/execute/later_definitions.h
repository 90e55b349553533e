// Planning inlines and evaluates functions, and lists partitions, as they are now and under the
// present search path. A cursor means them as they were when it was opened, so it can't always be
// planned again.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

bool CallsUsersFunction(Query& query);

// Whether one of the plan's functions has been replaced since that snapshot.
bool CallsLaterFunction(const PlannedStmt& plan, ::Snapshot snapshot);

bool HasOtherTable(const PlannedStmt& second, const PlannedStmt& first);

}  // namespace shellcube::postgres
