// Evaluates expressions over the chosen rows of a block.
#pragma once

#include <span>

#include "base/column.h"
#include "base/error.h"
#include "proto/cuboid.pb.h"
#include "query/formula.h"
#include "query/scan/selection.h"

namespace shellcube::query::scan {

// Its leaves include the look-ups of a level, which are made once for each member.
Formula FormulaFor(const pb::Expr& expr, const Selection& selection);
// In scratch memory. Requires: `formula` came from FormulaFor.
Result<Vector> EvaluateVector(const Formula& formula, Selection& selection);
Result<Column> EvaluateRows(const pb::Expr& expr, Selection& selection);

// Reads the integers that a measure stores, without turning any into doubles.
inline fragment::MeasureView AsStored(fragment::MeasureView measure) {
  measure.divisor = 0;
  return measure;
}

// Drops the rows where any of `columns` is NULL, and gives the values of column `which`.
Values WithoutNulls(std::span<const Column> columns, std::size_t which);

Result<Values> ReadValues(const pb::Expr& expr, Selection& selection, Nulls nulls);

// Whether `expr` has one value for all of an entity's rows, and can't fail.
bool IsOfEntity(const pb::Expr& expr);

// Its value for each entity. Requires: IsOfEntity(expr).
Column EvaluateEntities(const pb::Expr& expr, const Entities& entities);

}  // namespace shellcube::query::scan
