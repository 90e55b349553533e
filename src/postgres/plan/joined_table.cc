#include "postgres/plan/joined_table.h"

#include "postgres/compile/operand.h"
#include "postgres/plan/tables.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

// The condition with its joined side second, if the join can be made by looking values up.
Node* AsJoinCondition(Node* condition) {
  const OpExpr* test = BinaryOperation(condition);
  if (test == nullptr || BuiltinOperatorName(test->opno) != "=") return nullptr;
  Node* facts = Nth(test->args, 0);
  Node* joined = Nth(test->args, 1);
  if (IsJoinedOnly(facts)) std::swap(facts, joined);
  const Oid family = ComparisonFamily(exprType(facts));
  if (!IsJoinedOnly(joined) || HasVarno(facts, kJoinedVarno) || !OidIsValid(family) ||
      family == FLOAT8OID || family != ComparisonFamily(exprType(joined)) ||
      (family == TEXTOID && !SortsBytewise(test->inputcollid))) {
    return nullptr;
  }
  OpExpr* ordered = Shallow(test);
  ordered->opno = facts == Nth(test->args, 0) ? test->opno : get_commutator(test->opno);
  ordered->opfuncid = get_opcode(ordered->opno);
  ordered->args = ListOf(facts, joined);
  return AsNode(ordered);
}

// Whether a fact can match at most one row.
bool IsUnique(const RangeTblEntry& entry, const List* conditions) {
  List* columns = NIL;
  List* operators = NIL;
  Bitmapset* attributes = nullptr;
  for (const auto* test : Each<OpExpr>(conditions)) {
    const auto* column = As<Var>(Nth(test->args, 1));
    if (column == nullptr) continue;
    columns = lappend_int(columns, column->varattno);
    operators = lappend_oid(operators, test->opno);
    attributes = bms_add_member(attributes, column->varattno - FirstLowInvalidHeapAttributeNumber);
  }
  if (entry.rtekind == RTE_SUBQUERY) {
    const Query& query = *entry.subquery;
    const bool is_one_row = query.rtable == NIL && !query.hasTargetSRFs && !IsGrouped(query);
    return is_one_row || query_is_distinct_for(entry.subquery, columns, operators);
  }
  if (entry.rtekind != RTE_RELATION) return false;
  Relation relation = table_open(entry.relid, NoLock);
  const Bitmapset* key = RelationGetIndexAttrBitmap(relation, INDEX_ATTR_BITMAP_PRIMARY_KEY);
  const bool is_keyed = key != nullptr && !relation->rd_rel->relhassubclass &&
                        OidIsValid(RelationGetPrimaryKeyIndex(relation, false));
  table_close(relation, NoLock);
  return is_keyed && bms_is_subset(key, attributes);
}

// Whether a fact that matches several rows can be counted by passes and weights.
bool ToleratesRepeats(const Request& request) {
  const auto is_mixed = [](Node* node) {
    return HasVarno(node, kJoinedVarno) && !IsJoinedOnly(node);
  };
  if (std::ranges::any_of(Each(request.filter), is_mixed)) return false;
  for (int position = 0; position < list_length(request.keys); ++position) {
    Node* key = Nth(request.keys, position);
    const auto has_key = [&](const List* set) { return list_member_int(set, position); };
    if (is_mixed(key) ||
        (IsJoinedOnly(key) && !std::ranges::all_of(Each<List>(request.sets), has_key))) {
      return false;
    }
  }
  return std::ranges::all_of(Each(request.outputs), [](Node* output) {
    const auto* call = As<Aggref>(output);
    return call == nullptr ||
           (!HasVarno(output, kJoinedVarno) && StatisticOf(*call) <= Statistic::kAverage);
  });
}

// The joined Vars by attribute number, with NULLs for those that aren't read.
void CollectFields(Node* node, List*& fields) {
  const auto* var = As<Var>(node);
  if (var == nullptr || var->varno != kJoinedVarno) {
    return ForEachChild(node, [&](Node* child) { CollectFields(child, fields); });
  }
  while (list_length(fields) < var->varattno) fields = lappend(fields, makeBoolConst(false, true));
  list_nth_cell(fields, var->varattno - 1)->ptr_value =
      makeVar(1, var->varattno, var->vartype, var->vartypmod, var->varcollid, 0);
}

// ARRAY(SELECT ROW(fields) FROM entry).
Node* AllRows(const Query& outer, RangeTblEntry* entry, List* fields) {
  Query* query = makeNode(Query);
  query->commandType = CMD_SELECT;
  query->canSetTag = true;
  query->hasSubLinks = outer.hasSubLinks;
  query->rtable = ListOf(Copy(entry));
  IncrementVarSublevelsUp_rtable(query->rtable, 1, 0);
  if (entry->perminfoindex != 0) {
    query->rteperminfos = ListOf(Copy(getRTEPermissionInfo(outer.rteperminfos, entry)));
    Nth<RangeTblEntry>(query->rtable, 0)->perminfoindex = 1;
  }
  RangeTblRef* reference = makeNode(RangeTblRef);
  reference->rtindex = 1;
  query->jointree = makeFromExpr(ListOf(reference), nullptr);
  RowExpr* row = makeNode(RowExpr);
  row->args = fields;
  row->row_typeid = RECORDOID;
  row->row_format = COERCE_EXPLICIT_CALL;
  for (int i = 1; i <= list_length(fields); ++i) {
    row->colnames = lappend(row->colnames, makeString(psprintf("f%d", i)));
  }
  query->targetList = ListOf(makeTargetEntry(AsExpr(row), 1, pstrdup("row"), false));
  return ArraySubquery(query);
}

}  // namespace

void AddJoinedTable(const Query& query, Flattener& flattener, Request& request) {
  RangeTblEntry* entry = rt_fetch(flattener.joined(), query.rtable);
  for (Node* condition : Each(std::exchange(request.filter, NIL))) {
    Node* join = AsJoinCondition(condition);
    List*& list = join != nullptr ? request.join_conditions : request.filter;
    list = lappend(list, join != nullptr ? join : condition);
  }
  const bool is_of_facts = entry->rtekind == RTE_SUBQUERY && !IsGrouped(*entry->subquery) &&
                           entry->subquery->distinctClause == NIL &&
                           entry->subquery->limitCount == nullptr &&
                           ReadsFacts(AsNode(entry->subquery));
  const char* name = quote_identifier(entry->eref->aliasname);
  if (IsFactTable(*entry) || is_of_facts || entry->securityQuals != NIL || entry->self_reference) {
    flattener.Refuse(psprintf("the join with %s", name));
  } else if (!IsUnique(*entry, request.join_conditions) && !ToleratesRepeats(request)) {
    flattener.Refuse(
        psprintf("the join with %s, which has no primary key on the joined columns", name));
  } else {
    List* fields = ListOf(makeBoolConst(false, true));
    CollectFields(
        AsNode(ListOf(request.filter, request.keys, request.outputs, request.join_conditions)),
        fields);
    request.joined_rows = flattener.Lift(AllRows(query, entry, fields));
  }
}

}  // namespace shellcube::postgres
