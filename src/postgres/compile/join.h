// Joins the facts to a small table by looking its rows up, so that no fact leaves its node.
//
// A look-up gives one row. If a fact matches several that fall in the same groups, it gets a
// weight. If they fall in different groups, those go to different passes, whose answers are then
// disjoint. The planner allows either only where it is exact.
#pragma once

#include "postgres/compile/compiler.h"

namespace shellcube::postgres {

// At least one, and for a look-up just one. For any other table, takes the conditions on it alone
// out of `request.filter`.
Vector<JoinPass> PlanJoin(Compiler& compiler, const JoinedTable& table, Request& request);

}  // namespace shellcube::postgres
