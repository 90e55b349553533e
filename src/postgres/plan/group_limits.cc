#include "postgres/plan/group_limits.h"

#include "postgres/bind/known_fields.h"
#include "postgres/plan/entity_counts.h"
#include "postgres/plan/inlining.h"
#include "postgres/plan/limits.h"
#include "postgres/plan/own_order.h"
#include "postgres/plan/push.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/switches.h"
#include "postgres/plan/tables.h"
#include "postgres/properties.h"

namespace shellcube::postgres {
namespace {

// The same rows, from a subquery that has the query's FROM, WHERE, GROUP BY and HAVING.
// Requires: its select list has no subquery.
Query& OverGroups(const Query& query) {
  Query* groups = Copy(Shallow(&query));
  IncrementVarSublevelsUp(AsNode(groups), 1, 1);
  List* columns = NIL;
  for (auto* clause : Each<SortGroupClause>(groups->groupClause)) {
    columns = lappend(columns, get_sortgroupclause_expr(clause, groups->targetList));
    clause->tleSortGroupRef = static_cast<Index>(list_length(columns));
  }
  const auto above = [&](this auto self, Node* node) -> Node* {
    if (!IsA(node, Var) && !IsA(node, Aggref)) return MapChildren(node, self);
    return AsNode(makeVar(1, static_cast<AttrNumber>(Intern(columns, node) + 1), exprType(node),
                          exprTypmod(node), exprCollation(node), 0));
  };
  Query& outer = *Shallow(&query);
  outer.targetList = AsList(above(AsNode(std::exchange(groups->targetList, NIL))));
  for (AttrNumber number = 1; Node* column : Each(columns)) {
    TargetEntry* target = makeTargetEntry(AsExpr(column), number++, pstrdup("column"), false);
    if (target->resno <= list_length(groups->groupClause)) target->ressortgroupref = target->resno;
    groups->targetList = lappend(groups->targetList, target);
  }
  groups->windowClause = groups->distinctClause = groups->sortClause = NIL;
  groups->limitCount = groups->limitOffset = outer.havingQual = nullptr;
  groups->hasWindowFuncs = groups->hasDistinctOn = outer.hasAggs = outer.hasGroupRTE = false;
  const Query& select = *SelectFromSubquery(groups);
  outer.rtable = select.rtable;
  outer.jointree = select.jointree;
  outer.rteperminfos = outer.groupClause = NIL;
  return outer;
}

bool HasGrouping(Node* node) { return IsA(node, GroupingFunc) || AnyChild(node, HasGrouping); }

// Groups that span entities come to the gateway anyway.
bool PushWithLimit(Query& query, const GroupLimit& limit) {
  Node* targets = AsNode(query.targetList);
  const auto is_entity = [&](SortGroupClause* key) {
    return IsEntity(query, get_sortgroupclause_expr(key, query.targetList));
  };
  if (!IsEnabled(PlannerPass::kGroupLimits) || !IsKnownSubquery(query) ||
      !SelectsFromFacts(query) || HasEffects(query.targetList) || FollowsList(query) ||
      std::ranges::any_of(Each<SortGroupClause>(limit.partition), is_entity))
    return false;
  if (!IsGrouped(query)) return PushFirstRows(query, limit);
  if (!GroupsByEntity(query) || checkExprHasSubLink(targets) || HasGrouping(targets) ||
      ReachesOut(AsNode(&query)))
    return false;
  Query& outer = OverGroups(query);
  const bool is_pushed = PushFirstRows(outer, limit);
  if (is_pushed) query = outer;
  return is_pushed;
}

}  // namespace

bool PushDistinctOn(Query& query) {
  return query.hasDistinctOn && !query.hasWindowFuncs &&
         PushWithLimit(query, {.partition = query.distinctClause,
                               .order = list_difference(query.sortClause, query.distinctClause)});
}

void PushRankedSubqueries(const Query& query) {
  using enum GroupLimit::Ties;
  for (int index = 1; index <= list_length(query.rtable); ++index) {
    const RangeTblEntry& entry = *rt_fetch(index, query.rtable);
    if (entry.rtekind != RTE_SUBQUERY || entry.security_barrier || entry.lateral ||
        NeedsSteps(entry) || !entry.subquery->hasWindowFuncs)
      continue;
    Query& inner = *entry.subquery;
    const auto test = FindRankTest(Conjuncts(query.jointree->quals), index, inner);
    if (!test || inner.distinctClause != NIL || inner.limitCount != nullptr ||
        inner.limitOffset != nullptr)
      continue;
    const WindowClause& window = WindowOf(*test->call, inner);
    GroupLimit limit{
        .partition = window.partitionClause, .order = window.orderClause, .rows = test->most};
    if (test->call->winfnoid != F_ROW_NUMBER)
      limit.ties = test->call->winfnoid == F_RANK_ ? kKept : kCountedOnce;
    // LIMIT ALL lets its few rows be gathered, for a join to other facts.
    if (HasOnlyRanks(inner, limit.partition, limit.order) && PushWithLimit(inner, limit))
      inner.limitCount = NullLike(BigintConstant(0));
  }
}

}  // namespace shellcube::postgres
