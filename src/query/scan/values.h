// Evaluates expressions over the chosen rows of a block.
#pragma once

#include "base/column.h"
#include "base/error.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/expression/formula.h"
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

Result<Values> ReadValues(const pb::Expr& expr, Selection& selection, Nulls nulls);

// How many of the last bits of the level's codes make no difference to `of_label`. A quarter, say,
// is settled by the bits of the month, so the planes of the day needn't be read.
std::uint32_t SpareBits(const fragment::LevelView& level, absl::FunctionRef<Value(Value)> of_label);

// Whether `expr` has one value for all of an entity's rows, and can't fail.
bool IsOfEntity(const pb::Expr& expr);

// Its value for each entity. Requires: IsOfEntity(expr).
Column EvaluateEntities(const pb::Expr& expr, const Entities& entities);
// The same for a condition, as a bit for each, and fragment::kWriteAhead spare words.
WorkVector<Word> PassingEntities(const pb::Expr& condition, const Entities& entities);

}  // namespace shellcube::query::scan
