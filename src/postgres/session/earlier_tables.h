// Keeps what was made on a fact table right after a column of it is widened or dropped.
//
// The gateway then moves the foreign table aside, and makes a new one: see
// gateway/postgres/foreign_tables.h. Views and functions stay on the earlier one, which is planned
// as a view of the present one. So they keep their types, and are under today's grants and
// policies.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// The name of its table, or null unless it is an earlier foreign table.
char* SuccessorName(Oid relation);

// It is locked. InvalidOid if the table has been dropped.
Oid SuccessorOf(Oid earlier);

// Turns each earlier table in a rewritten query into a subquery of the present one. A widened
// column is cast back, and for a dropped one see dropped_columns.h.
void ReadPresentTables(Node* node);

// The number of the foreign table's column with that schema::KeyOf, or InvalidAttrNumber.
AttrNumber ColumnWithKey(Oid relation, std::string_view key);

// Its number is InvalidAttrNumber if there is none.
FormData_pg_attribute AttributeOf(Oid relation, AttrNumber column);

}  // namespace shellcube::postgres
