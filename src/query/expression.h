// Evaluates any Expr over a vector of rows.
#pragma once

#include <functional>

#include "base/column.h"
#include "base/error.h"
#include "proto/cuboid.pb.h"

namespace shellcube::query {

// Gives the rows' values for a COLUMN or ENTITY_AGGREGATE. They must outlive the evaluation.
using LeafReader = std::function<const Column&(const pb::Expr& leaf)>;

// Checks arities, indexes, order and depth, so that no request can crash what evaluates it.
Status Validate(const pb::Cuboid& cuboid);

// Requires: `expr` is part of a cuboid that passed Validate.
Result<Column> Evaluate(const pb::Expr& expr, std::size_t rows, const LeafReader& read);

}  // namespace shellcube::query
