// Evaluates expressions over the chosen rows of a block.
#pragma once

#include "base/column.h"
#include "base/error.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/expression/formula.h"
#include "query/scan/selection.h"

namespace shellcube::query::scan {

// Its leaves include the look-ups of a level, which are made once for each member. It is kept as
// Prepared says.
const Formula& FormulaFor(const pb::Expr& expr, const Selection& selection);
// In scratch memory. Requires: `formula` came from FormulaFor.
Result<Vector> EvaluateVector(const Formula& formula, Selection& selection);
Result<Column> EvaluateRows(const pb::Expr& expr, Selection& selection);

Result<Values> ReadValues(const pb::Expr& expr, Selection& selection, Nulls nulls);
// As Selection::ReadNumbers. The values of integers have bounds.
Result<Numbers> ReadNumbers(const pb::Expr& expr, Selection& selection, bool needs_values);

// Whether `expr` has one value for all of an entity's rows, and can't fail.
bool IsOfEntity(const pb::Expr& expr);

// Its value for each entity. Requires: IsOfEntity(expr).
Column EvaluateEntities(const pb::Expr& expr, const Entities& entities);
// The same for a condition, as a bit for each, and fragment::kWriteAhead spare words.
WorkVector<Word> PassingEntities(const pb::Expr& condition, const Entities& entities);
// The same for any condition, or nothing unless it can be judged for each entity without failing.
std::optional<WorkVector<Word>> PassingIfSafe(const pb::Expr& condition, const Entities& entities);

}  // namespace shellcube::query::scan
