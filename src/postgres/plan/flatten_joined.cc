// Tables that PostgreSQL reads, such as an analyst's list of codes, joined to the facts.
#include "postgres/plan/flattener.h"

namespace shellcube::postgres {
namespace {

// Planning may run the user's conditions on a table in a view, before the executor checks the view.
bool MayReadAround(const Scope* scope) {
  return scope == nullptr ||
         (std::ranges::all_of(Each<RTEPermissionInfo>(scope->query->rteperminfos),
                              ExecCheckOneRelPerms) &&
          MayReadAround(scope->outer));
}

}  // namespace

void Flattener::AddJoinedEntry(int index, Scope& scope) {
  RangeTblEntry* entry = rt_fetch(index, scope.query->rtable);
  Query* source =
      joined_.size() < kMaxJoinedTables && IsGatherable(*entry) && MayReadAround(scope.outer)
          ? AtRoot(*SelectFrom(*scope.query, entry, nullptr), scope.depth)
          : nullptr;
  if (source == nullptr) {
    Refuse(last_refusal_);
    return;
  }
  scope.bindings[index] = {.varno = kFirstJoinedVarno + static_cast<int>(joined_.size())};
  joined_.push_back({.table = {.varno = scope.bindings[index].varno, .is_lookup = !scope.is_flat},
                     .source = source,
                     .name = quote_identifier(entry->eref->aliasname),
                     .ignores_repeats = scope.ignores_repeats});
}

// The look-ups are made first, in order, and before entities are split into parts.
bool Flattener::MayBeKey(Node* facts, const JoinedTable& table) {
  if (const auto* var = As<Var>(facts); var != nullptr && IsJoined(var->varno)) {
    return Joined(var->varno).table.is_lookup && (!table.is_lookup || var->varno < table.varno);
  }
  if (auto* call = As<Aggref>(facts); call != nullptr && table.is_lookup && IsOfPart(*call)) {
    return false;
  }
  return !AnyChild(facts, [&](Node* child) { return !MayBeKey(child, table); });
}

void Flattener::Resolve(JoinedEntry& joined, List*& conditions) {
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
  Checked(AsNode(ListOf(table.keys, table.conditions)));
  joined.is_resolved = true;
  if (table.is_lookup && (!joined.ignores_repeats || HasVarno(AsNode(conditions), table.varno))) {
    RequireUnique(joined, table.conditions);
  }
}

void Flattener::ResolveLookups(const Scope& scope, List*& conditions) {
  if (scope.is_flat || joined_.empty()) return;
  for (int index = 1; index <= list_length(scope.query->rtable); ++index) {
    const int varno = scope.bindings[index].varno;
    if (!IsJoined(varno)) continue;
    JoinedEntry& joined = Joined(varno);
    if (joined.is_resolved) continue;
    Resolve(joined, conditions);
    joined.table.is_outer = true;
    conditions = lcons(IsTrueTest(AsNode(MatchColumn(joined))), conditions);
  }
}

void Flattener::RequireUnique(JoinedEntry& joined, const List* conditions) {
  if (failed() || std::exchange(joined.table.must_be_unique, true)) return;
  if (!HasUniqueKeys(joined, conditions)) {
    Refuse(psprintf("this use of %s, where a fact may match several rows", joined.name));
  }
}

void Flattener::AddJoinedTables(Request& request) {
  if (joined_.empty()) return;
  List* keys = NIL;
  for (JoinedEntry& joined : joined_) {
    if (!joined.is_resolved) Resolve(joined, request.filter);
    joined.table.keys = AsList(Unify(AsNode(joined.table.keys)));
    for (const List* key : Each<List>(joined.table.keys))
      keys = lappend(keys, UnpackKey(key).facts);
  }
  request.entity = entity_;
  for (JoinedEntry& joined : joined_) {
    JoinedTable& table = joined.table;
    List* read = JoinedVars(AsNode(lappend(RowExpressions(request), keys)), table.varno);
    const bool only_matches = list_difference(read, ListOf(MatchColumn(joined))) == NIL;
    if (table.is_lookup ? !only_matches : !ToleratesRepeats(request, table.varno)) {
      List* own = table.conditions;
      for (Node* condition : Each(table.is_outer ? NIL : request.filter)) {
        if (OnlyJoinedTable(condition) == table.varno) own = lappend(list_copy(own), condition);
      }
      table.must_differ = SuitsPassForEachRow(request, joined, own);
      if (!table.must_differ) RequireUnique(joined, own);
    }
    if (failed()) return;
    read = list_concat_unique(
        read, JoinedVars(AsNode(ListOf(table.keys, table.conditions)), table.varno));
    table.rows = Lift(RowsOf(joined, read));
    request.joins = lappend(request.joins, Pack(table));
  }
}

}  // namespace shellcube::postgres
