// Guesses how many values the last step's columns have, for choosing a strategy.
#pragma once

#include <absl/functional/function_ref.h>

#include "proto/cuboid.pb.h"
#include "proto/layout.pb.h"

namespace shellcube::query::relation {

// A layout with only `values` and `planned_rows`, as if the last step's rows were a table. It
// guesses low, since each further scan of a strategy for many groups runs all the steps again.
// `layout_of` takes a Scan's table. Requires: `cuboid` passed Validate, and has steps.
pb::Layout EstimateRows(const pb::Cuboid& cuboid,
                        absl::FunctionRef<const pb::Layout&(std::uint32_t table)> layout_of);

}  // namespace shellcube::query::relation
