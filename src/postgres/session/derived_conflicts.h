// Orders this gateway's readers of a derived table with its writers, which commit in the cluster
// before they do in PostgreSQL.
#pragma once

#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

// Runs it while no transaction that writes any of them is between its two commits.
void WithoutCommitsOf(Vector<Oid> tables, absl::FunctionRef<void()> body);

// Tells PostgreSQL that a SERIALIZABLE transaction reads the whole table. It can't be told of an
// earlier writer, so this raises if the table has changed since the version.
// Requires: `epoch` has one.
void NoteSerializableRead(Oid relation, ::Snapshot snapshot, const Snapshot& epoch);

// The other side of both. Requires: the transaction is about to commit its drafts.
void BeginCommitOfDrafts();

}  // namespace shellcube::postgres
