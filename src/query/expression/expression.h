// Evaluates any Expr over a vector of rows.
#pragma once

#include <cstdint>
#include <functional>

#include "base/column.h"
#include "base/error.h"
#include "proto/cuboid.pb.h"

namespace shellcube::query {

// Protobuf refuses messages nested 100 deep, and lowering adds a few levels.
inline constexpr int kMaxExprDepth = 88;

// Gives the rows' values for a COLUMN or ENTITY_AGGREGATE. They must outlive the evaluation.
using LeafReader = std::function<const Column&(const pb::Expr& leaf)>;

// Checks arities, indexes, order and depth, so that no request can crash what evaluates it.
Status Validate(const pb::Cuboid& cuboid, int max_depth = kMaxExprDepth);

// Overflow and division follow PostgreSQL's rules. Only a row that reaches an operator, past any
// CASE, AND and OR above it, can make it fail.
// Requires: `expr` is part of a cuboid that passed Validate.
Result<Column> Evaluate(const pb::Expr& expr, std::size_t rows, const LeafReader& read);

// The same, for only the rows where `condition` holds. The others are NULL.
Result<Column> EvaluateWhere(const pb::Expr& expr, const Column& condition, const LeafReader& read);

// Whether some row could make Evaluate fail.
bool CanFail(const pb::Expr& expr);

bool SameExpr(const pb::Expr& a, const pb::Expr& b);

bool Contains(const pb::ValueSet& set, Value value);
Value LookUp(const pb::ValueMap& map, Value value);

// value / 10^scale, correctly rounded.
double ScaledToDouble(std::int64_t value, int scale);

}  // namespace shellcube::query
