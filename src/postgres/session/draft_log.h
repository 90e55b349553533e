// What this transaction has done to derived tables. A rollback to a savepoint takes entries off,
// and the coordinator follows: see gateway/derived/drafts.h.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

struct Draft {
  Oid relation = InvalidOid;
  std::uint32_t table = 0;
  std::uint64_t step = 0;  // 0 if only PostgreSQL's catalogs have changed.
  bool creates = false;
  bool defines = false;  // It may have changed the table's definition, or dropped it.
  bool moves = false;    // It takes the rows from under their name: a drop, a rename or a copy.
  // Unless 0, the stamps that the table had then, which it must still have at the commit.
  std::uint64_t old_rows = 0;
  std::uint64_t old_definition = 0;
  SubTransactionId within = GetCurrentSubTransactionId();
};

void InstallDraftLog();

std::span<const Draft> Drafts();
void NoteDraft(const Draft& draft);
// Whether one of that table's has the flag.
bool HasDraft(Oid relation, bool Draft::* flag);

// The step whose tables a new statement sees, or 0.
std::uint64_t LastStep();
std::uint64_t NewStepNumber();

// Fills in the last step. The reply may be a failure, and is nothing if the connection is lost.
// Requires: `request` is in an arena.
const pb::BackendReply* TryToDerive(pb::BackendRequest& request);
// The same, but it raises.
const pb::DeriveReply& Derive(pb::BackendRequest& request);

}  // namespace shellcube::postgres
