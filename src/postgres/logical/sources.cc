#include "postgres/logical/sources.h"

#include "postgres/logical/entities.h"

namespace shellcube::postgres::logical {
namespace {

// Null unless the column stands for another expression.
Node* ValueBehind(Column& column) {
  if (const auto* outer = column.As<Outer>()) return outer->value;
  if (const auto* nullable = column.As<Nullable>()) return nullable->value;
  const auto* passed = column.As<Passed>();
  return passed != nullptr ? passed->value : nullptr;
}

bool MayPassColumnOn(Node* expression) {
  const auto* cast = As<FuncExpr>(expression);
  return IsA(expression, Var) || IsA(expression, CoalesceExpr) ||
         (cast != nullptr && cast->funcid == F_INT8_INT4);
}

// The same expression, without the names that a subquery gives to its input's columns.
Node* Below(const Plan& plan, const Rel& derived, Node* expression) {
  Column* column = plan.ColumnOf(expression);
  if (column == nullptr)
    return MapChildren(expression, [&](Node* child) { return Below(plan, derived, child); });
  Node* value = column->owner == &derived ? ValueBehind(*column) : nullptr;
  return plan.ColumnOf(value) != nullptr ? value : expression;
}

void PassDown(const Plan& plan, Rel& rel, List* conditions, Vector<List*>& above) {
  check_stack_depth();
  above[static_cast<std::size_t>(rel.id)] = conditions;
  if (const auto* join = rel.As<Join>()) {
    conditions = list_concat_copy(join->conditions, conditions);
    for (const Join::Member& member : join->members)
      PassDown(plan, *member.rows, member.is_optional ? member.on : conditions, above);
    return;
  }
  if (rel.As<Local>() == nullptr)
    conditions = rel.As<Derived>() != nullptr ? AsList(Below(plan, rel, AsNode(conditions))) : NIL;
  for (Rel* input : InputsOf(rel)) PassDown(plan, *input, conditions, above);
}

}  // namespace

Column* OriginOf(const Plan& plan, Node* expression) {
  Column* column = expression != nullptr ? plan.ColumnOf(expression) : nullptr;
  if (column == nullptr || column->As<Stored>() != nullptr) return column;
  const bool has_two = column->owner != nullptr && column->owner->As<SetOperation>() != nullptr;
  return has_two ? nullptr : OriginOf(plan, ValueBehind(*column));
}

void ForEachSource(const Plan& plan, Node* expression, absl::FunctionRef<void(Column&)> visit) {
  Bitmapset* seen = nullptr;
  const auto follow = [&](this auto self, Node* node) -> void {
    Column* column = plan.ColumnOf(node);
    if (column == nullptr) return ForEachChild(node, self);
    if (bms_is_member(column->reference->varno, seen)) return;
    seen = bms_add_member(seen, column->reference->varno);
    if (column->As<Stored>() != nullptr) return visit(*column);
    self(ValueBehind(*column));
    const auto* operation = column->owner != nullptr ? column->owner->As<SetOperation>() : nullptr;
    if (operation != nullptr) self(Nth(operation->values[1], column->position - 1));
  };
  follow(expression);
}

List* AllConditions(const Plan& plan) {
  List* conditions = NIL;
  for (Rel* rel : plan.rels()) {
    if (const auto* full = rel->As<FullJoin>()) conditions = list_concat(conditions, full->on);
    const auto* join = rel->As<Join>();
    if (join == nullptr) continue;
    conditions = list_concat(conditions, join->conditions);
    for (const Join::Member& member : join->members)
      conditions = list_concat(conditions, member.on);
  }
  return conditions;
}

Vector<List*> ConditionsAbove(const Plan& plan) {
  Vector<List*> above(plan.rels().size());
  PassDown(plan, *plan.root, NIL, above);
  for (Column* column : plan.columns()) {
    if (const auto* subquery = column->As<Subquery>()) PassDown(plan, *subquery->rows, NIL, above);
  }
  return above;
}

List* OwnConditions(const Plan& plan, const Rel& rel, const List* conditions) {
  const auto is_own = [&](Node* column) { return plan.ColumnOf(column)->owner == &rel; };
  List* own = NIL;
  for (Node* condition : Each(conditions)) {
    const List* read = pull_var_clause(condition, 0);
    if (read != NIL && std::ranges::all_of(Each(read), is_own)) own = lappend(own, condition);
  }
  return own;
}

EquatedColumns::EquatedColumns(const Plan& plan) : classes_(plan.columns().size() + 1) {
  std::ranges::iota(classes_, 0);
  for (Node* condition : Each(AllConditions(plan))) {
    const auto* test = As<BooleanTest>(condition);
    const auto equality = AsEquality(test != nullptr ? AsNode(test->arg) : condition);
    if (!equality || !std::ranges::all_of(Each(equality->test->args), MayPassColumnOn)) continue;
    const Column* first = nullptr;
    ForEachSource(plan, AsNode(equality->test->args), [&](const Column& column) {
      if (first == nullptr) first = &column;
      std::ranges::replace(classes_, ClassOf(column), ClassOf(*first));
    });
  }
}

bool FollowsEntity(Plan& plan, Node* expression) {
  if (!MayPassColumnOn(expression)) return false;
  const EquatedColumns equated(plan);
  Bitmapset* classes = nullptr;
  ForEachSource(plan, expression, [&](const Column& column) {
    classes = bms_add_member(classes, equated.ClassOf(column));
  });
  return std::ranges::any_of(plan.columns(), [&](const Column* column) {
    return bms_is_member(equated.ClassOf(*column), classes) &&
           AsEntity(plan, AsNode(column->reference));
  });
}

Vector<SharedKey> SharedKeys(const Plan& plan, const Rel& table, const List* conditions) {
  Vector<SharedKey> keys;
  for (Node* condition : Each(conditions)) {
    const OpExpr* written = BinaryOperation(condition);
    if (written == nullptr || BuiltinOperatorName(written->opno) != "=") continue;
    for (const OpExpr* test : {written, Commuted(*written)}) {
      if (test == nullptr) continue;
      Column* own = plan.ColumnOf(WithoutRelabel(Nth(test->args, 0)));
      Column* other = OriginOf(plan, WithoutRelabel(Nth(test->args, 1)));
      if (own != nullptr && other != nullptr && own->owner == &table && other->owner != &table)
        keys.emplace_back(test, own, other);
    }
  }
  return keys;
}

}  // namespace shellcube::postgres::logical
