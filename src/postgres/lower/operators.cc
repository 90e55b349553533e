// Scans, groups and set operations.
#include "postgres/lower/lowering.h"

namespace shellcube::postgres::logical {

Rows Lowering::RowsOf(Rel& rel) {
  check_stack_depth();
  if (plan_.failed()) return {};
  const Part around = std::exchange(part_, rel.part);
  const Rows rows = std::visit([&](const auto& op) { return RowsOf(rel, op); }, rel.op);
  part_ = around;
  return rows;
}

void Lowering::RequireLocal(const Rel& rel) {
  if (!rel.is_local) Refuse("a subquery that isn't tied to the entity");
}

Rows Lowering::RowsOf(Rel& rel, const Facts& /*facts*/) {
  StateOf(rel).varno = ++scans_ == 1 ? kFactsVarno : kUnreadableVarno + scans_;
  return {.scan = StateOf(rel).varno};
}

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

List* Lowering::VaryingKeys(const List* keys, const Rows& rows) {
  List* varying = NIL;
  for (Node* key : Each(AsList(Value(AsNode(list_copy(keys)))))) {
    if (ReadsFactsOf(key, rows.scan)) Intern(varying, key);
    // A joined table's column is one value for a fact only if the fact matches one row.
    for (const auto& [joined, rel] : tables_) {
      if (JoinedVars(key, joined.table.varno) != NIL) rel->ignores_repeats = false;
    }
  }
  return varying;
}

// A group is an entity.
Rows Lowering::RowsOf(Rel& rel, const Group& group) {
  RequireLocal(rel);
  const Rows rows = StateOf(rel).input = RowsOf(*group.input);
  if (VaryingKeys(group.keys, rows) != NIL) Refuse("a subquery grouped by more than the entity");
  return {.per_entity = true,
          .filter = group.keys != NIL ? ListOf(Membership(rows)) : NIL,
          .scan = rows.scan};
}

Rows Lowering::RowsOf(Rel& /*rel*/, const Exchange& exchange) {
  Refuse(kUntiedJoin);
  return RowsOf(*exchange.input);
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
