// Makes a `revoke` or `drop` hold for every statement and fetch that starts after it returns.
//
// PostgreSQL checks grants against this gateway's catalogs, which may lag the cluster's users, and
// does so only as a statement starts, from caches that an open transaction need never refresh.
// See journal/rights.md.
#pragma once

#include "postgres/session/policies.h"
#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

// Returns once this backend knows of every drop and change of users that had returned by `since`,
// or raises. The administrator doesn't wait for the users, having no right that could be withdrawn.
void CatchUpWithRights(Snapshot::Clock::time_point since);

// Returns once this gateway shows the users as of that serial, or raises.
void AwaitSerial(std::uint64_t serial);

// Raises unless every fact table in the plan still exists, and `user` may still read what the plan
// reads of it. Gives the policies that go with those rights. Requires: CatchUpWithRights has been
// called.
const PoliciesPtr& CheckRights(const PlannedStmt& plan, Oid user);

// For a cursor that holds rows from before a change of policies.
[[noreturn]] void RaisePoliciesChanged();

// The foreign table by which a table that still exists is shown, or InvalidOid.
Oid RelationOf(const FactTable& table);

// Checks each FETCH from a cursor that has outlived its transaction, and so has no executor.
void InstallFetchHook();

}  // namespace shellcube::postgres
