// Keeps what a statement reads of shared tables in step with its epoch.
//
// They are ordinary tables, read under PostgreSQL's snapshot. That may have been taken before the
// gateway deleted the rows of somebody whom the epoch no longer has.
#pragma once

#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

// Whether it is a table or a view that has been shared with a group.
bool IsShared(Oid relation);

// Whether this is a session of the gateway's, which writes the shared tables.
bool IsGatewaysOwn();

// If the plan reads a shared table, pins `epoch`, and makes sure that the query's snapshot has that
// table and has seen the epoch's withdrawals. With `may_renew` it replaces one that hasn't, and
// says so. Otherwise it raises. Requires: the query's executor has not started.
bool AlignSharedTables(QueryDesc& query, Snapshot& epoch, bool may_renew);

}  // namespace shellcube::postgres
