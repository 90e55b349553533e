#include "postgres/plan/subqueries.h"

#include "postgres/plan/tables.h"
#include "postgres/properties.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

// `depth` counts the Queries entered.
bool ReachesOut(Node* node, Index depth) {
  if (const auto* var = As<Var>(node)) return var->varlevelsup >= depth;
  if (const auto* entry = As<RangeTblEntry>(node)) {
    return entry->rtekind == RTE_CTE && entry->ctelevelsup >= depth;
  }
  const Index inner = IsA(node, Query) ? depth + 1 : depth;
  return AnyChild(
      node, [&](Node* child) { return ReachesOut(child, inner); }, QTW_EXAMINE_RTES_BEFORE);
}

bool HasParameters(Node* node) {
  const auto* parameter = As<Param>(node);
  return (parameter != nullptr && parameter->paramkind == PARAM_EXTERN) ||
         AnyChild(node, HasParameters);
}

// The planner isn't given those.
bool ReadsTransitionTable(Node* node) {
  if (const auto* entry = As<RangeTblEntry>(node)) return entry->rtekind == RTE_NAMEDTUPLESTORE;
  return AnyChildWithQueries(node, ReadsTransitionTable, QTW_EXAMINE_RTES_BEFORE);
}

// `depth` counts the Queries between `node` and the one whose aggregates matter.
bool CountsRepeats(Node* node, Index depth) {
  const auto* call = As<Aggref>(node);
  if (call != nullptr && call->agglevelsup == depth) return !IgnoresRepeats(*call);
  const Index inner = IsA(node, Query) ? depth + 1 : depth;
  return AnyChild(node, [&](Node* child) { return CountsRepeats(child, inner); });
}

// `depth` counts the Queries between `node` and the one that has the entry.
bool ReadsWholeRow(Node* node, int index, int depth) {
  if (const auto* var = As<Var>(node))
    return std::cmp_equal(var->varlevelsup, depth) && var->varno == index && var->varattno <= 0;
  const int inner = IsA(node, Query) ? depth + 1 : depth;
  return AnyChild(node, [&](Node* child) { return ReadsWholeRow(child, index, inner); });
}

Query* SelectFromEntry(RangeTblEntry* entry) {
  Query* query = makeNode(Query);
  query->commandType = CMD_SELECT;
  query->canSetTag = true;
  query->rtable = ListOf(entry);
  RangeTblRef* reference = makeNode(RangeTblRef);
  reference->rtindex = 1;
  query->jointree = makeFromExpr(ListOf(reference), nullptr);
  return query;
}

}  // namespace

bool IsPlainSelect(const Query& query) {
  return query.commandType == CMD_SELECT && !query.hasWindowFuncs && !query.hasTargetSRFs &&
         !query.hasDistinctOn && query.groupingSets == NIL && query.limitCount == nullptr &&
         query.limitOffset == nullptr && query.cteList == NIL && query.rowMarks == NIL;
}

bool IsGrouped(const Query& query) {
  return query.hasAggs || query.groupClause != NIL || query.groupingSets != NIL ||
         query.havingQual != nullptr;
}

bool ReachesOut(Node* subquery) { return ReachesOut(subquery, 0); }

bool IgnoresRepeats(const Query& query, bool reader_does) {
  if (IsGrouped(query))
    return !CountsRepeats(AsNode(ListOf(query.targetList, query.havingQual)), 0);
  return !query.hasWindowFuncs && (reader_does || query.distinctClause != NIL);
}

bool ReadsPlan(const Query& subquery, int depth) {
  // `entered` counts the Queries inside the subquery's own query.
  const auto reads = [depth](this auto self, Node* node, Index entered) -> bool {
    std::optional<Index> levels_up;
    if (const auto* var = As<Var>(node)) levels_up = var->varlevelsup;
    if (const auto* call = As<Aggref>(node)) levels_up = call->agglevelsup;
    if (const auto* call = As<GroupingFunc>(node)) levels_up = call->agglevelsup;
    if (levels_up >= entered && std::cmp_less_equal(*levels_up - entered, depth)) return true;
    const Index inner = IsA(node, Query) ? entered + 1 : entered;
    return !IsA(node, Var) && AnyChild(node, [&](Node* child) { return self(child, inner); });
  };
  return reads(AsNode(Shallow(&subquery)), 0);
}

bool ReadsWholeRow(const Query& query, int index) {
  return ReadsWholeRow(AsNode(Shallow(&query)), index, -1);
}

bool HasCorrelatedFacts(Node* expression) {
  const auto* link = As<SubLink>(expression);
  if (link == nullptr) return AnyChild(expression, HasCorrelatedFacts);
  return ReadsFacts(link->subselect) && ReadsPlan(*As<Query>(link->subselect), 0);
}

Query* AtRoot(const Query& subquery, int depth) {
  if (ReadsPlan(subquery, depth)) return nullptr;
  Node* node = AsNode(Copy(Shallow(&subquery)));
  IncrementVarSublevelsUp(node, -depth, 1);
  return As<Query>(node);
}

Node* Inside(Node* expression, int index, const Query& subquery) {
  bool reads_more = false;
  const auto inside = [&](this auto self, Node* node) -> Node* {
    const auto* var = As<Var>(node);
    if (var == nullptr && !IsA(node, SubLink) && !IsA(node, WindowFunc))
      return MapChildren(node, self);
    reads_more = reads_more || var == nullptr || var->varlevelsup != 0 || var->varno != index ||
                 var->varattno <= 0;
    return reads_more ? node
                      : AsNode(Copy(get_tle_by_resno(subquery.targetList, var->varattno)->expr));
  };
  Node* result = inside(expression);
  return reads_more ? nullptr : result;
}

List* ColumnNames(const Query& query) {
  List* names = NIL;
  for (const auto* target : Each<TargetEntry>(query.targetList)) {
    if (target->resjunk) continue;
    names =
        lappend(names, makeString(pstrdup(target->resname != nullptr ? target->resname : "key")));
  }
  return names;
}

Query* SelectFromSubquery(Query* subquery) {
  RangeTblEntry* entry = makeNode(RangeTblEntry);
  entry->rtekind = RTE_SUBQUERY;
  entry->subquery = subquery;
  entry->eref = makeAlias("subquery", ColumnNames(*subquery));
  return SelectFromEntry(entry);
}

Query* SelectFrom(const Query& outer, RangeTblEntry* entry, Node* target) {
  Query* query = SelectFromEntry(Copy(entry));
  query->hasSubLinks = outer.hasSubLinks;
  IncrementVarSublevelsUp_rtable(query->rtable, 1, 0);
  if (entry->perminfoindex != 0) {
    query->rteperminfos = ListOf(Copy(getRTEPermissionInfo(outer.rteperminfos, entry)));
    Nth<RangeTblEntry>(query->rtable, 0)->perminfoindex = 1;
  }
  query->targetList = ListOf(makeTargetEntry(AsExpr(target), 1, pstrdup("element"), false));
  return query;
}

Query* Selecting(const Query& source, Node* target, List* conditions) {
  Query* query = Copy(Shallow(&source));
  query->targetList = ListOf(makeTargetEntry(AsExpr(target), 1, pstrdup("element"), false));
  if (conditions != NIL) query->jointree->quals = Conjunction(Copy(conditions));
  query->hasSubLinks = query->hasSubLinks || checkExprHasSubLink(AsNode(conditions));
  return query;
}

Node* RowOf(List* fields) {
  RowExpr* row = makeNode(RowExpr);
  row->args = fields;
  row->row_typeid = RECORDOID;
  row->row_format = COERCE_EXPLICIT_CALL;
  for (int i = 1; i <= list_length(fields); ++i) {
    row->colnames = lappend(row->colnames, makeString(psprintf("f%d", i)));
  }
  return AsNode(row);
}

Node* ArraySubquery(Query* query) {
  SubLink* array = makeNode(SubLink);
  array->subLinkType = ARRAY_SUBLINK;
  array->subselect = AsNode(query);
  array->location = -1;
  return AsNode(array);
}

SortGroupClause* DefaultOrder(TargetEntry& target, Index reference) {
  SortGroupClause* clause = makeNode(SortGroupClause);
  get_sort_group_operators(exprType(AsNode(target.expr)), false, false, false, &clause->sortop,
                           &clause->eqop, nullptr, &clause->hashable);
  if (!OidIsValid(clause->sortop)) return nullptr;
  clause->tleSortGroupRef = target.ressortgroupref = reference;
  return clause;
}

bool GroupBy(Query& query, const List* keys) {
  RangeTblEntry* group = makeNode(RangeTblEntry);
  group->rtekind = RTE_GROUP;
  group->groupexprs = list_copy(keys);
  query.rtable = lappend(query.rtable, group);
  query.hasGroupRTE = query.hasAggs = true;
  query.targetList = NIL;
  for (AttrNumber number = 1; Node* key : Each(keys)) {
    TargetEntry* target = makeTargetEntry(AsExpr(key), number, pstrdup("key"), false);
    target->expr = AsExpr(makeVarFromTargetEntry(list_length(query.rtable), target));
    query.targetList = lappend(query.targetList, target);
    query.groupClause = lappend(query.groupClause, DefaultOrder(*target, number++));
  }
  group->eref = makeAlias("*GROUP*", ColumnNames(query));
  return !list_member_ptr(query.groupClause, nullptr);
}

void MakeDistinct(Query& query) {
  if (!IsPlainSelect(query) || IsGrouped(query) || query.setOperations != nullptr ||
      query.distinctClause != NIL || query.sortClause != NIL) {
    return;
  }
  SortGroupClause* clause = DefaultOrder(*Nth<TargetEntry>(query.targetList, 0), 1);
  if (clause != nullptr) query.distinctClause = ListOf(clause);
}

Node* ListFrom(Query* query, Oid element_type) {
  Node* element = AsNode(Nth<TargetEntry>(query->targetList, 0)->expr);
  const Oid type = exprType(element);
  if (!OidIsValid(get_array_type(type)) || !OidIsValid(get_array_type(element_type)))
    return nullptr;
  // No comparison tells equal numbers apart, but a pattern may tell equal texts.
  if (ReadsFacts(AsNode(query)) &&
      (HasOneImage(element) || type == NUMERICOID || type == FLOAT8OID))
    MakeDistinct(*query);
  return CastTo(get_array_type(element_type), ArraySubquery(query));
}

Node* ArrayTest(Oid op, Oid collation, bool any, Node* subject, Node* array) {
  ScalarArrayOpExpr* test = makeNode(ScalarArrayOpExpr);
  test->opno = op;
  test->opfuncid = get_opcode(op);
  test->useOr = any;
  test->inputcollid = collation;
  test->args = ListOf(subject, array);
  test->location = -1;
  return AsNode(test);
}

bool CanRunAlone(Query& query) {
  Node* node = AsNode(&query);
  return ActiveSnapshotSet() && !ReachesOut(node) && !HasParameters(node) && IsRepeatable(node) &&
         !ReadsTransitionTable(node);
}

// A volatile function's statement is planned under its caller's snapshot, and run under a new one.
bool HoldsWhenRun(absl::FunctionRef<bool()> test) {
  if (!test()) return false;
  const SnapshotData& active = *GetActiveSnapshot();
  PushCopiedSnapshot(GetTransactionSnapshot());
  UpdateActiveSnapshotCommandId();
  const SnapshotData& fresh = *GetActiveSnapshot();
  const bool holds =
      (fresh.xmax == active.xmax && fresh.xcnt == active.xcnt && fresh.curcid == active.curcid) ||
      test();
  PopActiveSnapshot();
  return holds;
}

std::uint64_t CountRows(Query* query) {
  constexpr const char* kSource = "/* checks a joined table for repeated keys */";
  // Only the hooks give facts their epoch and policies. With no text, they record the client's.
  const bool has_facts = ReadsFacts(AsNode(query));
  const char* source = has_facts ? "" : kSource;
  PlannedStmt* plan = (has_facts ? planner : standard_planner)(Copy(query), source, 0, nullptr);
  QueryDesc* run = CreateQueryDesc(plan, source, GetActiveSnapshot(), InvalidSnapshot,
                                   None_Receiver, nullptr, nullptr, 0);
  (has_facts ? ExecutorStart : standard_ExecutorStart)(run, 0);
  (has_facts ? ExecutorRun : standard_ExecutorRun)(run, ForwardScanDirection, 0);
  const std::uint64_t rows = run->estate->es_processed;
  (has_facts ? ExecutorFinish : standard_ExecutorFinish)(run);
  (has_facts ? ExecutorEnd : standard_ExecutorEnd)(run);
  FreeQueryDesc(run);
  return rows;
}

}  // namespace shellcube::postgres
