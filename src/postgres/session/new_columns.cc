#include "postgres/session/new_columns.h"

#include "postgres/nodes.h"
#include "postgres/session/snapshot.h"

extern "C" {
#include <optimizer/plancat.h>
}

namespace shellcube::postgres {
namespace {

get_relation_info_hook_type next_info = nullptr;
planner_hook_type next_planner = nullptr;

// The planner sizes this array now. For a whole-row reference it later fills in a width for each
// column that the table has by then.
void LeaveRoom(PlannerInfo* root, Oid table, bool is_parent, RelOptInfo* relation) {
  if (relation->fdwroutine != nullptr) {
    relation->attr_widths =
        repalloc0_array(relation->attr_widths, int32, relation->max_attr - relation->min_attr + 1,
                        MaxHeapAttributeNumber - relation->min_attr + 1);
  }
  if (next_info != nullptr) next_info(root, table, is_parent, relation);
}

// A whole-row Var fails if its type has grown by the first row. ROW(...) gains NULLs instead.
Node* WithRowsSpelledOut(Node* node, const RangeTblEntry& table) {
  const auto* var = As<Var>(node);
  if (var == nullptr || var->varattno != InvalidAttrNumber) {
    return MapChildren(node, [&](Node* child) { return WithRowsSpelledOut(child, table); });
  }
  RowExpr* row = makeNode(RowExpr);
  row->row_typeid = var->vartype;
  row->row_format = COERCE_IMPLICIT_CAST;
  row->location = -1;
  expandRTE(Shallow(&table), var->varno, 0, VAR_RETURNING_DEFAULT, -1, /*include_dropped=*/true,
            nullptr, &row->args);
  return AsNode(row);
}

List* MembersOf(Plan* plan) {
  if (IsA(plan, Append)) return castNode(Append, plan)->appendplans;
  if (IsA(plan, MergeAppend)) return castNode(MergeAppend, plan)->mergeplans;
  if (IsA(plan, CustomScan)) return castNode(CustomScan, plan)->custom_plans;
  return IsA(plan, SubqueryScan) ? ListOf(castNode(SubqueryScan, plan)->subplan) : NIL;
}

void SpellOutRows(Plan* plan, const List* tables) {
  if (plan == nullptr) return;
  check_stack_depth();
  if (IsA(plan, ForeignScan) && castNode(ForeignScan, plan)->scan.scanrelid != 0) {
    const RangeTblEntry& table = *rt_fetch(castNode(ForeignScan, plan)->scan.scanrelid, tables);
    if (TableIdOf(table.relid)) {
      plan->targetlist = AsList(WithRowsSpelledOut(AsNode(plan->targetlist), table));
      plan->qual = AsList(WithRowsSpelledOut(AsNode(plan->qual), table));
    }
  }
  SpellOutRows(plan->lefttree, tables);
  SpellOutRows(plan->righttree, tables);
  for (auto* member : Each<Plan>(MembersOf(plan))) SpellOutRows(member, tables);
}

PlannedStmt* PlanQuery(Query* query, const char* source, int options, ParamListInfo parameters) {
  PlannedStmt* statement = next_planner(query, source, options, parameters);
  SpellOutRows(statement->planTree, statement->rtable);
  for (auto* plan : Each<Plan>(statement->subplans)) SpellOutRows(plan, statement->rtable);
  return statement;
}

}  // namespace

void InstallNewColumnsHooks() {
  next_info = std::exchange(get_relation_info_hook, LeaveRoom);
  next_planner = ReplaceHook(planner_hook, PlanQuery, standard_planner);
}

}  // namespace shellcube::postgres
