// Has the cluster commit what a transaction has done in analysts' schemas, just before PostgreSQL
// does: see docs/internals/saved-objects.md.
#pragma once

#include "postgres/saved/units.h"

namespace shellcube::postgres {

void InstallCapture();

// Makes this transaction's commit look through the catalogs for what it has changed. Any utility
// statement that may have changed a definition does so by itself.
void NoteDefinitionsChanged();

// Has this transaction's commit save a unit that it hasn't changed, even in the gateway's session.
void SaveAtCommit(Address unit);

}  // namespace shellcube::postgres
