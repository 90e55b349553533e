#include "postgres/plan/entity_counts.h"

#include "postgres/plan/inlining.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/tables.h"
#include "postgres/properties.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

// The only column of the subquery that the outer query doesn't group by.
TargetEntry* OnlyUngroupedColumn(const Query& outer, int index, const Query& inner) {
  const auto& last = *static_cast<RangeTblEntry*>(llast(outer.rtable));
  const List* keys = last.rtekind == RTE_GROUP ? last.groupexprs : NIL;
  TargetEntry* only = nullptr;
  for (auto* target : Each<TargetEntry>(inner.targetList)) {
    if (list_member(keys, makeVarFromTargetEntry(index, target))) continue;
    if (only != nullptr) return nullptr;
    only = target;
  }
  return only;
}

// Collects the aggregates, unless there is one that doesn't count rows.
bool CollectCounts(Node* node, Var* entity, List*& counts) {
  if (IsA(node, SubLink)) return false;
  auto* call = As<Aggref>(node);
  if (call == nullptr)
    return !AnyChild(node, [&](Node* child) { return !CollectCounts(child, entity, counts); });
  counts = lappend(counts, call);
  return call->agglevelsup == 0 && call->aggorder == NIL &&
         (call->aggfnoid == F_COUNT_ ||
          (call->aggfnoid == F_COUNT_ANY && equal(Nth<TargetEntry>(call->args, 0)->expr, entity)));
}

// The operands of ||, however nested, before any cast to text.
List* Concatenated(Node* text) {
  if (IsA(text, CoerceViaIO) && exprType(text) == TEXTOID)
    return ListOf(castNode(CoerceViaIO, text)->arg);
  const OpExpr* both = BinaryOperation(text);
  if (both == nullptr || (both->opfuncid != F_TEXTCAT && both->opfuncid != F_ANYTEXTCAT &&
                          both->opfuncid != F_TEXTANYCAT))
    return ListOf(text);
  return list_concat(Concatenated(Nth(both->args, 0)), Concatenated(Nth(both->args, 1)));
}

// Empty unless it is a constant with no digit.
std::string_view SeparatorOf(Node* piece) {
  const auto* constant = As<Const>(piece);
  if (constant == nullptr || constant->constisnull || constant->consttype != TEXTOID) return "";
  const std::string_view text = TextOf(constant->constvalue);
  return text.find_first_of("0123456789") == std::string_view::npos ? text : "";
}

}  // namespace

// Integers can be read off either end, up to a separator. That leaves at most one other value.
Aggref* AsCountOfRows(const Aggref& call) {
  if (call.aggfnoid != F_COUNT_ANY || call.aggdistinct == NIL || call.aggorder != NIL ||
      !HasOneImage(ArgumentOf(call)))
    return nullptr;
  const List* pieces = Concatenated(ArgumentOf(call));
  if (list_length(pieces) < 3 || list_length(pieces) % 2 == 0) return nullptr;
  List* fields = NIL;
  List* filter = Conjuncts(call.aggfilter);
  Oid other = InvalidOid;
  for (int i = 0; i < list_length(pieces); i += 2) {
    Node* field = Nth(pieces, i);
    const Oid type = exprType(field);
    if (i > 0) {
      const std::string_view separator = SeparatorOf(Nth(pieces, i - 1));
      // After a text, a minus sign may belong to either side.
      if (separator.empty() || (other == TEXTOID && separator.ends_with('-'))) return nullptr;
    }
    if (MayFail(field) || !HasOneImage(field) ||
        (type != INT4OID && type != INT8OID &&
         ((type != DATEOID && type != TEXTOID) || OidIsValid(std::exchange(other, type)))))
      return nullptr;
    fields = lappend(fields, field);
    filter = lappend(filter, IsNotNullTest(field));
  }
  Aggref* count = AggregateCall(F_COUNT_ANY, ListOf(RowOf(fields)));
  count->aggdistinct = ListOf(DefaultOrder(*Nth<TargetEntry>(count->args, 0), 1));
  count->aggfilter = AsExpr(Conjunction(filter));
  return count;
}

bool IsEntity(const Query& query, Node* column) {
  const auto* var = As<Var>(column);
  if (var == nullptr || var->varlevelsup != 0 || var->varattno <= 0) return false;
  // An outer join may make it NULL, which count(DISTINCT) would skip.
  if (list_length(query.rtable) != 1 + int{query.hasGroupRTE}) return false;
  const RangeTblEntry& entry = *rt_fetch(var->varno, query.rtable);
  if (IsFactTable(entry)) return EntityColumn(entry.relid) == var->varattno;
  return entry.rtekind == RTE_SUBQUERY && entry.subquery->setOperations == nullptr &&
         IsEntity(*entry.subquery,
                  AsNode(get_tle_by_resno(entry.subquery->targetList, var->varattno)->expr));
}

bool GroupsByEntity(const Query& query) {
  return query.hasGroupRTE &&
         std::ranges::any_of(Each(llast_node(RangeTblEntry, query.rtable)->groupexprs),
                             [&](Node* key) { return IsEntity(query, key); });
}

void CountEntitiesInstead(Query& query) {
  const List* from = query.jointree->fromlist;
  const auto* reference = list_length(from) == 1 ? As<RangeTblRef>(Nth(from, 0)) : nullptr;
  if (reference == nullptr || !query.hasAggs || query.groupingSets != NIL) return;
  const RangeTblEntry& entry = *rt_fetch(reference->rtindex, query.rtable);
  if (entry.rtekind != RTE_SUBQUERY || HidesRows(entry)) return;
  Query& inner = *entry.subquery;
  if (inner.distinctClause == NIL || !IsPlainSelect(inner) || IsGrouped(inner) ||
      contain_volatile_functions(AsNode(&query))) {
    return;
  }
  TargetEntry* column = OnlyUngroupedColumn(query, reference->rtindex, inner);
  if (column == nullptr || !IsEntity(inner, AsNode(column->expr))) return;
  Var* entity = makeVarFromTargetEntry(reference->rtindex, column);
  List* counts = NIL;
  if (!CollectCounts(AsNode(ListOf(query.targetList, query.havingQual)), entity, counts)) return;

  SortGroupClause* distinct =
      Shallow(get_sortgroupref_clause(column->ressortgroupref, inner.distinctClause));
  for (auto* count : Each<Aggref>(counts)) {
    TargetEntry* argument = makeTargetEntry(AsExpr(Copy(entity)), 1, nullptr, false);
    argument->ressortgroupref = distinct->tleSortGroupRef;
    count->aggfnoid = F_COUNT_ANY;
    count->aggstar = false;
    count->args = ListOf(argument);
    count->aggargtypes = lappend_oid(NIL, entity->vartype);
    count->inputcollid = entity->varcollid;
    count->aggdistinct = ListOf(Copy(distinct));
  }
  inner.distinctClause = inner.sortClause = NIL;
}

}  // namespace shellcube::postgres
