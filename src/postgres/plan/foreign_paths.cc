#include "postgres/plan/foreign_paths.h"

#include "postgres/execute/plan_nodes.h"
#include "postgres/plan/obstacles.h"
#include "postgres/plan/table_sizes.h"
#include "postgres/plan/tables.h"
#include "postgres/request.h"

namespace shellcube::postgres {
namespace {

// As an entry's obstacle, it marks the scans of a fallback.
constexpr std::string_view kMayFail = "work that may raise an error";

bool IsOfFallback(const PlannerInfo* root, const RelOptInfo* relation) {
  const char* obstacle = ObstacleOf(*planner_rt_fetch(relation->relid, root));
  return obstacle != nullptr && obstacle == kMayFail;
}

void EstimateSize(PlannerInfo* root, RelOptInfo* relation, Oid table) {
  relation->tuples = Entered([&] { return FactsIn(*root, table); });
  relation->rows =
      clamp_row_est(relation->tuples * clauselist_selectivity(root, relation->baserestrictinfo, 0,
                                                              JOIN_INNER, nullptr));
}

void AddPath(PlannerInfo* root, RelOptInfo* relation, Oid /*table*/) {
  add_path(relation, &create_foreignscan_path(root, relation, nullptr, relation->rows, 0,
                                              kRequestCost, kRequestCost + relation->rows, NIL,
                                              relation->lateral_relids, nullptr, NIL, NIL)
                          ->path);
}

bool IsPushable(Node* condition, Index relation) {
  const auto is_local = [&](this auto self, Node* node) -> bool {
    const auto* var = As<Var>(node);
    return IsA(node, PlaceHolderVar) || IsA(node, SubPlan) || IsA(node, AlternativeSubPlan) ||
           (var != nullptr && (var->varattno <= 0 || std::cmp_not_equal(var->varno, relation))) ||
           AnyChild(node, self);
  };
  return !is_local(condition) && !contain_volatile_functions(condition);
}

// Whether it reads the result of an uncorrelated subquery, which runs when it is first needed.
bool RunsSubquery(Node* node, const PlannerInfo* root) {
  const auto* parameter = As<Param>(node);
  if (parameter == nullptr)
    return AnyChild(node, [&](Node* child) { return RunsSubquery(child, root); });
  const auto sets_it = [&](const SubPlan* plan) {
    return list_member_int(plan->setParam, parameter->paramid);
  };
  return root != nullptr && parameter->paramkind == PARAM_EXEC &&
         (std::ranges::any_of(Each<SubPlan>(root->init_plans), sets_it) ||
          RunsSubquery(node, root->parent_root));
}

Node* ForRequest(Node* node, List*& arguments) {
  if (const auto* var = As<Var>(node)) return AsNode(WithVarno(*var, kFactsVarno));
  if (IsA(node, Param)) return ArgumentFor(node, arguments);
  return MapChildren(node, [&](Node* child) { return ForRequest(child, arguments); });
}

List* ColumnsRead(Oid table, Index index, List* expressions) {
  Bitmapset* read = nullptr;
  pull_varattnos(AsNode(expressions), index, &read);
  const auto is_read = [&](int attribute) {
    return bms_is_member(attribute - FirstLowInvalidHeapAttributeNumber, read);
  };
  if (is_read(SelfItemPointerAttributeNumber) || is_read(MinTransactionIdAttributeNumber) ||
      is_read(MaxTransactionIdAttributeNumber) || is_read(MinCommandIdAttributeNumber) ||
      is_read(MaxCommandIdAttributeNumber)) {
    Raise(ERRCODE_FEATURE_NOT_SUPPORTED,
          "facts have no ctid, xmin, xmax, cmin or cmax: number them with row_number()");
  }
  const List* named = pull_var_clause(AsNode(expressions), PVC_RECURSE_PLACEHOLDERS);
  Relation relation = table_open(table, NoLock);
  List* columns = NIL;
  for (int i = 0; i < RelationGetNumberOfAttributes(relation); ++i) {
    const FormData_pg_attribute& column = *TupleDescAttr(RelationGetDescr(relation), i);
    // A view may still name a dropped one, which the compiler refuses.
    if (!is_read(column.attnum) && (column.attisdropped || !is_read(InvalidAttrNumber))) continue;
    Var* key = makeVar(kFactsVarno, column.attnum, column.atttypid, column.atttypmod,
                       column.attcollation, 0);
    // It may have been widened during planning, which the compiler must notice.
    for (const auto* planned : Each<Var>(named)) {
      if (std::cmp_not_equal(planned->varno, index) || planned->varattno != column.attnum) continue;
      key->vartype = planned->vartype;
      key->vartypmod = planned->vartypmod;
    }
    columns = lappend(columns, key);
  }
  table_close(relation, NoLock);
  return columns;
}

ForeignScan* MakePlan(PlannerInfo* root, RelOptInfo* relation, Oid table, ForeignPath* /*path*/,
                      List* targets, List* clauses, Plan* outer) {
  Request request{.table = table, .obstacle = ObstacleOf(*planner_rt_fetch(relation->relid, root))};
  List* local = NIL;
  List* arguments = NIL;
  for (const auto* clause : Each<RestrictInfo>(clauses)) {
    if (clause->pseudoconstant) continue;
    Node* condition = AsNode(clause->clause);
    if (clause->security_level <= relation->baserestrict_min_security &&
        IsPushable(condition, relation->relid) &&
        !(IsOfFallback(root, relation) &&
          (ArgumentMayFail(condition) || RunsSubquery(condition, root)))) {
      request.filter = lappend(request.filter, ForRequest(condition, arguments));
    } else {
      local = lappend(local, condition);
    }
  }
  if (request.obstacle == nullptr && local != NIL)
    request.obstacle = NameOfCondition(Nth(local, 0));
  // `targets` may be every column of the table, whatever is read.
  request.keys = ColumnsRead(table, relation->relid, ListOf(relation->reltarget->exprs, local));
  return make_foreignscan(targets, local, relation->relid, arguments, Pack(request), NIL, NIL,
                          outer);
}

}  // namespace

FdwRoutine* NewWrapper() {
  FdwRoutine* routine = makeNode(FdwRoutine);
  routine->GetForeignRelSize = EstimateSize;
  routine->GetForeignPaths = AddPath;
  routine->GetForeignPlan = MakePlan;
  AddForeignScanMethods(*routine);
  return routine;
}

bool IsOurWrapper(const FdwRoutine& routine) { return routine.GetForeignPlan == MakePlan; }

void PushOnlySafeFilters(Node* node) {
  auto* entry = As<RangeTblEntry>(node);
  if (entry == nullptr)
    return ForEachChildWithQueries(node, PushOnlySafeFilters, QTW_EXAMINE_RTES_BEFORE);
  if (IsFactTable(*entry)) ObstacleOf(*entry) = CString(kMayFail);
}

void BlameScans(const Query& query, const char* obstacle) {
  for (auto* entry : Each<RangeTblEntry>(query.rtable)) {
    if (entry->rtekind == RTE_SUBQUERY) BlameScans(*entry->subquery, obstacle);
    if (IsFactTable(*entry)) ObstacleOf(*entry) = pstrdup(obstacle);
  }
}

}  // namespace shellcube::postgres
