#include "postgres/plan/planner_hook.h"

#include "postgres/bind/known_fields.h"
#include "postgres/execute/fallback.h"
#include "postgres/harmless.h"
#include "postgres/plan/added_aggregates.h"
#include "postgres/plan/entity_counts.h"
#include "postgres/plan/exact_aggregates.h"
#include "postgres/plan/foreign_paths.h"
#include "postgres/plan/inlining.h"
#include "postgres/plan/joined_table.h"
#include "postgres/plan/limits.h"
#include "postgres/plan/modifiers.h"
#include "postgres/plan/obstacles.h"
#include "postgres/plan/own_order.h"
#include "postgres/plan/partial_groups.h"
#include "postgres/plan/push.h"
#include "postgres/plan/samples.h"
#include "postgres/plan/scan_entry.h"
#include "postgres/plan/single_use.h"
#include "postgres/plan/small_counts.h"
#include "postgres/plan/sorted_picks.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/switches.h"
#include "postgres/plan/table_sizes.h"
#include "postgres/plan/tables.h"
#include "postgres/session/dropped_columns.h"
#include "postgres/session/earlier_tables.h"
#include "postgres/session/policies.h"

namespace shellcube::postgres {
namespace {

planner_hook_type next_planner = nullptr;

// The same rows, selected from a subquery that has the query's set operation, groups, windows or
// DISTINCT ON. The other rewrites know these only there.
Query& Wrapped(const Query& query) {
  Query* inner = Copy(Shallow(&query));
  inner->limitCount = inner->limitOffset = nullptr;
  if (!query.hasDistinctOn) inner->sortClause = inner->distinctClause = NIL;
  IncrementVarSublevelsUp(AsNode(inner), 1, 1);

  Query& outer = *Shallow(&query);
  outer.targetList = NIL;
  for (auto* target : Each<TargetEntry>(inner->targetList)) {
    TargetEntry* column = Shallow(target);
    column->expr = AsExpr(makeVarFromTargetEntry(1, target));
    // A window's hidden keys come last, and would be neither keys nor outputs of a DISTINCT.
    if (!target->resjunk || query.hasDistinctOn ||
        get_sortgroupref_clause_noerr(target->ressortgroupref, query.sortClause) != nullptr)
      outer.targetList = lappend(outer.targetList, column);
    target->resjunk = false;
  }
  const Query& select = *SelectFromSubquery(inner);
  outer.rtable = select.rtable;
  outer.jointree = select.jointree;
  outer.rteperminfos = outer.windowClause = NIL;
  outer.setOperations = nullptr;
  if (query.hasDistinctOn) outer.distinctClause = NIL;
  outer.groupClause = NIL;
  outer.havingQual = nullptr;
  outer.hasWindowFuncs = outer.hasDistinctOn = outer.hasAggs = outer.hasGroupRTE = false;
  return outer;
}

// Whether only a few rows are wanted, though its windows need all.
bool IsTop(const Query& query) {
  return query.limitCount != nullptr && query.sortClause != NIL && !WindowsIgnoreLaterRows(query);
}

bool PushWrapped(Query& query) {
  if (query.cteList != NIL || query.hasTargetSRFs || query.groupingSets != NIL) return false;
  Query& outer = Wrapped(query);
  const bool is_pushed =
      outer.distinctClause != NIL ? PushGrouping(outer) == nullptr : PushSelection(outer, nullptr);
  if (is_pushed) query = outer;
  return is_pushed;
}

// Only which rows a branch has matters to an operation without ALL.
void GroupBranches(const Query& query, Node* operation, bool ignores_repeats) {
  if (const auto* node = As<SetOperationStmt>(operation)) {
    ignores_repeats = !node->all || (ignores_repeats && node->op != SETOP_EXCEPT);
    GroupBranches(query, node->larg, ignores_repeats);
    GroupBranches(query, node->rarg, ignores_repeats);
    return;
  }
  Query& branch = *rt_fetch(As<RangeTblRef>(operation)->rtindex, query.rtable)->subquery;
  if (ignores_repeats && IsPlainSelect(branch) && !IsGrouped(branch) &&
      branch.distinctClause == NIL && branch.setOperations == nullptr) {
    GroupFactsFirst(branch, true, nullptr);
  }
}

bool HasSubqueryOfFacts(Query& query) {
  const auto entries = Each<RangeTblEntry>(query.rtable);
  if (query.rtable == NIL ||
      std::ranges::any_of(entries, [](auto* entry) { return RequestIn(*entry) != nullptr; }))
    return false;
  return IsEnabled(PlannerPass::kEntitySteps) && ReadsFacts(AsNode(&query));
}

bool HasSelfReference(Node* node) {
  if (const auto* entry = As<RangeTblEntry>(node)) return entry->self_reference;
  return AnyChildWithQueries(node, HasSelfReference, QTW_EXAMINE_RTES_BEFORE);
}

void Push(Query& query, bool ignores_repeats) {
  if (!IsKnownRoot(query)) return;
  // Above its groups, such a subquery would be a request for each.
  if (query.hasSubLinks && query.groupClause != NIL &&
      HasCorrelatedFacts(AsNode(ListOf(query.targetList, query.havingQual))) && PushWrapped(query))
    return;
  if (!SelectsFromFacts(query)) {
    // An analyst's own table may lead to the facts through subqueries.
    if (!HasSubqueryOfFacts(query) || query.setOperations != nullptr) return;
    if (!IsGrouped(query) && query.distinctClause == NIL)
      return void(PushSelection(query, nullptr));
    if (!query.hasAggs && query.groupClause == NIL && IsGrouped(query)) return;
    if (PushGrouping(query) != nullptr) PushSelection(query, nullptr);
    return;
  }
  // With neither keys nor aggregates, PostgreSQL doesn't read the rows at all.
  if (IsGrouped(query) && !query.hasAggs && query.groupClause == NIL) return;
  if (query.setOperations != nullptr) {
    // These can be far smaller than their sides.
    const bool compares = As<SetOperationStmt>(query.setOperations)->op != SETOP_UNION;
    // A recursion's own UNION has to stay one.
    const bool recurses = HasSelfReference(AsNode(&query)) && ReachesOut(AsNode(&query));
    if ((list_length(query.targetList) == 1 || compares) && !recurses && PushWrapped(query)) return;
    LimitBranches(query);
    return GroupBranches(query, query.setOperations, ignores_repeats && IsPlainSelect(query));
  }
  LimitRankedSubqueries(query);
  PushRankedSubqueries(query);
  if (SelectsFromGroups(query)) ShareLimit(query);
  if (Query* sorted = SortedAboveGroups(query);
      sorted != nullptr && GroupsByEntity(query) && PushSelection(*sorted, nullptr)) {
    query = *sorted;
    return;
  }
  const char* obstacle = nullptr;
  if (IsGrouped(query) || query.distinctClause != NIL || query.hasWindowFuncs) {
    if (IsEnabled(PlannerPass::kCountEntities)) CountEntitiesInstead(query);
    if (IsGrouped(query) && PushDistinctOn(query)) return;
    if (query.groupClause != NIL && query.hasWindowFuncs && IsTop(query) && PushWrapped(query))
      return;
    obstacle = PushGrouping(query);
    if (obstacle == nullptr) return;
    if (!IsGrouped(query) &&
        (query.hasDistinctOn ||
         (query.hasWindowFuncs && (query.distinctClause != NIL || IsTop(query)))) &&
        PushWrapped(query))
      return;
    if (!IsGrouped(query) && PushDistinctOn(query)) return;
  }
  if (!GroupFactsFirst(query, ignores_repeats, obstacle)) {
    if (PushSelection(query, obstacle)) return;
    ShareLimit(query);
    NarrowJoinedFacts(query);
  }
  if (obstacle != nullptr) BlameScans(query, obstacle);
}

// Nothing reads the columns of an EXISTS.
void PushTest(const SubLink& link) {
  auto& query = *As<Query>(link.subselect);
  if (link.subLinkType == EXISTS_SUBLINK && IsPlainSelect(query) && !IsGrouped(query) &&
      query.setOperations == nullptr && query.distinctClause == NIL && query.sortClause == NIL) {
    query.targetList = NIL;
  }
  Push(query, /*ignores_repeats=*/true);
}

// The [NOT] EXISTS in WHERE, which PostgreSQL makes joins of.
List* JoinedTests(const Query& query) {
  List* tests = NIL;
  for (Node* condition :
       Each(Conjuncts(query.jointree != nullptr ? query.jointree->quals : nullptr))) {
    const bool is_negated = is_notclause(condition);
    tests = lappend(tests, is_negated ? AsNode(get_notclausearg(condition)) : condition);
  }
  return tests;
}

// Whether PostgreSQL may run it many times in one statement.
bool IsRerun(Node* node) {
  if (IsA(node, CommonTableExpr)) return castNode(CommonTableExpr, node)->cterecursive;
  return IsA(node, Query) && ReadsPlan(*As<Query>(node), INT_MAX);
}

// For a volatile query that is run again. The nodes may still make its groups, if all that is
// volatile lies above them. PostgreSQL would merge a query with no aggregates into its reader, and
// might then run it only once, so it gets an OFFSET.
void PushSteadyGroups(Query& query) {
  if (!IsKnownRoot(query) || !SelectsFromFacts(query) ||
      (!query.hasAggs && query.groupClause == NIL))
    return;
  List* calls = NIL;
  const auto collect = [&](this auto self, Node* node) -> void {
    if (IsA(node, Aggref)) calls = lappend(calls, node);
    ForEachChild(node, self);
  };
  collect(AsNode(ListOf(query.targetList, query.havingQual)));
  Query below = query;
  below.targetList = calls;
  below.havingQual = nullptr;
  if (contain_volatile_functions(AsNode(&below)) || PushGrouping(query) != nullptr) return;
  if (query.limitOffset == nullptr) query.limitOffset = BigintConstant(0);
}

// Where a part of the statement stands.
struct Place {
  const List* joined_tests = NIL;
  bool has_volatile = false;  // Anywhere in the statement.
  bool is_rerun = false;      // Known only if it has.
};

// Any other correlated subquery runs for each outer row, and is best left to fetch that row's
// facts. What is volatile and is run again is mostly left too, since only PostgreSQL's own plan
// says which of its parts are drawn anew.
void PushEverywhere(Node* node, Place place) {
  const auto may_push = [&](Node* part) {
    place.is_rerun = place.is_rerun || (place.has_volatile && IsRerun(part));
    if (!place.is_rerun || !contain_volatile_functions(part)) return true;
    if (auto* query = As<Query>(part)) PushSteadyGroups(*query);
    return false;
  };
  auto* link = As<SubLink>(node);
  if (link != nullptr && link->subLinkType <= ANY_SUBLINK &&
      (list_member_ptr(place.joined_tests, link) || !ReachesOut(link->subselect))) {
    place.joined_tests = NIL;
    if (link->testexpr != nullptr) PushEverywhere(link->testexpr, place);
    if (may_push(link->subselect)) PushTest(*link);
    node = link->subselect;
  } else if (IsA(node, Query) || IsA(node, CommonTableExpr)) {
    if (may_push(node) && IsA(node, Query)) Push(*As<Query>(node), /*ignores_repeats=*/false);
  }
  if (const auto* query = As<Query>(node)) place.joined_tests = JoinedTests(*query);
  ForEachChildWithQueries(node, [&](Node* child) { PushEverywhere(child, place); });
}

void PushEverywhere(Query& query) {
  NoteOrders(query);
  PushEverywhere(AsNode(&query), {.has_volatile = contain_volatile_functions(AsNode(&query))});
}

// A WITH query whose rows depend on ties, or on chance, is inlined only if steps then take every
// copy, since only they are sure to choose alike.
Query* Pushed(Query* query, std::size_t most_size) {
  const bool may_share =
      IsEnabled(PlannerPass::kInlineWith) && IsEnabled(PlannerPass::kEntitySteps);
  for (List* stored = NIL; may_share && HasWithQueries(AsNode(query));) {
    Query* trial = Copy(query);
    InlineForSteps(*trial, stored, most_size);
    PushEverywhere(*trial);
    char* left = CopyLeftIn(AsNode(trial));
    // A part of a trial may be planned by itself, with the copies that it already has.
    if (left == nullptr || list_member(stored, makeString(left))) return trial;
    stored = lappend(stored, makeString(left));
  }
  SimplifySortedPicks(AsNode(query));
  PushEverywhere(*query);
  return query;
}

// Drivers send the 1 of "rank = 1" as a parameter. A plan that is made for its value may use it.
Query* WithBoundParameters(Query* query, ParamListInfo parameters) {
  PlannerGlobal statement{.type = T_PlannerGlobal, .boundParams = parameters};
  PlannerInfo root{.type = T_PlannerInfo, .glob = &statement};
  const auto bind = [&](this auto self, Node* node) -> Node* {
    return IsA(node, Param) ? eval_const_expressions(&root, node) : MapChildren(node, self);
  };
  return As<Query>(bind(AsNode(query)));
}

PlannedStmt* PlanPushed(Query* query, const char* source, int options, ParamListInfo parameters) {
  LiftNeedlessBarriers(*query);
  const List* modifiers = FoldedModifiers(
      *query, [&](Query* own) { return next_planner(own, source, options, parameters); });
  if (parameters != nullptr && HasWindows(AsNode(query)))
    query = WithBoundParameters(query, parameters);
  const std::size_t most_size = MostInlinedSize(*query);
  if (IsEnabled(PlannerPass::kInlineWith)) InlineWithQueries(*query, most_size);
  query = Pushed(query, most_size);
  NameObstacles(*query);
  UseExactAggregates(AsNode(query));
  OfferSizesForJoins(*query);
  PlannedStmt* plan = next_planner(query, source, options, parameters);
  RestoreModifiers(*plan, modifiers);
  UseOnceIfMadeForContents(*plan, HasChosenBySize());
  return plan;
}

PlannedStmt* PlanQuery(Query* query, const char* source, int options, ParamListInfo parameters) {
  // Any function may read facts, whatever it says of itself, and a worker can't.
  options &= ~CURSOR_OPT_PARALLEL_OK;
  PlannerGlobal dependencies{.type = T_PlannerGlobal};
  PlannedStmt* plan = WithTableSizes([&] {
    InlineFunctions(AsNode(query), dependencies);
    ReadPresentTables(AsNode(query));
    RemoveDroppedColumns(*query);
    if (!ReadsFacts(AsNode(query))) return next_planner(query, source, options, parameters);
    SpellOutAggregates(AsNode(query));
    // A fallback would stream the facts.
    if (const std::uint32_t least = LatestPolicies()->min_participants()) {
      MaskSmallCounts(*query, least, parameters);
      return PlanPushed(query, source, options, parameters);
    }
    return PlanWithFallback(query, options, [&](Query* planned, bool is_fallback) {
      if (!is_fallback) return PlanPushed(planned, source, options, parameters);
      OfferSizes();
      PushOnlySafeFilters(AsNode(planned));
      UseExactAggregates(AsNode(planned));
      return next_planner(planned, source, options, parameters);
    });
  });
  plan->dependsOnRole = plan->dependsOnRole || dependencies.dependsOnRole;
  plan->relationOids = list_concat(plan->relationOids, dependencies.relationOids);
  plan->invalItems = list_concat(plan->invalItems, dependencies.invalItems);
  return plan;
}

}  // namespace

void InstallPlannerHook() {
  DefinePassSetting();
  InstallSingleUse();
  InstallTableSizes();
  next_planner = ReplaceHook(planner_hook, PlanQuery, standard_planner);
}

}  // namespace shellcube::postgres
