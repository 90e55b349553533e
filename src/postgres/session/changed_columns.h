// Keeps statements right when their foreign table's columns change under them. The gateway changes
// those without the exclusive lock that plans rely on: see gateway/postgres/foreign_tables.h.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Has every backend drop its outdated plans before its next statement. One that already holds the
// table's lock would not look. Requires: the changes have been committed.
void AnnounceChanges();

// Raises if the statement's own text has a column by a name that is now another's, as it may on a
// gateway that is behind. Requires: it is starting, and CatchUpWithRights has been called.
void CheckNamesAreCurrent(const PlannedStmt& plan);

// A plan may be started again after its table has changed. So the scan's row gets the types that
// were planned. `keys` are the columns that the scan fills.
void KeepPlannedTypes(ForeignScanState& scan, const List* keys);

// A Var for each column that the entry was parsed with. Unlike expandRTE, it gives one for a hidden
// column too, which a view may name. One that PostgreSQL has dropped is a NULL.
List* ColumnsOfEntry(RangeTblEntry& entry, int varno);

void InstallChangedColumnsHooks();

}  // namespace shellcube::postgres
