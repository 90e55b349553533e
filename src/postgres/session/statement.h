// What the running statement reads, and as whom. session/epochs.h says which share a snapshot.
#pragma once

#include "postgres/session/policies.h"
#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

void InstallStatementHooks();

// Pins it on first use, and before the statement reads anything checks its rights once more and
// records it in the audit log.
const Snapshot& StatementSnapshot();
// The same, giving the policies that went with those rights.
const Policies& StatementPolicies();

// For a function that gives aggregates. True only the first time in a statement, and only if that
// reads no facts itself.
bool ClaimOnlyAggregates();

// For a scan that is starting: a cursor reads the epoch of its DECLARE, not of its first FETCH.
void PinWhenStarted();

// Raises if the running statement has lost a right since it began. An extract may run for hours.
void ConfirmRunningRights();

// For work that a scan does in an executor of its own. The user is the one who started the
// statement, since a cursor may be fetched from as another. The environment may be null.
Oid StatementUser();
QueryEnvironment* StatementEnvironment();

// Whether the rows of the running statement, or of one that has called it, go to a file, a table or
// a cursor, so that nobody must hold them all.
bool IsExtract();

}  // namespace shellcube::postgres
