#include "postgres/plan/joined_table.h"

#include "postgres/compile/operand.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/switches.h"
#include "postgres/plan/table_sizes.h"
#include "postgres/plan/tables.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

constexpr std::uint64_t kMostRowPasses = 64;

// Whether PostgreSQL would need about as many rows as there are facts, to make the join itself.
bool DefeatsPartialGroups(const Request& request, int varno) {
  const auto reads_measure = [](this auto self, Node* node) -> bool {
    const auto* var = As<Var>(node);
    return var == nullptr ? AnyChild(node, self)
                          : var->varno == kFactsVarno &&
                                (var->vartype == NUMERICOID || var->vartype == FLOAT8OID);
  };
  return std::ranges::any_of(Each(RowExpressions(request)), [&](Node* list) {
    return std::ranges::any_of(Each(AsList(list)), [&](Node* node) {
      const auto* call = As<Aggref>(node);
      Node* whole = WithInputs(request, node);
      return (call != nullptr &&
              (call->aggdistinct != NIL || StatisticOf(*call) > Statistic::kAverage)) ||
             (HasVarno(whole, varno) && reads_measure(whole));
    });
  });
}

// The same expression in a query of the joined table alone.
Node* OverSource(Node* node) {
  const auto* var = As<Var>(node);
  return var != nullptr ? AsNode(WithVarno(*var, 1)) : MapChildren(node, OverSource);
}

// SELECT keys ... GROUP BY keys HAVING count(*) > 1 LIMIT 1. Null if a key has no order.
Query* RepeatedKey(const Query& source, const List* keys, List* conditions) {
  Query* query = Selecting(source, nullptr, conditions);
  if (!GroupBy(*query, keys)) return nullptr;
  query->havingQual = Operator(">", AsNode(AggregateCall(F_COUNT_, NIL)), BigintConstant(1));
  query->limitCount = BigintConstant(1);
  return query;
}

bool IsProvablyUnique(const JoinedEntry& joined) {
  List* operators = NIL;
  List* numbers = NIL;
  Bitmapset* attributes = nullptr;
  for (const List* key : Each<List>(joined.table.keys)) {
    const auto* column = As<Var>(WithoutRelabel(UnpackKey(key).joined));
    if (column == nullptr) continue;
    operators =
        lappend_oid(operators, lookup_type_cache(column->vartype, TYPECACHE_EQ_OPR)->eq_opr);
    numbers = lappend_int(numbers, column->varattno);
    attributes = bms_add_member(attributes, column->varattno - FirstLowInvalidHeapAttributeNumber);
  }
  const auto& entry = *Nth<RangeTblEntry>(joined.source->rtable, 0);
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

bool IsUniqueNow(const JoinedEntry& joined, const List* conditions) {
  List* fields = NIL;
  List* filter = NIL;
  for (Node* condition : Each(list_concat_copy(conditions, joined.filter))) {
    if (IsSelfContained(condition) && !MayFail(condition))
      filter = lappend(filter, OverSource(condition));
  }
  for (const JoinKey key : Each<List>(joined.table.keys) | std::views::transform(UnpackKey)) {
    if (MayFail(key.joined)) continue;
    fields = lappend(fields, OverSource(key.joined));
    if (!key.matches_null) filter = lappend(filter, IsNotNullTest(OverSource(key.joined)));
  }
  Query* repeated = RepeatedKey(*joined.source, fields, filter);
  return repeated != nullptr && CanRunAlone(*repeated) &&
         (joined.is_small_table || !ReadsFacts(AsNode(repeated))) &&
         HoldsWhenRun([&] { return CountRows(repeated) == 0; });
}

// A query of all the values that `other` may have, if it is a level that has few of those of a
// large loaded table's `column`. Otherwise null.
Query* FewKeys(const Query& query, const Var& column, const Var& other) {
  constexpr double kManyKeys = 50'000;  // Streaming them takes longer than listing a level.
  const RangeTblEntry& table = *rt_fetch(column.varno, query.rtable);
  const std::optional<TableColumn> origin = TableColumnOf(query, other.varno, other.varattno);
  if (!IsFactTable(table) || column.varattno <= 0 || !origin || !IsFactTable(*origin->entry) ||
      ValuesIn(table.relid, column.varattno) <
          std::max(kManyKeys, 4 * ValuesIn(origin->entry->relid, origin->attribute)))
    return nullptr;
  Var* key = WithVarno(other, 1);
  key->varattno = key->varattnosyn = origin->attribute;
  return SelectFrom(*origin->query, origin->entry, AsNode(key));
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
    const bool is_own =
        entry->rtekind == RTE_RELATION && entry->tablesample == nullptr && IsGatherable(*entry);
    if (!is_of_facts) continue;
    Query* keys = is_own ? SelectFrom(query, entry, AsNode(WithVarno(*other, 1)))
                         : FewKeys(query, *facts, *other);
    Node* array = keys != nullptr ? ListFrom(keys, exprType(element)) : nullptr;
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

bool StandsAlone(const RangeTblEntry& entry) {
  return entry.securityQuals == NIL && !entry.self_reference && !entry.lateral;
}

bool IsGatherable(const RangeTblEntry& entry) {
  if (entry.rtekind == RTE_SUBQUERY && ReadsFacts(AsNode(entry.subquery))) {
    const Query& query = *entry.subquery;
    return IsGrouped(query) || query.distinctClause != NIL || query.limitCount != nullptr;
  }
  return !IsFactTable(entry) && StandsAlone(entry);
}

std::optional<TableColumn> TableColumnOf(const Query& query, int index, AttrNumber attribute) {
  RangeTblEntry* entry = rt_fetch(index, query.rtable);
  if (attribute <= 0 || entry->security_barrier) return std::nullopt;
  if (entry->rtekind == RTE_RELATION) return TableColumn{&query, entry, attribute};
  const Query* owner = entry->rtekind == RTE_SUBQUERY ? entry->subquery : &query;
  const Var* var = nullptr;
  if (entry->rtekind == RTE_GROUP) var = As<Var>(Nth(entry->groupexprs, attribute - 1));
  if (entry->rtekind == RTE_SUBQUERY && owner->setOperations == nullptr)
    var = As<Var>(get_tle_by_resno(owner->targetList, attribute)->expr);
  if (var == nullptr || var->varlevelsup != 0) return std::nullopt;
  return TableColumnOf(*owner, var->varno, var->varattno);
}

std::optional<JoinKey> AsJoinKey(Node* condition, int varno) {
  const std::optional<Equality> equality = AsEquality(condition);
  if (!equality) return std::nullopt;
  const OpExpr& test = *equality->test;
  JoinKey key{.facts = Nth(test.args, 0),
              .joined = Nth(test.args, 1),
              .matches_null = equality->matches_null};
  if (OnlyJoinedTable(key.facts) == varno) std::swap(key.facts, key.joined);
  const Oid family = ComparisonFamily(exprType(key.facts));
  if (OnlyJoinedTable(key.joined) != varno || !DependsOnFacts(key.facts) || !OidIsValid(family) ||
      family == FLOAT8OID || family != ComparisonFamily(exprType(key.joined)) ||
      (family == TEXTOID && !SortsBytewise(test.inputcollid))) {
    return std::nullopt;
  }
  return key;
}

Var* MatchColumn(const JoinedEntry& joined) {
  const int columns = list_length(Nth<RangeTblEntry>(joined.source->rtable, 0)->eref->colnames);
  return makeVar(joined.table.varno, static_cast<AttrNumber>(columns + 1), BOOLOID, -1, InvalidOid,
                 0);
}

// A field's place is its attribute number, so those that aren't read are NULLs.
Node* RowsOf(const JoinedEntry& joined, const List* columns) {
  List* fields = NIL;
  for (auto* var : Each<Var>(columns)) {
    while (list_length(fields) < var->varattno)
      fields = lappend(fields, makeBoolConst(false, true));
    list_nth_cell(fields, var->varattno - 1)->ptr_value =
        equal(var, MatchColumn(joined)) ? makeBoolConst(true, false) : OverSource(AsNode(var));
  }
  return ArraySubquery(Selecting(*joined.source, RowOf(fields), joined.filter));
}

bool HasUniqueKeys(const JoinedEntry& joined, const List* conditions) {
  return IsProvablyUnique(joined) || IsUniqueNow(joined, conditions);
}

bool ToleratesRepeats(const Request& request, int varno) {
  const auto reads_table = [&](Node* node) { return HasVarno(WithInputs(request, node), varno); };
  const auto is_mixed = [&](Node* node) {
    return reads_table(node) && OnlyJoinedTable(node) != varno;
  };
  if (std::ranges::any_of(Each(request.filter), is_mixed)) return false;
  for (int position = 0; position < list_length(request.keys); ++position) {
    Node* key = Nth(request.keys, position);
    if (is_mixed(key) || (reads_table(key) && !IsInEverySet(request, position))) {
      return false;
    }
  }
  return std::ranges::all_of(Each(request.outputs), [&](Node* output) {
    const auto* call = As<Aggref>(output);
    return call == nullptr || (!reads_table(output) && StatisticOf(*call) <= Statistic::kAverage);
  });
}

bool SuitsPassForEachRow(const Request& request, const JoinedEntry& joined,
                         const List* conditions) {
  const int varno = joined.table.varno;
  if (joined.table.is_outer || joined.table.keys != NIL || !DefeatsPartialGroups(request, varno))
    return false;
  JoinedEntry by_groups = joined;
  for (int position = 0; position < list_length(request.keys); ++position) {
    Node* key = Nth(request.keys, position);
    if (OnlyJoinedTable(key) != varno || !IsInEverySet(request, position)) continue;
    by_groups.table.keys = lappend(
        by_groups.table.keys, Pack(JoinKey{.facts = key, .joined = key, .matches_null = true}));
  }
  Query* first_rows = Selecting(*joined.source, RowOf(NIL), NIL);
  first_rows->limitCount = BigintConstant(kMostRowPasses + 1);
  return by_groups.table.keys != NIL && CanRunAlone(*first_rows) &&
         (joined.is_small_table || !ReadsFacts(AsNode(first_rows))) &&
         CountRows(first_rows) <= kMostRowPasses && HasUniqueKeys(by_groups, conditions);
}

void NarrowJoinedFacts(Query& query) {
  if (IsEnabled(PlannerPass::kNarrowJoins)) Narrow(query, AsNode(query.jointree));
}

}  // namespace shellcube::postgres
