// Has a statement read analysts' tables as they all stood at one version of the cluster.
//
// Derived tables are read at a pinned version, and ordinary ones under PostgreSQL's snapshot. A
// statement that is starting takes newer ones of each until they agree. One that can't, as in a
// STABLE function or late in a REPEATABLE READ transaction, fails with 40001 if no version had all
// that its snapshot has been used to read. See journal/bugs/half-a-transaction.md.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// If the plan uses analysts' objects, pins the statement's version, and says whether it has given
// the query a new snapshot. It may also move the statement to a later version of the same epoch.
// Requires: it is the innermost statement, and its executor has not started.
bool AlignSavedObjects(QueryDesc& query, bool may_renew);

// The same for a table that is read without a plan, under the active snapshot.
void CheckSavedTable(Oid relation);
// And for one that is about to be called.
void CheckSavedProcedure(Oid procedure);

}  // namespace shellcube::postgres
