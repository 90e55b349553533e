// Where very many groups tie in an order's aggregates, the keys that come next settle which are
// first. So only the rows whose keys come first need be grouped.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>

#include "query/plan/solver.h"

namespace shellcube::query {

struct Ties {
  int first_key = 0;             // Its place in the order.
  std::optional<pb::Expr> sign;  // A group that ties has a row where this holds.
  std::int64_t wanted = 0;       // Groups that tie.
  double rows_for_each = 1;      // A guess at how many rows, of those with the sign, hold one.
};

struct Tied {
  Answer answer;
  std::int64_t found = 0;  // Its groups that tie.
};
// It is given the request with a narrower filter, and about how many rows with the sign pass that.
using SolveNarrowed = absl::FunctionRef<Result<Tied>(const Lowered& narrowed, double rows)>;

// Takes more and more of the first rows, until `solve` finds enough groups that tie, and gives that
// answer. Gives nothing once they would be most of the rows.
Result<std::optional<Answer>> SettleTies(const Lowered& lowered, const Solver& solver,
                                         const Ties& ties, SolveNarrowed solve);

// Whether that term of the order is a key of the request's set.
bool IsOrderedByKey(const pb::Cuboid& request, int term);

}  // namespace shellcube::query
