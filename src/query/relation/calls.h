// Computes aggregates over ranges of rows: the groups of a Group, or the frames of a Window.
#pragma once

#include <vector>

#include "base/error.h"
#include "proto/relation.pb.h"
#include "query/relation/scope.h"

namespace shellcube::query::relation {

// The rows that a call takes, in order.
struct Arguments {
  // Evaluates them for the rows that pass its filter, and drops the NULLs that it skips. `order` is
  // as in Sorted.
  static Result<Arguments> Of(const pb::Call& call, const Rows& rows, const Indexes& order,
                              const Scope& scope);

  // Keeps just these of them, in this order.
  void Keep(const Indexes& some);
  // Turns ranges of all the `rows` into ranges of these. Requires: `places` ascend.
  [[nodiscard]] Ranges Within(const Ranges& ranges, std::size_t rows) const;

  std::vector<Field> fields;
  Indexes places;  // Among all the rows, in their order. Unset if these are all of them.
};

// A value for each range. They may overlap, and it is quickest if they never move back.
// Requires: the function is below ROW_NUMBER, and isn't NTH. For MODE and the percentiles, each
// range is sorted by the first argument.
Result<Field> Aggregate(const pb::Call& call, std::span<const Field> args, const Ranges& ranges);

}  // namespace shellcube::query::relation
