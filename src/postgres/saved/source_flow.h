// Follows facts into analysts' tables: each table that a statement writes gets the sources of all
// that the statement has read until then. Its functions count as part of it, and so does the rest
// of a block or a procedure, since a variable can carry anything.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Requires: InstallCapture has been called, since labels must be written before they are saved.
void InstallSourceFlow();

// For a derived table that this transaction has just read, and is making an ordinary one.
void KeepSources(Oid derived);

}  // namespace shellcube::postgres
