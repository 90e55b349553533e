// Finds the pairs of rows that a join's condition holds for.
#pragma once

#include "query/relation/scope.h"

namespace shellcube::query::relation {

// The right rows that each left row may match.
struct Candidates {
  Ranges ranges;
  Indexes rows;    // What the ranges are of. Unset if they are of the right rows themselves.
  Indexes groups;  // If set, it numbers the range that each of those is in, in ascending order.
};

enum class Wanted : std::uint8_t { kAll, kFirst };  // Of each left row's matches.

// In the order of the left rows, and then of their candidates. A null condition always holds. Only
// a few thousand candidates are in memory at a time.
Result<Pairs> Match(const Rows& left, const Rows& right, const Candidates& candidates,
                    const pb::Expr* condition, Wanted wanted, const StepPlan& step,
                    const Scope& scope);

}  // namespace shellcube::query::relation
