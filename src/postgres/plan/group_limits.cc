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
  if (!GroupsByEntity(query)) return PushGrouping(query, nullptr, &limit) == nullptr;
  if (checkExprHasSubLink(targets) || HasGrouping(targets) || ReachesOut(AsNode(&query)))
    return false;
  Query& outer = OverGroups(query);
  const bool is_pushed = PushFirstRows(outer, limit);
  if (is_pushed) query = outer;
  return is_pushed;
}

// The conditions that a row of entry `index` must pass, within a part of FROM that has it.
List* ConditionsOn(int index, Node* item) {
  if (IsA(item, RangeTblRef)) return NIL;
  const auto has_entry = [&](Node* part) {
    return bms_is_member(index, get_relids_in_jointree(part, false, false));
  };
  const auto* join = As<JoinExpr>(item);
  for (Node* part :
       Each(join != nullptr ? ListOf(join->larg, join->rarg) : As<FromExpr>(item)->fromlist)) {
    if (!has_entry(part)) continue;
    Node* own = join != nullptr ? join->quals : As<FromExpr>(item)->quals;
    const bool drops = join == nullptr || join->jointype == JOIN_INNER ||
                       join->jointype == (part == join->rarg ? JOIN_LEFT : JOIN_RIGHT);
    return list_concat(ConditionsOn(index, part), drops ? Conjuncts(own) : NIL);
  }
  return NIL;
}

// Those of the conditions that limit a column which the subquery only passes on, as its own.
List* LimitsWithin(const Query& subquery, int index, const List* conditions) {
  List* limits = NIL;
  for (Node* condition : Each(conditions)) {
    const std::optional<UpperLimit> limit = AsUpperLimit(condition);
    if (!limit || limit->column->varno != index || limit->column->varlevelsup != 0 ||
        limit->column->varattno <= 0 || limit->column->vartype != INT8OID)
      continue;
    Node* column = AsNode(get_tle_by_resno(subquery.targetList, limit->column->varattno)->expr);
    limits = lappend(limits, Operator("<=", column, BigintConstant(limit->most)));
  }
  return limits;
}

void PushRanked(Query& query, const RankTest& test) {
  using enum GroupLimit::Ties;
  const WindowClause& window = WindowOf(*test.call, query);
  GroupLimit limit{
      .partition = window.partitionClause, .order = window.orderClause, .rows = test.most};
  if (test.call->winfnoid != F_ROW_NUMBER)
    limit.ties = test.call->winfnoid == F_RANK_ ? kKept : kCountedOnce;
  // LIMIT ALL lets its few rows be gathered, for a join to other facts.
  if (HasOnlyRanks(query, limit.partition, limit.order) && PushWithLimit(query, limit))
    query.limitCount = NullLike(BigintConstant(0));
}

void PushRankedSubqueries(const Query& query, const List* limits_above) {
  for (int index = 1; index <= list_length(query.rtable); ++index) {
    const RangeTblEntry& entry = *rt_fetch(index, query.rtable);
    if (entry.rtekind != RTE_SUBQUERY || entry.security_barrier || entry.lateral ||
        NeedsSteps(entry))
      continue;
    Query& inner = *entry.subquery;
    if (inner.distinctClause != NIL || inner.limitCount != nullptr ||
        inner.limitOffset != nullptr || !HasWindows(AsNode(&inner)))
      continue;
    const List* conditions = list_concat(ConditionsOn(index, AsNode(query.jointree)), limits_above);
    if (const auto test = FindRankTest(conditions, index, inner)) {
      PushRanked(inner, *test);
    } else if (IsPlainSelect(inner) && !IsGrouped(inner) && !HasEffects(inner.targetList)) {
      if (const List* limits = LimitsWithin(inner, index, conditions))
        PushRankedSubqueries(inner, limits);
    }
  }
}

}  // namespace

bool PushDistinctOn(Query& query) {
  return query.hasDistinctOn && !query.hasWindowFuncs &&
         PushWithLimit(query, {.partition = query.distinctClause,
                               .order = list_difference(query.sortClause, query.distinctClause)});
}

void PushRankedSubqueries(const Query& query) { PushRankedSubqueries(query, NIL); }

}  // namespace shellcube::postgres
