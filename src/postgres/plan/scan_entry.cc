#include "postgres/plan/scan_entry.h"

#include "postgres/execute/plan_nodes.h"
#include "postgres/logical/estimates.h"
#include "postgres/plan/table_sizes.h"

extern "C" {
#include <catalog/pg_inherits.h>
#include <optimizer/cost.h>
}

namespace shellcube::postgres {
namespace {

get_relation_stats_hook_type next_statistics = nullptr;
set_rel_pathlist_hook_type next_pathlist = nullptr;
Oid scan_function = InvalidOid;  // As the last ScanEntry found it.

// SQL can't call it, since it has no way to write an argument of type internal.
Oid ScanFunction() {
  const Oid argument = INTERNALOID;
  return GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum("scan"),
                         PointerGetDatum(buildoidvector(&argument, 1)),
                         ObjectIdGetDatum(get_namespace_oid("shellcube", false)));
}

char* ColumnName(Oid table, Node* expression) {
  if (const auto* call = As<Aggref>(expression)) return FunctionName(call->aggfnoid);
  const auto* var = As<Var>(expression);
  if (var != nullptr && var->varno == kFactsVarno) return get_attname(table, var->varattno, false);
  return pstrdup(IsA(expression, GroupingFunc) ? "grouping" : "key");
}

RangeTblEntry* ScanEntry(const Request& request, List* arguments) {
  Request* carried = Shallow(&request);
  for (int number = 1; number <= list_length(arguments); ++number) {
    if (!ArgumentMayFail(Nth(arguments, number - 1)))
      carried->safe_arguments = lappend_int(carried->safe_arguments, number);
  }
  Const* carrier =
      makeConst(INTERNALOID, -1, InvalidOid, sizeof(Datum), PointerGetDatum(carried), false, true);
  FuncExpr* call =
      makeFuncExpr(scan_function = ScanFunction(), RECORDOID, lcons(carrier, arguments), InvalidOid,
                   InvalidOid, COERCE_EXPLICIT_CALL);
  call->funcretset = true;
  RangeTblFunction* function = makeNode(RangeTblFunction);
  function->funcexpr = AsNode(call);
  for (Node* column : Each(list_concat_copy(request.keys, request.outputs))) {
    ++function->funccolcount;
    function->funccolnames =
        lappend(function->funccolnames, makeString(ColumnName(request.table, column)));
    function->funccoltypes = lappend_oid(function->funccoltypes, exprType(column));
    function->funccoltypmods = lappend_int(function->funccoltypmods, exprTypmod(column));
    function->funccolcollations = lappend_oid(function->funccolcollations, exprCollation(column));
  }
  RangeTblEntry* entry = makeNode(RangeTblEntry);
  entry->rtekind = RTE_FUNCTION;
  entry->functions = ListOf(function);
  entry->eref = makeAlias("facts", function->funccolnames);
  entry->inFromCl = true;
  return entry;
}

RangeTblEntry* UnreadEntry(Oid relation, const RangeTblEntry& like) {
  RangeTblEntry* entry = makeNode(RangeTblEntry);
  entry->rtekind = RTE_RELATION;
  entry->relid = relation;
  entry->relkind = get_rel_relkind(relation);
  entry->rellockmode = like.rellockmode;
  entry->eref = makeAlias(like.eref->aliasname, NIL);
  return entry;
}

// The executor locks and checks every entry that names a relation, whether or not the plan reads
// it. Supplied rows are planned only once the statement has its snapshot, and that is too late to
// lock their partitions: a TRUNCATE shows in older snapshots too.
void CollectRelations(Node* node, bool with_children, List*& entries, List*& permissions) {
  if (const auto* query = As<Query>(node)) {
    for (auto* entry : Each<RangeTblEntry>(query->rtable)) {
      if (entry->perminfoindex == 0 && entry->rtekind != RTE_RELATION) continue;
      RangeTblEntry* check = UnreadEntry(entry->relid, *entry);
      entries = lappend(entries, check);
      if (entry->perminfoindex == 0) continue;
      permissions = lappend(permissions, Copy(getRTEPermissionInfo(query->rteperminfos, entry)));
      check->perminfoindex = list_length(permissions);
      if (!with_children || !entry->inh) continue;
      for (const ListCell& table :
           Cells(find_all_inheritors(entry->relid, entry->rellockmode, nullptr)).subspan(1))
        entries = lappend(entries, UnreadEntry(table.oid_value, *entry));
    }
  }
  ForEachChildWithQueries(
      node, [&](Node* child) { CollectRelations(child, with_children, entries, permissions); });
}

// The arguments of the call that ScanEntry made, if the entry is one of those.
List* CarriedArguments(const RangeTblEntry& entry) {
  if (entry.rtekind != RTE_FUNCTION) return NIL;
  const auto* call = As<FuncExpr>(Nth<RangeTblFunction>(entry.functions, 0)->funcexpr);
  const auto* carrier =
      call != nullptr && call->args != NIL ? As<Const>(Nth(call->args, 0)) : nullptr;

  const bool is_ours = carrier != nullptr && carrier->consttype == INTERNALOID &&
                       !carrier->constisnull && call->funcid == scan_function;
  return is_ours ? call->args : NIL;
}

Request& CarriedRequest(const List* arguments) {
  return *reinterpret_cast<Request*>(DatumGetPointer(Nth<Const>(arguments, 0)->constvalue));
}

// A condition on the keys of a grouped view also holds for the facts behind them. One that has
// parameters may cost a request for each outer row, so it is used only to keep facts from failing.
void FilterByKeys(Request& request, const List* conditions, Index relation, List*& arguments) {
  for (Node* condition : Each(request.sets != NIL ? conditions : NIL)) {
    bool is_over_keys = contain_var_clause(condition);
    List* needed = list_copy(arguments);
    const auto over_facts = [&](this auto self, Node* node) -> Node* {
      if (IsA(node, Param) && MayFailAtAnyDepth(AsNode(RowExpressions(request))))
        return ArgumentFor(node, needed);
      const auto* var = As<Var>(node);
      is_over_keys =
          is_over_keys && (var == nullptr ? IsScalarStep(node)
                                          : std::cmp_equal(var->varno, relation) &&
                                                IsInEverySet(request, var->varattno - 1));
      if (!is_over_keys) return node;
      return var != nullptr ? Nth(request.keys, var->varattno - 1) : MapChildren(node, self);
    };
    Node* filter = over_facts(condition);
    if (!is_over_keys ||
        (ReadsJoinedTable(WithInputs(request, filter)) && OnlyJoinedTable(filter) == 0))
      continue;
    request.filter = lappend(list_copy(request.filter), filter);
    arguments = needed;
  }
}

Plan* PlanScan(PlannerInfo* root, RelOptInfo* relation, CustomPath* /*path*/, List* targets,
               List* clauses, List* /*children*/) {
  List* arguments = CarriedArguments(*planner_rt_fetch(relation->relid, root));
  Request request = CarriedRequest(arguments);
  CustomScan* scan = makeNode(CustomScan);
  scan->methods = &kCustomScanMethods;
  scan->flags = CUSTOMPATH_SUPPORT_PROJECTION;
  scan->scan.plan.targetlist = targets;
  scan->scan.plan.qual = extract_actual_clauses(clauses, false);
  scan->custom_exprs = list_copy_tail(arguments, 1);

  FilterByKeys(request, scan->scan.plan.qual, relation->relid, scan->custom_exprs);

  Bitmapset* used = nullptr;
  pull_varattnos(AsNode(ListOf(relation->reltarget->exprs, scan->scan.plan.qual)), relation->relid,
                 &used);
  const auto is_used = [&](int attribute) {
    return bms_is_member(attribute - FirstLowInvalidHeapAttributeNumber, used) ||
           std::ranges::contains(
               Each<SortGroupClause>(request.order), attribute - 1,
               [](const auto* clause) { return static_cast<int>(clause->tleSortGroupRef); });
  };
  int position = 0;
  for (List** part : {&request.keys, &request.outputs}) {
    *part = list_copy(*part);
    for (ListCell& cell : Cells(*part)) {
      auto* column = As<Var>(ScanColumn(position++, AsNode(cell.ptr_value), 0));
      column->varno = static_cast<int>(column->varnosyn = relation->relid);
      scan->custom_scan_tlist =
          lappend(scan->custom_scan_tlist,
                  makeTargetEntry(AsExpr(column), column->varattno, nullptr, false));
      // A view or a subquery may offer more than is read. Keys still make the groups.
      const bool groups = part == &request.keys && request.sets != NIL;
      if (!groups && !is_used(position)) cell.ptr_value = NullLike(AsNode(cell.ptr_value));
    }
  }
  // A statement that changes or locks rows keeps each whole, in case it must test them again.
  if (is_used(InvalidAttrNumber)) {
    Var* row =
        makeVar(static_cast<int>(relation->relid), InvalidAttrNumber, RECORDOID, -1, InvalidOid, 0);
    scan->custom_scan_tlist = lappend(
        scan->custom_scan_tlist,
        makeTargetEntry(AsExpr(row), static_cast<AttrNumber>(position + 1), nullptr, false));
  }
  scan->custom_private = Pack(request);
  return &scan->scan.plan;
}

constexpr CustomPathMethods kPathMethods{.CustomName = "Shellcube", .PlanCustomPath = PlanScan};

void ReplacePaths(PlannerInfo* root, RelOptInfo* relation, Index index, RangeTblEntry* entry) {
  if (next_pathlist != nullptr) next_pathlist(root, relation, index, entry);
  const List* arguments = CarriedArguments(*entry);
  if (arguments == NIL || IS_DUMMY_REL(relation)) return;
  const Request& request = CarriedRequest(arguments);
  // With no join to plan, PostgreSQL's guess for any function will do.
  if (OffersSizes()) {
    relation->tuples = Entered([&] { return request.size->Rows(); });
  } else if (request.keys == NIL && request.sets != NIL) {
    relation->tuples = 1;
  }
  set_baserel_size_estimates(root, relation);
  CustomPath* scan = makeNode(CustomPath);
  scan->methods = &kPathMethods;
  scan->flags = CUSTOMPATH_SUPPORT_PROJECTION;
  scan->path.pathtype = T_CustomScan;
  scan->path.parent = relation;
  scan->path.pathtarget = relation->reltarget;
  scan->path.param_info = get_baserel_parampathinfo(root, relation, relation->lateral_relids);
  scan->path.rows = relation->rows;
  scan->path.startup_cost = kRequestCost;
  scan->path.total_cost = kRequestCost + (relation->rows * cpu_tuple_cost);
  relation->pathlist = ListOf(scan);
  relation->partial_pathlist = NIL;
}

bool DescribeKey(PlannerInfo* root, RangeTblEntry* entry, AttrNumber attribute,
                 VariableStatData* found) {
  const Request* request = OffersSizes() ? RequestIn(*entry) : nullptr;
  if (request == nullptr || attribute <= 0 || attribute > list_length(request->keys))
    return next_statistics != nullptr && next_statistics(root, entry, attribute, found);
  SetDistinctValues(*found, Entered([&] { return request->size->ValuesOf(attribute - 1); }));
  return true;
}

}  // namespace

void InstallScanPaths() {
  next_pathlist = std::exchange(set_rel_pathlist_hook, ReplacePaths);
  next_statistics = std::exchange(get_relation_stats_hook, DescribeKey);
}

Request* RequestIn(const RangeTblEntry& entry) {
  const List* arguments = CarriedArguments(entry);
  return arguments != NIL ? &CarriedRequest(arguments) : nullptr;
}

Node* ScanColumn(int position, Node* expression, Index levels_up) {
  return AsNode(makeVar(kScanIndex, static_cast<AttrNumber>(position + 1), exprType(expression),
                        exprTypmod(expression), exprCollation(expression), levels_up));
}

void ScanInstead(Query& query, const Request& request, List* arguments, Node* condition,
                 RangeTblEntry* group) {
  List* entries = ListOf(ScanEntry(request, arguments));
  if (group != nullptr) entries = lappend(entries, group);
  List* permissions = NIL;
  CollectRelations(AsNode(&query), request.supplied != NIL, entries, permissions);
  RangeTblRef* reference = makeNode(RangeTblRef);
  reference->rtindex = kScanIndex;
  query.rtable = entries;
  query.rteperminfos = permissions;
  query.jointree = makeFromExpr(ListOf(reference), condition);
  query.hasGroupRTE = group != nullptr;
  query.hasSubLinks = query.hasSubLinks || checkExprHasSubLink(AsNode(arguments));
}

}  // namespace shellcube::postgres
