// Commits what a transaction has done to derived tables, just before PostgreSQL commits.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// If the transaction saves other objects too, their commit is the one for both.
void InstallDerivedCommitAround(void (*install_saving)());

// Notes each derived table whose row in pg_class this transaction has written.
void NoteAlteredTables(bool moves);
// See Draft::moves. Requires: it is a derived table.
void NoteAltered(Oid relation, bool moves = false);

}  // namespace shellcube::postgres
