#include "postgres/plan/entity_counts.h"

#include "postgres/plan/inlining.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/tables.h"

namespace shellcube::postgres {
namespace {

// Whether the column is the entity of a fact table, however many subqueries pass it on.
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

}  // namespace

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
