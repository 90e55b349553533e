// A view may have a column that has since been dropped. It is then a call of
// shellcube.dropped_column, and a statement fails only if its result depends on that.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Such a call, of the column's type but for its modifier.
Node* DroppedColumn(const FormData_pg_attribute& column);

// Null unless it is such a call.
const char* NameOfDropped(Node* node);

// Raises if a rewritten statement reads one. Otherwise it puts NULL in their places, and in those
// of the unread outputs that are computed from them. Left as it is, the planner would take one for
// a constant, and leave it out of the keys of a group or a sort.
void RemoveDroppedColumns(Query& statement);

[[noreturn]] void RaiseColumnIsDropped(const char* name);

}  // namespace shellcube::postgres
