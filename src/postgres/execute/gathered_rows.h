// Gathers a loaded table for a join without making a tuple of each row.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// `argument` is ARRAY(SELECT ROW(...)), and has yet to run. This gives a record for each different
// value of the other fields, whose field `key` is an array of the keys that have it, less NULLs.
// Nothing, unless the fields are only constants and the columns of one scan.
SqlValue GatherByKey(Node* argument, const ExprContext& context, AttrNumber key);

}  // namespace shellcube::postgres
