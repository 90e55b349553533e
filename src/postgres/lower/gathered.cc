// Rows that PostgreSQL supplies, which become tables that the facts are looked up in.
#include "postgres/lower/lowering.h"

namespace shellcube::postgres::logical {

Rows Lowering::RowsOf(Rel& rel, const Gathered& gathered) {
  if (tables_.size() == kMaxJoinedTables) Refuse("a join with so many tables");
  const int varno = StateOf(rel).varno = kFirstJoinedVarno + static_cast<int>(tables_.size());
  tables_.emplace_back(JoinedEntry{.table = {.varno = varno, .is_lookup = !gathered.is_flat},
                                   .source = gathered.source,
                                   .name = gathered.name,
                                   .is_small_table = gathered.is_small_table,
                                   .filter = gathered.filter},
                       &rel);
  return {.per_entity = true};
}

// The look-ups are made first, and in order.
bool Lowering::MayBeKey(Node* facts, const JoinedTable& table) {
  const auto* var = As<Var>(facts);
  if (var == nullptr) return !AnyChild(facts, [&](Node* child) { return !MayBeKey(child, table); });
  if (IsJoined(var->varno))
    return TableOf(var->varno).table.is_lookup && (!table.is_lookup || var->varno < table.varno);
  const std::optional<EntityAggregate> aggregate = EntityAggregateOf(draft_, facts);
  return !aggregate || MayBeKey(AsNode(Pack(*aggregate)), table);
}

void Lowering::Resolve(JoinedEntry& joined, List*& conditions) {
  JoinedTable& table = joined.table;
  for (Node* condition : Each(std::exchange(conditions, NIL))) {
    const std::optional<JoinKey> key = AsJoinKey(condition, table.varno);
    // No filter guards a look-up's key.
    if (key && MayBeKey(key->facts, table) && !(table.is_lookup && MayFail(key->facts))) {
      table.keys = lappend(table.keys, Pack(*key));
    } else if ((table.is_outer || table.is_lookup) && OnlyJoinedTable(condition) == table.varno) {
      table.conditions = lappend(table.conditions, condition);
    } else {
      conditions = lappend(conditions, condition);
    }
  }
  joined.is_resolved = true;
}

void Lowering::AddTables(Request& request) {
  List* keys = NIL;
  for (const auto& [joined, rel] : tables_) {
    for (const List* key : Each<List>(joined.table.keys))
      keys = lappend(keys, UnpackKey(key).facts);
  }
  for (auto& [joined, rel] : tables_) {
    if (plan_.failed()) return;
    JoinedTable& table = joined.table;
    List* read = JoinedVars(AsNode(lappend(RowExpressions(request), keys)), table.varno);
    const bool only_matches = list_difference(read, ListOf(MatchColumn(joined))) == NIL;
    if (table.is_lookup ? !only_matches || !rel->ignores_repeats
                        : !ToleratesRepeats(request, table.varno)) {
      List* own = table.conditions;
      for (Node* condition : Each(table.is_outer ? NIL : request.filter)) {
        if (OnlyJoinedTable(condition) == table.varno) own = lappend(list_copy(own), condition);
      }
      table.must_differ = SuitsPassForEachRow(request, joined, own);
      table.must_be_unique = !table.must_differ;
      if (table.must_be_unique && !HasUniqueKeys(joined, own))
        plan_.Refuse(psprintf("this use of %s, where a fact may match several rows", joined.name),
                     rel->part);
    }
    read = list_concat_unique(
        read, JoinedVars(AsNode(ListOf(table.keys, table.conditions)), table.varno));
    table.rows = ArgumentFor(postgres::RowsOf(joined, read), plan_.arguments);
    request.joins = lappend(request.joins, Pack(table));
  }
}

}  // namespace shellcube::postgres::logical
