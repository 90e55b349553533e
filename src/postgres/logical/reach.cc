#include "postgres/logical/reach.h"

namespace shellcube::postgres::logical {
namespace {

List* ValuesOf(std::span<const SortKey> order) {
  List* values = NIL;
  for (const SortKey& key : order) values = lappend(values, key.value);
  return values;
}

// Those of its operator and of its columns, in a new list.
List* ExpressionsOf(Rel& rel) {
  List* all = NIL;
  const auto add = [&](const auto& part) {
    if constexpr (requires { part.conditions; }) all = lappend(all, part.conditions);
    if constexpr (requires { part.on; }) all = lappend(all, part.on);
    if constexpr (requires { part.keys; }) all = lappend(all, part.keys);
    if constexpr (requires { part.call; }) all = lappend(all, part.call);
    if constexpr (requires { part.value; }) all = lappend(all, part.value);
    if constexpr (requires { part.values; })
      all = lappend(all, ListOf(part.values[0], part.values[1]));
    if constexpr (requires { part.partition; })
      all = lappend(all, ListOf(part.partition, ValuesOf(part.order)));
  };
  std::visit(add, rel.op);
  if (const auto* join = rel.As<Join>()) std::ranges::for_each(join->members, add);
  for (Column* column : rel.columns) {
    std::visit(add, column->definition);
    if (const auto* windowed = column->As<Windowed>()) add(*windowed->window);
  }
  return all;
}

}  // namespace

void Reach::Add(Rel& rel) {
  check_stack_depth();
  held_ = bms_add_member(held_, rel.id);
  Add(AsNode(ExpressionsOf(rel)));
  for (Rel* input : InputsOf(rel)) Add(*input);
}

void Reach::Add(Node* expression) {
  if (expression == nullptr) return;
  Column* column = plan_.ColumnOf(expression);
  if (column == nullptr) return ForEachChild(expression, [&](Node* child) { Add(child); });
  if (column->owner != nullptr) read_ = bms_add_member(read_, column->owner->id);
  if (const auto* outer = column->As<Outer>()) Add(outer->value);
  draws = draws || column->As<Drawn>() != nullptr;
  const auto* subquery = column->As<Subquery>();
  if (subquery == nullptr || std::ranges::contains(subqueries, column)) return;
  subqueries.push_back(column);
  Add(*subquery->rows);
  Add(subquery->value);
}

bool IsClosed(const Plan& plan, std::span<Rel* const> rels, Node* expression) {
  Reach reach(plan);
  for (Rel* rel : rels) reach.Add(*rel);
  reach.Add(expression);
  return reach.is_closed();
}

}  // namespace shellcube::postgres::logical
