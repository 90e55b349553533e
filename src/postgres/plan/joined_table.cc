#include "postgres/plan/joined_table.h"

#include "postgres/compile/operand.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/tables.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

bool relies_on_data = false;

// The condition with its joined side second, if the join can be made by looking values up.
Node* AsEquality(Node* condition, int varno) {
  const OpExpr* test = BinaryOperation(condition);
  if (test == nullptr || BuiltinOperatorName(test->opno) != "=") return nullptr;
  Node* facts = Nth(test->args, 0);
  Node* joined = Nth(test->args, 1);
  if (OnlyJoinedTable(facts) == varno) std::swap(facts, joined);
  const Oid family = ComparisonFamily(exprType(facts));
  if (OnlyJoinedTable(joined) != varno || ReadsJoinedTable(facts) || !DependsOnFacts(facts) ||
      !OidIsValid(family) || family == FLOAT8OID || family != ComparisonFamily(exprType(joined)) ||
      (family == TEXTOID && !SortsBytewise(test->inputcollid))) {
    return nullptr;
  }
  OpExpr* ordered = Shallow(test);
  ordered->opno = facts == Nth(test->args, 0) ? test->opno : get_commutator(test->opno);
  ordered->opfuncid = get_opcode(ordered->opno);
  ordered->args = ListOf(facts, joined);
  return AsNode(ordered);
}

// The columns that are themselves one side of an equality, as Vars of a query of their table alone.
List* KeyColumns(const JoinedTable& table, List*& operators) {
  List* columns = NIL;
  for (const auto* test : Each<OpExpr>(table.equalities)) {
    const auto* column = As<Var>(WithoutRelabel(Nth(test->args, 1)));
    if (column == nullptr) continue;
    columns = lappend(columns, WithVarno(*column, 1));
    operators = lappend_oid(operators, test->opno);
  }
  return columns;
}

bool IsProvablyUnique(const RangeTblEntry& entry, const JoinedTable& table) {
  List* operators = NIL;
  List* numbers = NIL;
  Bitmapset* attributes = nullptr;
  for (const auto* column : Each<Var>(KeyColumns(table, operators))) {
    numbers = lappend_int(numbers, column->varattno);
    attributes = bms_add_member(attributes, column->varattno - FirstLowInvalidHeapAttributeNumber);
  }
  if (entry.rtekind == RTE_SUBQUERY)
    return query_is_distinct_for(entry.subquery, numbers, operators);
  if (entry.rtekind != RTE_RELATION) return false;
  Relation relation = table_open(entry.relid, NoLock);
  const Bitmapset* key = RelationGetIndexAttrBitmap(relation, INDEX_ATTR_BITMAP_PRIMARY_KEY);
  const bool is_keyed = key != nullptr && !relation->rd_rel->relhassubclass &&
                        OidIsValid(RelationGetPrimaryKeyIndex(relation, false));
  table_close(relation, NoLock);
  return is_keyed && bms_is_subset(key, attributes);
}

// Analysts seldom declare keys, so this looks at the rows. The executor checks them again.
bool IsUniqueNow(const Query& query, RangeTblEntry* entry, const JoinedTable& table) {
  List* operators = NIL;
  List* columns = KeyColumns(table, operators);
  Query* keys = SelectFrom(query, entry, RowOf(columns));
  if (!CanRunAlone(*keys) || ReadsFacts(AsNode(keys))) return false;
  List* complete = NIL;
  for (Node* column : Each(columns)) complete = lappend(complete, IsNotNullTest(column));
  keys->jointree->quals = Conjunction(complete);
  Query* distinct = Copy(keys);
  MakeDistinct(*distinct);
  relies_on_data = true;
  return CountRows(keys) == CountRows(distinct);
}

// Whether a fact that matches several of the table's rows can be counted by passes and weights.
bool ToleratesRepeats(const Request& request, int varno) {
  const auto is_mixed = [&](Node* node) {
    return HasVarno(node, varno) && OnlyJoinedTable(node) != varno;
  };
  if (std::ranges::any_of(Each(request.filter), is_mixed)) return false;
  for (int position = 0; position < list_length(request.keys); ++position) {
    Node* key = Nth(request.keys, position);
    const auto has_key = [&](const List* set) { return list_member_int(set, position); };
    if (is_mixed(key) ||
        (HasVarno(key, varno) && !std::ranges::all_of(Each<List>(request.sets), has_key))) {
      return false;
    }
  }
  return std::ranges::all_of(Each(request.outputs), [&](Node* output) {
    const auto* call = As<Aggref>(output);
    return call == nullptr ||
           (!HasVarno(output, varno) && StatisticOf(*call) <= Statistic::kAverage);
  });
}

// The table's columns by attribute number, with NULLs for those that aren't read.
List* FieldsRead(const Request& request, const JoinedTable& table) {
  List* fields = NIL;
  for (const auto* var : Each<Var>(JoinedVars(request, table))) {
    while (list_length(fields) < var->varattno)
      fields = lappend(fields, makeBoolConst(false, true));
    list_nth_cell(fields, var->varattno - 1)->ptr_value = WithVarno(*var, 1);
  }
  return fields;
}

// Whether PostgreSQL can gather its rows without fetching raw facts.
bool IsGatherable(const RangeTblEntry& entry) {
  if (entry.rtekind == RTE_SUBQUERY && ReadsFacts(AsNode(entry.subquery))) {
    const Query& query = *entry.subquery;
    return IsGrouped(query) || query.distinctClause != NIL || query.limitCount != nullptr;
  }
  return !IsFactTable(entry) && entry.securityQuals == NIL && !entry.self_reference &&
         !entry.lateral;
}

// Moves the equalities out of `conditions`.
List* TakeEqualities(List*& conditions, int varno) {
  List* equalities = NIL;
  for (Node* condition : Each(std::exchange(conditions, NIL))) {
    Node* equality = AsEquality(condition, varno);
    List*& list = equality != nullptr ? equalities : conditions;
    list = lappend(list, equality != nullptr ? equality : condition);
  }
  return equalities;
}

// x = other.y implies x = ANY (ARRAY(SELECT y FROM other)). Null if that is no use, or not safe.
Node* ImpliedList(const Query& query, Node* condition) {
  const OpExpr* test = BinaryOperation(condition);
  if (test == nullptr || BuiltinOperatorName(test->opno) != "=") return nullptr;
  for (const int side : {0, 1}) {
    const auto* facts = As<Var>(Nth(test->args, side));
    Node* element = Nth(test->args, 1 - side);
    const auto* other = As<Var>(WithoutRelabel(element));
    if (facts == nullptr || other == nullptr || facts->varlevelsup != 0 || other->varlevelsup != 0)
      continue;
    RangeTblEntry* entry = rt_fetch(other->varno, query.rtable);
    RangeTblEntry* source = rt_fetch(facts->varno, query.rtable);
    const bool is_of_facts =
        source->rtekind != RTE_CTE && !IsGatherable(*source) && ReadsFacts(AsNode(ListOf(source)));
    if (!is_of_facts || entry->rtekind != RTE_RELATION || entry->tablesample != nullptr ||
        !IsGatherable(*entry))
      continue;
    Node* array =
        ListFrom(SelectFrom(query, entry, AsNode(WithVarno(*other, 1))), exprType(element));
    if (array == nullptr) continue;
    return ArrayTest(side == 0 ? test->opno : get_commutator(test->opno), test->inputcollid, true,
                     Copy(Nth(test->args, side)), array);
  }
  return nullptr;
}

void Narrow(Query& query, Node* item) {
  Node** condition = nullptr;
  if (auto* list = As<FromExpr>(item)) {
    for (Node* member : Each(list->fromlist)) Narrow(query, member);
    condition = &list->quals;
  } else if (auto* join = As<JoinExpr>(item)) {
    Narrow(query, join->larg);
    Narrow(query, join->rarg);
    if (join->jointype != JOIN_FULL) condition = &join->quals;
  }
  for (Node* conjunct : Each(condition != nullptr ? Conjuncts(*condition) : NIL)) {
    Node* implied = ImpliedList(query, conjunct);
    if (implied == nullptr) continue;
    *condition = make_and_qual(*condition, implied);
    query.hasSubLinks = true;
  }
}

}  // namespace

void AddJoinedTables(const Query& query, Flattener& flattener, Request& request) {
  Vector<JoinedTable> tables;
  for (const JoinedEntry& joined : flattener.joined()) {
    JoinedTable& table =
        tables.emplace_back(kFirstJoinedVarno + static_cast<int>(tables.size()), joined.is_outer);
    table.conditions = AsList(Flattener::Unify(AsNode(joined.conditions)));
    table.equalities =
        TakeEqualities(table.is_outer ? table.conditions : request.filter, table.varno);
  }
  for (const auto& [joined, table] : std::views::zip(flattener.joined(), tables)) {
    RangeTblEntry* entry = rt_fetch(joined.index, query.rtable);
    const char* name = quote_identifier(entry->eref->aliasname);
    const auto is_own = [&](Node* condition) { return OnlyJoinedTable(condition) == table.varno; };
    if (!IsGatherable(*entry) || !std::ranges::all_of(Each(table.conditions), is_own) ||
        contain_volatile_functions(AsNode(joined.conditions))) {
      flattener.Refuse(psprintf("the join with %s", name));
      return;
    }
    table.must_be_unique = !ToleratesRepeats(request, table.varno);
    if (table.must_be_unique && !IsProvablyUnique(*entry, table) &&
        !IsUniqueNow(query, entry, table)) {
      flattener.Refuse(psprintf("this use of %s, where a fact may match several rows", name));
      return;
    }
    table.rows =
        flattener.Lift(ArraySubquery(SelectFrom(query, entry, RowOf(FieldsRead(request, table)))));
    request.joins = lappend(request.joins, Pack(table));
  }
}

bool TakeRelianceOnData() { return std::exchange(relies_on_data, false); }

void NarrowJoinedFacts(Query& query) { Narrow(query, AsNode(query.jointree)); }

}  // namespace shellcube::postgres
