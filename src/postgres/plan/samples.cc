#include "postgres/plan/samples.h"

#include "postgres/plan/subqueries.h"

namespace shellcube::postgres {

Query* SortedAboveGroups(const Query& query) {
  if (query.groupClause == NIL || query.limitCount == nullptr || query.sortClause == NIL ||
      query.groupingSets != NIL || query.distinctClause != NIL || query.hasWindowFuncs ||
      query.hasTargetSRFs || query.cteList != NIL)
    return nullptr;
  Node* key = get_sortgroupclause_expr(Nth<SortGroupClause>(query.sortClause, 0), query.targetList);
  if (IsA(key, Var) || contain_aggs_of_level(key, 0) ||
      checkExprHasSubLink(AsNode(query.targetList)))
    return nullptr;
  Query* inner = Copy(Shallow(&query));
  inner->limitCount = inner->limitOffset = nullptr;
  inner->sortClause = NIL;
  List* columns = NIL;
  for (auto* target : Each<TargetEntry>(inner->targetList)) {
    if (get_sortgroupref_clause_noerr(target->ressortgroupref, inner->groupClause) == nullptr)
      continue;
    columns = lappend(
        columns, makeTargetEntry(target->expr, static_cast<AttrNumber>(list_length(columns) + 1),
                                 pstrdup("key"), false));
    llast_node(TargetEntry, columns)->ressortgroupref = target->ressortgroupref;
  }
  const auto above = [&](this auto self, Node* node) -> Node* {
    const auto* var = As<Var>(node);
    const auto* call = As<Aggref>(node);
    if (!IsA(node, GroupingFunc) && (var == nullptr || var->varlevelsup != 0) &&
        (call == nullptr || call->agglevelsup != 0))
      return MapChildren(node, self);
    TargetEntry* column = tlist_member(AsExpr(node), columns);
    if (column == nullptr) {
      column =
          makeTargetEntry(AsExpr(Copy(node)), static_cast<AttrNumber>(list_length(columns) + 1),
                          pstrdup("value"), false);
      columns = lappend(columns, column);
    }
    return AsNode(makeVarFromTargetEntry(1, column));
  };
  Query* outer = Shallow(&query);
  outer->targetList = AsList(above(AsNode(query.targetList)));
  inner->targetList = columns;
  IncrementVarSublevelsUp(AsNode(inner), 1, 1);
  const Query& select = *SelectFromSubquery(inner);
  outer->rtable = select.rtable;
  outer->jointree = select.jointree;
  outer->rteperminfos = outer->groupClause = NIL;
  outer->havingQual = nullptr;
  outer->hasAggs = outer->hasGroupRTE = outer->groupDistinct = false;
  return outer;
}

}  // namespace shellcube::postgres
