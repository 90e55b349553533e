// Gives each statement one snapshot. Statements that it runs in turn, such as a function's, share
// it, and so do all those of a REPEATABLE READ or SERIALIZABLE transaction.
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

// For a scan that is starting: a cursor reads the epoch of its DECLARE, not of its first FETCH.
void PinWhenStarted();

// Raises if the running statement has lost a right since it began. An extract may run for hours.
void ConfirmRunningRights();

// Whether the running statement's rows go to a file, a table or a cursor, so that nobody must hold
// them all.
bool IsExtract();

}  // namespace shellcube::postgres
