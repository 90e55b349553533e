// Keeps statements right while the cluster's columns have changed, and this gateway's have not yet.
#pragma once

#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

// Has every backend drop its outdated plans before its next statement. One that already holds the
// table's lock would not look. Requires: the changes have been committed.
void AnnounceChanges();

// Raises if the statement's own text has a column by a name that is now another's, as it may on a
// gateway that is behind, or a derived table by one that it doesn't have in `epoch`.
// Requires: it is starting, and CatchUpWithRights has been called.
void CheckNamesAreCurrent(const PlannedStmt& plan, const Snapshot& epoch);

// A Var for each column that the entry was parsed with. One that has been dropped is a NULL.
List* ColumnsOfEntry(RangeTblEntry& entry, int varno);

void InstallChangedColumnsHooks();

}  // namespace shellcube::postgres
