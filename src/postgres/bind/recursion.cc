// A WITH RECURSIVE in the form that plan/inlining.cc gives it.
#include "postgres/bind/binder.h"
#include "postgres/logical/entities.h"

namespace shellcube::postgres::logical {

Binder::Entry Binder::Recursive(const CommonTableExpr& with, Scope& outer) {
  Scope& scope = NewScope(*As<Query>(with.ctequery), &outer);
  const auto& operation = *As<SetOperationStmt>(scope.query->setOperations);
  const auto is_entity = [&](Node* value) {
    const std::optional<EntityValue> entity = AsEntity(plan_, value);
    return entity && entity->nulls == EntityValue::Nulls::kNever;
  };
  const auto branch = [&](Node* side) {
    auto [rows, values] = Branch(side, scope);
    for (int i = 0; i < list_length(values); ++i)
      list_nth_cell(values, i)->ptr_value =
          CastTo(list_nth_oid(operation.colTypes, i), Nth(values, i));
    return std::pair(rows, values);
  };
  const auto [first, firsts] = branch(operation.larg);
  Rel* rel = plan_.Add(Recursion{{first, first}, {firsts, firsts}}, part_);
  for (int i = 0; i < list_length(firsts); ++i) {
    Node* like = AsNode(makeNullConst(list_nth_oid(operation.colTypes, i),
                                      list_nth_int(operation.colTypmods, i),
                                      list_nth_oid(operation.colCollations, i)));
    const Carried carried{is_entity(Nth(firsts, i)) ? Nth(firsts, i) : nullptr};
    scope.previous = lappend(scope.previous, ColumnAt(*rel, i + 1, like, [&] { return carried; }));
  }
  if (plan_.failed()) return {.rel = rel};
  Recursion& recursion = *rel->As<Recursion>();
  std::tie(recursion.sides[1], recursion.values[1]) = branch(operation.rarg);
  for (const auto& [column, next] : std::views::zip(rel->columns, Each(recursion.values[1]))) {
    if (column->As<Carried>()->entity != nullptr && !is_entity(next)) Refuse(kUntiedRecursion);
  }
  return {.rel = rel};
}

Binder::Entry Binder::PreviousRow(const List* columns) {
  return {.rel = plan_.Add(Derived{.input = plan_.Add(Join{}, part_), .is_lateral = true}, part_),
          .values = AsList(OuterValue(AsNode(list_copy(columns))))};
}

}  // namespace shellcube::postgres::logical
