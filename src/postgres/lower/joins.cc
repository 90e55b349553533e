// Joins on the entity. The nodes scan one member's rows, and any other that has several rows for an
// entity is only tested: they need to exist, but can't be counted or read.
#include "postgres/lower/lowering.h"

namespace shellcube::postgres::logical {
Rows Lowering::RowsOf(Rel& rel, const Join& join) {
  Vector<Rows> members;
  List* conditions = NIL;
  for (const Join::Member& member : join.members) {
    if (member.is_optional) {
      RequireLocal(rel);
      AddOptional(member);
    } else if (const Rows rows = RowsOf(*member.rows); rows.scan != nullptr) {
      members.push_back(rows);
    } else {
      conditions = list_concat(conditions, rows.filter);
    }
  }
  conditions = list_concat(conditions, Conditions(join.conditions));
  if (plan_.failed()) return {};
  for (const Join::Member& member : join.members) {
    const auto* gathered = member.rows->As<Gathered>();
    if (gathered == nullptr || gathered->is_flat || member.is_optional) continue;
    JoinedEntry& joined = TableOf(StateOf(*member.rows).varno);
    Resolve(joined, conditions);
    joined.table.is_outer = true;
    conditions = lcons(IsTrueTest(AsNode(MatchColumn(joined))), conditions);
  }
  return members.empty() ? Rows{.per_entity = true, .filter = conditions}
                         : Joined(rel, members, conditions);
}

void Lowering::AddOptional(const Join::Member& member) {
  Rows rows = RowsOf(*member.rows);
  List* on = Conditions(member.on);
  if (plan_.failed()) return;
  Lowered& state = StateOf(*member.rows);
  if (member.rows->As<Gathered>() != nullptr) {
    JoinedEntry& joined = TableOf(state.varno);
    joined.table.is_outer = true;
    Resolve(joined, on);
    if (on != NIL && !joined.table.is_lookup) Refuse(psprintf("the join with %s", joined.name));
    if (on != NIL) state.present = Conjunction(on);
    return;
  }
  if (!rows.per_entity && !member.rows->ignores_repeats) Refuse(kJoinOfFacts);
  if (!rows.per_entity) StateOf(*rows.scan).tested_by = part_;
  rows.filter = list_concat_copy(rows.filter, on);
  state.present = Membership(rows);
}

Rows Lowering::Joined(Rel& rel, const Vector<Rows>& members, List* conditions) {
  if (members.size() > 1) RequireLocal(rel);
  Vector<const Rows*> tested;
  for (const Rows& member : members) {
    if (!member.per_entity) tested.push_back(&member);
  }
  const Rows* main = tested.empty() ? &members.front() : nullptr;
  if (tested.size() > 1 && !rel.ignores_repeats) Refuse(kJoinOfFacts);
  // The first that is read is the one to scan. Whatever reads another will be refused.
  for (Node* column : Each(tested.size() > 1 ? rel.As<Join>()->read_above : NIL)) {
    for (const Rows* member : tested) {
      if (main == nullptr && ReadsFactsOf(Value(column), member->scan)) main = member;
    }
  }
  if (main == nullptr) main = tested.front();
  std::erase(tested, main);

  Rows joined = *main;
  joined.filter = NIL;
  for (const Rows& member : members) {
    if (member.per_entity || &member == main)
      joined.filter = list_concat(joined.filter, member.filter);
  }
  joined.filter = list_concat(joined.filter, conditions);
  for (const Rows* member : tested | std::views::reverse) {
    StateOf(*member->scan).tested_by = rel.part;
    Rows matching = *member;
    matching.filter = list_copy(member->filter);
    for (Node* condition : Each(std::exchange(joined.filter, NIL))) {
      List*& list = ReadsFactsOf(condition, member->scan) ? matching.filter : joined.filter;
      list = lappend(list, condition);
    }
    joined.filter = lappend(joined.filter, Membership(matching));
  }
  return joined;
}

Rows Lowering::RowsOf(Rel& rel, const FullJoin& join) {
  RequireLocal(rel);
  List* either = NIL;
  Rows rows;
  for (Rel* side : join.sides) {
    rows = RowsOf(*side);
    if (!rows.per_entity || rows.scan == nullptr) Refuse("an outer join");
    either = lappend(either, StateOf(*side).present = Membership(rows));
  }
  rows.filter = ListOf(make_orclause(either));
  return rows;
}

}  // namespace shellcube::postgres::logical
