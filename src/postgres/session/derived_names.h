// A gateway renames a derived table without waiting for its readers. These keep a statement from
// finding the table by its name at one version, and reading its rows at another.
#pragma once

#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

// For a table that a statement's text names. Raises if the gateway may have renamed it since that
// was parsed. Requires: the active snapshot, if any, is from before then.
char* NameAsParsed(Oid relation);

// Raises if it has another name in that version, unless this transaction may have given it that.
void CheckHasName(Oid relation, const char* name, const Snapshot& epoch);

// The same for the table as a writer has found it, once its turn has come.
void CheckLockedName(Oid relation, const char* name, const pb::TableSchema& locked);

[[noreturn]] void RaiseTableChanged(const char* name);

}  // namespace shellcube::postgres
