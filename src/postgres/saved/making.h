// The functions by which the gateway makes its copies of saved objects: see gateway/saved.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// (token) Keeps this gateway's own commits of the schema out until the transaction ends.
Datum HoldSchema(FunctionCallInfo fcinfo);

// (token) The OIDs of what the schema has no record of, and should be saved.
Datum ListUnsaved(FunctionCallInfo fcinfo);

// (token, suffix, taken, only) Of what the schema has no record of, it gives the suffix to any
// whose key is taken, and says whether there was one. With no suffix, it has the transaction's
// commit save all, or only the one with that OID.
Datum TakeOver(FunctionCallInfo fcinfo);

// (a SavedClearing) Gives a SavedCleared. These two are those of replacing.h.
Datum ClearSaved(FunctionCallInfo fcinfo);
Datum DropSavedFormers(FunctionCallInfo fcinfo);

// (role, sql, is_local) Gives the unit that it made first, if any. Only text that this gateway has
// written itself is run as a superuser.
Datum RunAs(FunctionCallInfo fcinfo);

// (relation) Keeps out writers, but not readers.
Datum LockSavedRows(FunctionCallInfo fcinfo);
// (relation)
Datum ClearSavedRows(FunctionCallInfo fcinfo);
// (relation, a SharedRows, is_removal)
Datum ChangeSavedRows(FunctionCallInfo fcinfo);
// (from, to)
Datum CopyLocalRows(FunctionCallInfo fcinfo);
// (catalog, object)
Datum ClearSavedSettings(FunctionCallInfo fcinfo);
// (key, catalog, object, a SavedProgress, as_of, problem, lacks) The last two may be empty.
Datum NoteCopy(FunctionCallInfo fcinfo);

}  // namespace shellcube::postgres
