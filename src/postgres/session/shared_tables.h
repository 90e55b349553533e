// Keeps what a statement reads of shared tables in step with its epoch.
//
// They are ordinary tables, read under PostgreSQL's snapshot. That may have been taken before the
// gateway deleted the rows of somebody whom the epoch no longer has.
#pragma once

#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

void InstallSharedTablesHook();

// Whether it is a table or a view that has been shared with a group.
bool IsShared(Oid relation);

bool ReadsShared(const PlannedStmt& plan);
// They have samples of shared tables' rows.
bool ReadsStatistics(const PlannedStmt& plan);

// Whether this is a session of the gateway's, which writes the shared tables.
bool IsGatewaysOwn();

// Waits until this gateway shows the table as of that serial. False if it has failed to fill it.
bool AwaitSharedTable(const char* group, const char* name, std::uint64_t serial);

// Whether it calls a user's function that may read tables.
bool CallsReader(const PlannedStmt& plan);

// Such a function may read under the query's snapshot, and couldn't replace it. So this replaces
// one that has missed anything shared, and says so. Requires: the query's executor has not started.
bool AlignForFunctions(QueryDesc& query, Snapshot& epoch);

// If the plan reads anything shared, pins `epoch`, and makes sure that the query's snapshot has
// each such table, and has seen the epoch's withdrawals and all that was shared before the
// outermost statement began, or else raises. With `may_renew` it replaces a snapshot that has
// missed any, and says so. A plan that reads statistics is taken to read every shared table that
// the user may. Requires: the query's executor has not started.
bool AlignSharedTables(QueryDesc& query, Snapshot& epoch, bool may_renew);

}  // namespace shellcube::postgres
