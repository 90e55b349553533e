#include "postgres/session/view_text.h"

#include "postgres/nodes.h"

extern "C" {
#include <parser/parse_clause.h>
#include <rewrite/rewriteHandler.h>
#include <rewrite/rewriteManip.h>
}

namespace shellcube::postgres {
namespace {

void AddBeside(const List* sets, int key, int added) {
  for (auto* set : Each<GroupingSet>(sets)) {
    if (set->kind != GROUPING_SET_SIMPLE) {
      AddBeside(set->content, key, added);
    } else if (list_member_int(set->content, key)) {
      set->content = list_append_unique_int(set->content, added);
    }
  }
}

// Groups by a bigint column wherever the query does by `key`, its cast, which changes no group.
void GroupAlsoBy(Query& query, Node* column, int key) {
  TargetEntry* target = tlist_member(AsExpr(column), query.targetList);
  if (target == nullptr) {
    const auto place = static_cast<AttrNumber>(list_length(query.targetList) + 1);
    target = makeTargetEntry(AsExpr(column), place, nullptr, /*resjunk=*/true);
    query.targetList = lappend(query.targetList, target);
    SortGroupClause* clause = makeNode(SortGroupClause);
    clause->tleSortGroupRef = assignSortGroupRef(target, query.targetList);
    query.groupClause = lappend(query.groupClause, clause);
  }
  AddBeside(query.groupingSets, key, static_cast<int>(target->ressortgroupref));
}

// Null unless the key is a bigint column that is cast to integer.
Node* ColumnUnderCast(Node* key) {
  const auto* cast = As<FuncExpr>(key);
  return cast != nullptr && cast->funcid == F_INT4_INT8 && IsA(Nth(cast->args, 0), Var)
             ? Copy(Nth(cast->args, 0))
             : nullptr;
}

// A subquery can name only those keys that are bare columns. Says whether it has changed the tree,
// which is then fit only to be written out. `scopes` has the innermost query first.
bool BareKeys(Node* node, const List* scopes) {
  if (IsA(node, Query)) scopes = lcons(node, list_copy(scopes));
  bool has_changed = false;
  ForEachChild(node, [&](Node* child) { has_changed |= BareKeys(child, scopes); });
  if (const auto* key = As<Var>(node); key != nullptr && key->varlevelsup > 0) {
    Query& query = *Nth<Query>(scopes, static_cast<int>(key->varlevelsup));
    const RangeTblEntry& entry = *rt_fetch(key->varno, query.rtable);
    const int place = key->varattno - 1;
    Node* column =
        entry.rtekind == RTE_GROUP ? ColumnUnderCast(Nth(entry.groupexprs, place)) : nullptr;
    if (column == nullptr) return false;
    GroupAlsoBy(query, column,
                static_cast<int>(Nth<SortGroupClause>(query.groupClause, place)->tleSortGroupRef));
    return true;
  }
  const auto* call = As<GroupingFunc>(node);
  if (call == nullptr || call->agglevelsup == 0) return has_changed;
  const auto depth = static_cast<int>(call->agglevelsup);
  for (auto&& [argument, key] : std::views::zip(Cells(call->args), EachInt(call->refs))) {
    Node* column = ColumnUnderCast(AsNode(argument.ptr_value));
    if (column == nullptr) continue;
    argument.ptr_value = Copy(column);
    IncrementVarSublevelsUp(column, -depth, 0);
    GroupAlsoBy(*Nth<Query>(scopes, depth), column, key);
    has_changed = true;
  }
  return has_changed;
}

}  // namespace

const char* TextOfView(Relation view) {
  Query* query = Copy(get_view_query(view));
  if (!BareKeys(AsNode(query), NIL)) {
    return TextDatumGetCString(
        DirectFunctionCall1(pg_get_viewdef, ObjectIdGetDatum(RelationGetRelid(view))));
  }
  // The view's columns may have been renamed.
  for (auto* target : Each<TargetEntry>(query->targetList)) {
    if (!target->resjunk)
      target->resname = get_attname(RelationGetRelid(view), target->resno, false);
  }
  return pg_get_querydef(query, /*pretty=*/false);
}

}  // namespace shellcube::postgres
