// Gives a fact table's column a wider type, and the views on it too.
//
// PostgreSQL's own ALTER refuses while a view reads the column, and waits for every transaction
// that has read the table. This waits only for those that have read such a view or, if the type's
// size changes, a whole row as one value.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Raises if some table has a column of the relation's row type. Its fields can't change their
// sizes.
void CheckRowsAreNotStored(Oid relation);

// A view that would make no sense with the new type stays as it is, with a warning, and fails when
// it reads the column from the table. It raises as the above does, if the size changes.
void Widen(Oid table, AttrNumber column, const char* type);

void InstallWideningHooks();

}  // namespace shellcube::postgres
