// Turns a derived table into an ordinary one, for whatever the nodes can't do with it.
#pragma once

#include "postgres/derived/row_writer.h"

namespace shellcube::postgres {

// It keeps its OID, and so its grants, comments and dependents. A rollback undoes it. The rows are
// those that the current user reads of it, and any `more`, which it frees. `reason` is for a
// notice. Requires: the user may change the table.
void MakeOrdinary(Oid relation, const char* reason, Tuplestorestate* more = nullptr);

}  // namespace shellcube::postgres
