// Makes a `revoke` or `drop` hold for every statement and fetch that starts after it returns.
//
// PostgreSQL checks grants against this gateway's catalogs, which may lag the cluster's users, and
// does so only as a statement starts, from caches that an open transaction need never refresh.
// Each check here is of one state of the rights, and never of parts of two. See journal/rights.md.
#pragma once

#include "postgres/session/policies.h"
#include "postgres/session/portal_reads.h"
#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

// Returns once this backend knows of every drop and change of users that had returned by `since`,
// or raises. The administrator doesn't wait for the users, having no right that could be withdrawn.
void CatchUpWithRights(Snapshot::Clock::time_point since);

// The same for anyone but the gateway, before a text is parsed for good. Renaming a column counts
// as a change of users.
void CatchUpWithNames();

// Returns once this gateway shows the users as of that serial, or raises.
void AwaitSerial(std::uint64_t serial);
// Sleeps briefly, and takes up what the gateway has changed meanwhile.
void PauseForGateway();

// See gateway/postgres/set_aside.h.
bool IsSetAside(Oid relation);
[[noreturn]] void RaiseDropped();

// Raises unless every relation in the plan still exists, and `user` may still read what the plan
// reads of it. Gives the policies that go with those rights, and raises if a statement that runs
// this one has read facts under others. Requires: CatchUpWithRights has been called.
const PoliciesPtr& CheckRights(const PlannedStmt& plan, Oid user);

// Catches up, and checks the plan's views and ordinary or shared tables for the current user.
void ConfirmAllButFacts(const PlannedStmt& plan, Snapshot::Clock::time_point since);
// The same for an ordinary table that is read without a plan, and whose grants PostgreSQL is about
// to check.
void ConfirmTable(Oid relation);
// Catches up, and raises if the portal's next rows may come from what can no longer be read.
void ConfirmPortal(Portal portal);

// Raises if `start` learns of a change in who the policies of the plan's ordinary tables apply to.
void UnderRowSecurityOf(const PlannedStmt& plan, absl::FunctionRef<void()> start);

// No older than any grant that this backend has seen.
const Policies& PresentPolicies();

// For a cursor that holds rows from before a change of policies.
[[noreturn]] void RaisePoliciesChanged();

// The foreign table by which a table that still exists is shown, or InvalidOid.
Oid RelationOf(const FactTable& table);

}  // namespace shellcube::postgres
