// Tells whether one of PostgreSQL's own tables has changed, without reading it: see
// docs/internals/joins.md.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

void InstallTableVersions();

// Backends that get the same text see the same rows and columns in the table, under their active
// snapshots. Null if that can't be told, as while a writer commits. Requires: the table is locked.
const char* VersionOfTable(Oid table);

}  // namespace shellcube::postgres
