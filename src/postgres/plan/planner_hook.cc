#include "postgres/plan/planner_hook.h"

#include "postgres/plan/entity_counts.h"
#include "postgres/plan/foreign_paths.h"
#include "postgres/plan/inlining.h"
#include "postgres/plan/joined_table.h"
#include "postgres/plan/rewrite.h"
#include "postgres/plan/tables.h"

namespace shellcube::postgres {
namespace {

planner_hook_type next_planner = nullptr;

bool SelectsFromFacts(const Query& query) {
  return std::ranges::any_of(Each<RangeTblEntry>(query.rtable), [](const RangeTblEntry* entry) {
    return IsFactTable(*entry) ||
           (entry->rtekind == RTE_SUBQUERY && SelectsFromFacts(*entry->subquery));
  });
}

// Makes a set operation the only table of a plain SELECT, as the other rewrites expect.
void PushSetOperation(Query& query) {
  Query* operation = Copy(&query);
  operation->sortClause = NIL;
  operation->limitCount = operation->limitOffset = nullptr;
  IncrementVarSublevelsUp(AsNode(operation), 1, 1);
  RangeTblEntry* entry = makeNode(RangeTblEntry);
  entry->rtekind = RTE_SUBQUERY;
  entry->subquery = operation;
  entry->eref = makeAlias("cohort", NIL);
  RangeTblRef* reference = makeNode(RangeTblRef);
  reference->rtindex = 1;
  TargetEntry* target = Copy(Nth<TargetEntry>(query.targetList, 0));
  target->expr = AsExpr(makeVarFromTargetEntry(1, target));

  Query select = query;
  select.setOperations = nullptr;
  select.rtable = ListOf(entry);
  select.jointree = makeFromExpr(ListOf(reference), nullptr);
  select.targetList = ListOf(target);
  if (PushSelection(select, nullptr)) query = select;
}

// Tools wrap the analyst's query in SELECT * FROM (...) LIMIT n. The inner one can stop early too.
void ShareLimit(const Query& query) {
  const List* from = query.jointree->fromlist;
  const auto* reference = list_length(from) == 1 ? As<RangeTblRef>(Nth(from, 0)) : nullptr;
  if (reference == nullptr || query.limitCount == nullptr || query.limitOffset != nullptr ||
      query.jointree->quals != nullptr || query.sortClause != NIL || query.distinctClause != NIL ||
      query.hasWindowFuncs || query.hasTargetSRFs || IsGrouped(query) ||
      !IsSelfContained(query.limitCount)) {
    return;
  }
  Query* inner = rt_fetch(reference->rtindex, query.rtable)->subquery;
  if (inner == nullptr || inner->limitCount != nullptr) return;
  inner->limitCount = Copy(query.limitCount);
  inner->limitOption = LIMIT_OPTION_COUNT;
}

void Push(Query& query) {
  if (query.commandType != CMD_SELECT || query.rowMarks != NIL || !SelectsFromFacts(query)) return;
  if (query.setOperations != nullptr) {
    if (list_length(query.targetList) == 1 && query.cteList == NIL) PushSetOperation(query);
    return;
  }
  const char* obstacle = nullptr;
  if (IsGrouped(query) || query.distinctClause != NIL || query.hasWindowFuncs) {
    CountEntitiesInstead(query);
    obstacle = PushGrouping(query);
    if (obstacle == nullptr) return;
  }
  if (PushSelection(query, obstacle)) return;
  if (obstacle != nullptr) BlameScans(query, obstacle);
  ShareLimit(query);
  NarrowJoinedFacts(query);
}

void PushEverywhere(Node* node) {
  if (auto* query = As<Query>(node)) Push(*query);
  ForEachChild(node, PushEverywhere, QTW_IGNORE_JOINALIASES);
}

PlannedStmt* PlanQuery(Query* query, const char* source, int options, ParamListInfo parameters) {
  PlannerGlobal dependencies{.type = T_PlannerGlobal};
  Entered([&] {
    InlineFunctions(AsNode(query), dependencies);
    if (!ReadsFacts(AsNode(query))) return;
    InlineWithQueries(AsNode(query));
    PushEverywhere(AsNode(query));
    options &= ~CURSOR_OPT_PARALLEL_OK;  // A worker would read an epoch of its own.
  });
  const bool is_transient = TakeRelianceOnData();
  PlannedStmt* plan = next_planner(query, source, options, parameters);
  plan->transientPlan = plan->transientPlan || is_transient;
  plan->dependsOnRole = plan->dependsOnRole || dependencies.dependsOnRole;
  plan->invalItems = list_concat(plan->invalItems, dependencies.invalItems);
  return plan;
}

}  // namespace

void InstallPlannerHook() { next_planner = ReplaceHook(planner_hook, PlanQuery, standard_planner); }

}  // namespace shellcube::postgres
