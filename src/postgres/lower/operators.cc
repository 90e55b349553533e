// Scans, groups and set operations.
#include "postgres/lower/lowering.h"

namespace shellcube::postgres::logical {

Rows Lowering::RowsOf(Rel& rel) {
  check_stack_depth();
  if (plan_.failed()) return {};
  const Part around = std::exchange(part_, rel.part);
  Rows rows = std::visit([&](const auto& op) { return RowsOf(rel, op); }, rel.op);
  rows.rel = &rel;
  part_ = around;
  return rows;
}

void Lowering::RequireLocal(const Rel& rel) {
  if (!rel.is_local) Refuse("a subquery that isn't tied to the entity");
}

Rows Lowering::RowsOf(Rel& rel, const Facts& /*facts*/) { return {.scan = &rel}; }

Rows Lowering::RowsOf(Rel& /*rel*/, const Generated& /*generated*/) {
  Refuse("a set-returning function");
  return {};
}

Rows Lowering::RowsOf(Rel& /*rel*/, const Derived& derived) { return RowsOf(*derived.input); }

Rows Lowering::RowsOf(Rel& rel, const Window& window) {
  return StateOf(rel).input = RowsOf(*window.input);
}

Rows Lowering::RowsOf(Rel& /*rel*/, const Sort& /*sort*/) {
  Refuse("what follows the order of a subquery");
  return {};
}

// A group is an entity.
Rows Lowering::RowsOf(Rel& rel, const Group& group) {
  RequireLocal(rel);
  const Rows rows = StateOf(rel).input = RowsOf(*group.input);
  if (Varies(Value(AsNode(group.keys)), rows)) Refuse("a subquery grouped by more than the entity");
  return {.per_entity = true,
          .filter = group.keys != NIL ? ListOf(Membership(rows)) : NIL,
          .scan = rows.scan};
}

Rows Lowering::RowsOf(Rel& /*rel*/, const Recursion& /*recursion*/) {
  Refuse(kUntiedRecursion);
  return {};
}

Rows Lowering::RowsOf(Rel& /*rel*/, const Local& local) {
  Refuse(kUntiedJoin);
  return RowsOf(*local.input);
}

Rows Lowering::RowsOf(Rel& rel, const SetOperation& operation) {
  RequireLocal(rel);
  if (operation.keeps_repeats && (!rel.ignores_repeats || operation.kind == SETOP_EXCEPT))
    Refuse("a set operation with ALL");
  const Rows left = RowsOf(*operation.sides[0]);
  Node* in_left = Membership(left);
  Node* in_right = Membership(RowsOf(*operation.sides[1]));
  List* sides = ListOf(in_left, operation.kind == SETOP_EXCEPT ? Negation(in_right) : in_right);
  return {.per_entity = true,
          .filter = operation.kind == SETOP_UNION ? ListOf(make_orclause(sides)) : sides,
          .scan = left.scan};
}

}  // namespace shellcube::postgres::logical
