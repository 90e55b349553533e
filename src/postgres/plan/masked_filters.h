// Keeps the aggregates of one row from differing by a few people: see docs/guide/small-counts.md.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

struct FilterRule {
  Var* entity = nullptr;
  // The same Var for all a view's copies of one column, or null for the entity's.
  absl::FunctionRef<Node*(Var&)> column_of;
  ParamListInfo parameters = nullptr;
  std::uint32_t least = 0;
  // Whether it may be known that nobody passes these filters. Then they test only levels.
  absl::FunctionRef<bool(List* filters)> may_show_none;
  Oid is_apart = InvalidOid;
};

// The distinct count of the participants whose facts meet the conditions.
Node* Participants(Var* entity, List* conditions);

// For each of a query's aggregates, a list of conditions on its group. If each is shown only where
// those hold, no sum or difference of their sets of facts has only a few people's.
List* ConditionsOfShowing(const List* calls, const FilterRule& rule);

// For the SQL function of that name.
Datum IsApart(FunctionCallInfo fcinfo);

}  // namespace shellcube::postgres
