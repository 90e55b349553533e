// Keeps the totals of grouping sets from revealing a masked cell: see docs/guide/small-counts.md.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// For a query whose keys are themselves secret, unless enough participants have them.
struct ShownGroups {
  Query* by_levels = nullptr;  // A copy with only the conditions on levels. Its keys aren't secret.
  Node* condition =
      nullptr;             // As a HAVING, but nothing else of the query sees a group that fails it.
  Node* notice = nullptr;  // A bigint that is 0, and is computed before any group is.
};

// Makes each call of `is_enough` false also in the groups that may overlap one for which it is
// false. So the facts of a masked cell add to no value that is shown for that aggregate. With
// `shown`, no total is unless all the groups of `by_levels` are, so that an empty group can't be
// told from a small one. A query with several grouping sets becomes one that reads them from a
// subquery. Requires: its grouping reads no outer query's columns, and no subquery reads its own.
void MaskTotals(Query& query, Oid is_enough, const std::optional<ShownGroups>& shown);

}  // namespace shellcube::postgres
