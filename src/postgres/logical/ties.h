// The parts of TieEntities, for a pass that applies it to only some of a plan.
#pragma once

#include "postgres/logical/plan.h"

namespace shellcube::postgres::logical {

// Whether each row can tell its own value, given a few totals of all the entities.
bool FollowsFromTotals(const Windowed& windowed);
// Whether that function of that Window is to be computed so.
using MaySpan = absl::FunctionRef<bool(Rel&, const Windowed&)>;

// Sets the entity of the Gathered rows that have one.
void GiveEntitiesToLists(Plan& plan);

// For `rel`, and the subqueries among `columns`.
void TieEntities(Plan& plan, Rel& rel, std::span<Column* const> columns, MaySpan may_span);
// Whether that would succeed. Requires: nothing has been tied yet.
bool CanTieEntities(const Plan& plan, Rel& rel, std::span<Column* const> columns, MaySpan may_span);

}  // namespace shellcube::postgres::logical
