#include "query/expression/expression.h"

#include <algorithm>
#include <vector>

#include "query/decimal/program.h"
#include "query/expression/formula.h"
#include "query/expression/vector_kernels.h"
#include "query/scan/scratch.h"

namespace shellcube::query {
namespace {

using pb::Expr;

// A null `condition` always holds.
Result<Column> EvaluateColumns(const Expr& expr, std::size_t rows, const Column* condition,
                               const LeafReader& read) {
  constexpr std::size_t kStepRows = 4096;
  const Formula formula(expr, rows);
  std::vector<const Column*> columns;
  for (const Expr* leaf : formula.leaves()) columns.push_back(&read(*leaf));
  if (condition == nullptr && !columns.empty() && expr.args().empty()) return *columns[0];
  Column result;
  result.values.reserve(rows);
  result.nulls.reserve(rows);
  std::vector<Vector> leaves(columns.size());
  for (std::size_t first = 0; first < rows; first += kStepRows) {
    const scan::ScratchFrame frame;
    const std::size_t some = std::min(kStepRows, rows - first);
    std::ranges::transform(columns, leaves.begin(),
                           [&](const Column* column) { return ToVector(*column, first, some); });
    const Word* wanted =
        condition == nullptr ? nullptr : WhereTrue(ToVector(*condition, first, some), some);
    Append(result, SC_TRY(formula.Run(leaves, some, wanted)), some);
  }
  return result;
}

bool SameMap(const pb::ValueMap& a, const pb::ValueMap& b) {
  return a.has_null_to() == b.has_null_to() && a.null_to() == b.null_to() &&
         std::ranges::equal(a.to(), b.to()) && std::ranges::equal(a.from(), b.from()) &&
         std::ranges::equal(a.null_at(), b.null_at());
}

bool SamePiece(const pb::TextPiece& a, const pb::TextPiece& b) {
  return a.before() == b.before() && a.least_is_blank() == b.least_is_blank() &&
         std::ranges::equal(a.words(), b.words());
}

}  // namespace

Result<Column> Evaluate(const Expr& expr, std::size_t rows, const LeafReader& read) {
  return EvaluateColumns(expr, rows, nullptr, read);
}

Result<Column> EvaluateWhere(const Expr& expr, const Column& condition, const LeafReader& read) {
  return EvaluateColumns(expr, condition.size(), &condition, read);
}

bool CanFail(const Expr& expr) {
  switch (expr.op()) {
    case Expr::DIVIDE:
    case Expr::MODULO:
    case Expr::FLOOR_DIVIDE:
      return expr.is_double() || expr.args(1).op() != Expr::CONSTANT || expr.args(1).value() <= 0 ||
             CanFail(expr.args(0));
    case Expr::ADD:
    case Expr::SUBTRACT:
    case Expr::MULTIPLY:
    case Expr::ABS:
    case Expr::CHECK_RANGE:
    case Expr::TO_INTEGER:
    case Expr::LN:
    case Expr::LOG10:
    case Expr::SQRT:
    case Expr::EXP:
    case Expr::POWER:
    case Expr::MATH:
    case Expr::SHIFT_LEFT:
    case Expr::SHIFT_RIGHT:
    case Expr::DECIMAL:
    case Expr::YEAR:
    case Expr::MONTH:
    case Expr::DAY:
    case Expr::ADD_MONTHS:
    case Expr::FIRST_DAY:
    case Expr::SHIFT_ZONE:
      return true;
    default:
      return std::ranges::any_of(expr.args(), CanFail);
  }
}

bool SameExpr(const Expr& a, const Expr& b) {
  if (a.op() == Expr::DECIMAL) return a.value() == b.value() && decimal::AreOfOneNumber(a, b);
  return a.op() == b.op() && a.value() == b.value() && a.is_double() == b.is_double() &&
         a.set().has_null() == b.set().has_null() &&
         std::ranges::equal(a.set().bounds(), b.set().bounds()) && SameMap(a.map(), b.map()) &&
         std::ranges::equal(a.pieces(), b.pieces(), SamePiece) &&
         std::ranges::equal(a.args(), b.args(), SameExpr);
}

}  // namespace shellcube::query
