// Decides which statements share a snapshot. PostgreSQL runs functions outside executors too: in
// utility statements, in deferred triggers and in PL/pgSQL's simple expressions. Whichever of those
// is outermost has one snapshot, for all that runs within it. A DO block or a procedure has none.
#pragma once

#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

void InstallEpochHooks();

// That of whatever is running, or else the transaction's if it keeps one, or else a new one.
std::shared_ptr<Snapshot> SnapshotForNewStatement();

// All that `body` runs has this snapshot. Requires: it isn't owned by the stack.
void InEpochOf(const std::shared_ptr<Snapshot>& snapshot, absl::FunctionRef<void()> body);
// The same, with the snapshot for a statement that is about to start.
void InEpochOfNew(const QueryDesc& query, absl::FunctionRef<void()> body);

// Whether a statement that is starting has the snapshot of one that is running, as those of a
// STABLE function do. A volatile function's have their own.
bool IsAnothersSnapshot(::Snapshot snapshot);

// The innermost statement, which is starting, and all that it runs have this snapshot instead.
void MoveStatementTo(const std::shared_ptr<Snapshot>& snapshot);

// Says whether a REPEATABLE READ transaction has used PostgreSQL's snapshot for nothing until now.
bool ClaimTransactionSnapshot();
// Gives a query that has not started a new snapshot of PostgreSQL's, and its transaction too if
// that keeps one. Requires: if so, the last function has just said yes.
void RenewSnapshot(QueryDesc& query);

// Raises if the transaction has imported another's snapshot, which says nothing of its epoch.
void CheckOwnsItsSnapshot();

// Whether it is for one of PL/pgSQL's expressions, which would otherwise have had no executor.
bool IsExpression(const PlannedStmt& plan);

}  // namespace shellcube::postgres
