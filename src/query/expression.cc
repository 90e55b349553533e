#include "query/expression.h"

#include <algorithm>
#include <cstring>
#include <vector>

#include "query/operators.h"

namespace shellcube::query {
namespace {

using pb::Expr;
using Flags = std::vector<std::uint8_t>;

bool Any(ActiveRows rows) {
  return !rows.empty() && std::memchr(rows.data(), 1, rows.size()) != nullptr;
}

Column Filled(std::size_t rows, Value value) {
  Column column{.values = std::vector<std::int64_t>(rows), .nulls = Flags(rows, value ? 0 : 1)};
  if (value.value_or(0) != 0) std::ranges::fill(column.values, *value);
  return column;
}

// Takes the rows whose condition is `wanted` out of `rows`, and returns them.
Flags TakeRows(Input condition, bool wanted, Flags& rows) {
  Flags taken(rows.size());
  TakeRowsWhere(condition, wanted, rows, taken);
  return taken;
}

// A constant, a column that was computed, or one that the reader owns.
class Operand {
 public:
  explicit Operand(Value constant)
      : owned_(Filled(Input::kConstantRows, constant)), is_constant_(true) {}
  explicit Operand(Column owned) : owned_(std::move(owned)) {}
  explicit Operand(const Column* borrowed) : borrowed_(borrowed) {}

  Input operator*() const { return {borrowed_ != nullptr ? *borrowed_ : owned_, is_constant_}; }
  Column Release(std::size_t rows) && {
    if (is_constant_) return Filled(rows, owned_[0]);
    if (borrowed_ != nullptr) return *borrowed_;
    return std::move(owned_);
  }

 private:
  const Column* borrowed_ = nullptr;
  Column owned_;
  bool is_constant_ = false;
};

class Evaluator {
 public:
  explicit Evaluator(const LeafReader& read) : read_(&read) {}

  [[nodiscard]] Result<Operand> Run(const Expr& expr, ActiveRows active) const {
    switch (expr.op()) {
      case Expr::COLUMN:
      case Expr::ENTITY_AGGREGATE:
        return Operand(&(*read_)(expr));
      case Expr::CONSTANT:
        return Operand(Value(expr.value()));
      case Expr::NULL_VALUE:
        return Operand(Value());
      case Expr::CASE:
        return Operand(SC_TRY(Case(expr, active)));
      case Expr::AND:
      case Expr::OR:
        return Operand(SC_TRY(Junction(expr, active)));
      case Expr::BUCKET:
        return Operand(SC_TRY(Bucket(expr, active)));
      default:
        break;
    }
    const Operand left = SC_TRY(Run(expr.args(0), active));
    if (expr.args_size() == 1) return Operand(SC_TRY(Apply(expr, *left, *left, active)));
    const Operand right = SC_TRY(Run(expr.args(1), active));
    return Operand(SC_TRY(Apply(expr, *left, *right, active)));
  }

  Status RunInto(const Expr& expr, ActiveRows rows, Column& into) const {
    if (expr.op() != Expr::NULL_VALUE && Any(rows)) CopyRows(*SC_TRY(Run(expr, rows)), rows, into);
    return {};
  }

 private:
  [[nodiscard]] Result<Column> Case(const Expr& expr, ActiveRows active) const {
    Column result = Filled(active.size(), std::nullopt);
    Flags undecided(active.begin(), active.end());
    const int last = expr.args_size() - 1;
    for (int i = 0; i < last && Any(undecided); i += 2) {
      const Operand condition = SC_TRY(Run(expr.args(i), undecided));
      SC_TRY(RunInto(expr.args(i + 1), TakeRows(*condition, true, undecided), result));
    }
    SC_TRY(RunInto(expr.args(last), undecided, result));
    return result;
  }

  [[nodiscard]] Result<Column> Junction(const Expr& expr, ActiveRows active) const {
    const bool settles = expr.op() == Expr::OR;
    Flags undecided(active.begin(), active.end());
    for (const Expr& arg : expr.args()) {
      if (!Any(undecided)) break;
      TakeRows(*SC_TRY(Run(arg, undecided)), settles, undecided);
    }
    Column result = Filled(active.size(), 0);
    for (std::size_t row = 0; row < active.size(); ++row) {
      result.values[row] = undecided[row] ^ static_cast<std::uint8_t>(settles);
    }
    return result;
  }

  [[nodiscard]] Result<Column> Bucket(const Expr& expr, ActiveRows active) const {
    std::vector<std::uint32_t> sums(active.size());
    for (int i = 0; i < expr.args_size(); ++i)
      AddHashes(*SC_TRY(Run(expr.args(i), active)), i, sums);
    Column result = Filled(active.size(), 0);
    for (std::size_t row = 0; row < sums.size(); ++row)
      result.values[row] = sums[row] & (expr.value() - 1);
    return result;
  }

  const LeafReader* read_;
};

bool SameMap(const pb::ValueMap& a, const pb::ValueMap& b) {
  return a.has_null_to() == b.has_null_to() && a.null_to() == b.null_to() &&
         std::ranges::equal(a.to(), b.to()) && std::ranges::equal(a.from(), b.from()) &&
         std::ranges::equal(a.null_at(), b.null_at());
}

}  // namespace

Result<Column> Evaluate(const Expr& expr, std::size_t rows, const LeafReader& read) {
  return SC_TRY(Evaluator(read).Run(expr, Flags(rows, 1))).Release(rows);
}

Result<Column> EvaluateWhere(const Expr& expr, const Column& condition, const LeafReader& read) {
  Flags all(condition.size(), 1);
  Column result = Filled(condition.size(), std::nullopt);
  SC_TRY(Evaluator(read).RunInto(expr, TakeRows(Input(condition, false), true, all), result));
  return result;
}

bool CanFail(const Expr& expr) {
  switch (expr.op()) {
    case Expr::ADD:
    case Expr::SUBTRACT:
    case Expr::MULTIPLY:
    case Expr::DIVIDE:
    case Expr::MODULO:
    case Expr::FLOOR_DIVIDE:
    case Expr::ABS:
    case Expr::CHECK_RANGE:
    case Expr::TO_INTEGER:
    case Expr::LN:
    case Expr::LOG10:
    case Expr::SQRT:
    case Expr::EXP:
    case Expr::POWER:
    case Expr::QUOTIENT:
      return true;
    default:
      return std::ranges::any_of(expr.args(), CanFail);
  }
}

bool SameExpr(const Expr& a, const Expr& b) {
  return a.op() == b.op() && a.value() == b.value() && a.is_double() == b.is_double() &&
         a.set().has_null() == b.set().has_null() &&
         std::ranges::equal(a.set().bounds(), b.set().bounds()) && SameMap(a.map(), b.map()) &&
         std::ranges::equal(a.args(), b.args(), SameExpr);
}

}  // namespace shellcube::query
