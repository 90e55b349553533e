// Planning inlines and evaluates functions, and lists partitions, as they are now and under the
// present search path. A cursor means them as they were when it was opened, so it can't always be
// planned again.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

void WatchDefinitions();

// Whether the query calls a user's function, and anything that such a one might use has been
// defined since it was opened, under that path and snapshot.
bool CallsMayHaveChanged(Query& query, const char* search_path, ::Snapshot snapshot);

bool HasOtherTable(const PlannedStmt& second, const PlannedStmt& first);

}  // namespace shellcube::postgres
