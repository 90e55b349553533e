// Stops a function from filling rows of an outdated type.
//
// A body that is text finds today's table or view by its name, and PostgreSQL puts its columns into
// a row by place. So the function fails if a row type of its was made from other columns. On an
// ordinary table, the drop of a column would have taken such a type with it.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Raises if the type holds rows of a table or view whose name is now another's with its columns in
// other places, or rows of a view that has a column of one which is gone. The fact tables behind
// the type stay locked, so they lose no column before the transaction ends.
void CheckRowsAreCurrent(Oid function, Oid type);

// The same for all that a function takes and gives, unless its body is stored parsed.
void CheckSignatureIsCurrent(Oid function);

}  // namespace shellcube::postgres
