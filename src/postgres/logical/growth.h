// Lowering puts each column's expression in its place, so a chain of subqueries that each read a
// column several times would grow exponentially.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres::logical {

// Whether `written` repeats a column, and has become over `most` nodes larger as `lowered`.
inline bool HasMultiplied(Node* written, Node* lowered, std::int64_t most) {
  if (IsA(written, Var)) return false;
  const List* columns = pull_var_clause(written, 0);
  return CountNodes(lowered) > CountNodes(written) + most &&
         list_length(list_union(NIL, columns)) < list_length(columns);
}

}  // namespace shellcube::postgres::logical
