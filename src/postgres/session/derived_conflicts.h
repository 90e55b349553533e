// Tells PostgreSQL what a SERIALIZABLE transaction reads and writes of derived tables, each as a
// whole, so that it finds the conflicts among this gateway's. Both do nothing at another level.
#pragma once

#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

// PostgreSQL can't be told of a writer that came before the read, so this raises if the table has
// changed since the version. Requires: `epoch` has one.
void NoteSerializableRead(Oid relation, ::Snapshot snapshot, const Snapshot& epoch);

// Requires: the transaction is about to commit its drafts.
void CheckSerializableWrites();

}  // namespace shellcube::postgres
