#include "postgres/execute/skipped_values.h"

#include "postgres/compile/evaluate.h"
#include "postgres/plan/entity_counts.h"
#include "postgres/plan/inlining.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/tables.h"
#include "postgres/properties.h"

namespace shellcube::postgres {
namespace {

// Any other failure, such as a limit, says nothing of the statement itself.
void Try(const Query& query, const List* values) {
  if (std::ranges::none_of(Each(values), MayFailAtAnyDepth)) return;
  Query* rows = Copy(Shallow(&query));
  for (auto* target : Each<TargetEntry>(rows->targetList)) target->resjunk = false;
  List* counts = NIL;
  for (Node* value : Each(values) | std::views::filter(MayFailAtAnyDepth)) {
    TargetEntry* column = tlist_member(AsExpr(value), rows->targetList);
    if (column == nullptr) {
      const auto place = static_cast<AttrNumber>(list_length(rows->targetList) + 1);
      column = makeTargetEntry(AsExpr(Copy(value)), place, nullptr, false);
      rows->targetList = lappend(rows->targetList, column);
    }
    counts = lappend(counts, AggregateCall(F_COUNT_ANY, ListOf(makeVarFromTargetEntry(1, column))));
  }
  if (!ReadsFacts(AsNode(rows)) || !CanRunAlone(*rows) || DependsOnOrder(AsNode(rows))) return;
  Query* trial = Selecting(*SelectFromSubquery(rows), RowOf(counts), NIL);
  trial->hasAggs = true;
  ErrorData* error = ErrorOf([&] { CountRows(trial); });
  const int category = error != nullptr ? ERRCODE_TO_CATEGORY(error->sqlerrcode) : 0;
  if (category == ERRCODE_DATA_EXCEPTION || category == ERRCODE_INTEGRITY_CONSTRAINT_VIOLATION ||
      category == ERRCODE_OPERATOR_INTERVENTION)
    ReThrowError(error);
}

List* AddAggregates(Node* expression, List* calls) {
  if (IsA(expression, Aggref)) return list_append_unique(calls, expression);
  if (!IsA(expression, SubLink))
    ForEachChild(expression, [&](Node* part) { calls = AddAggregates(part, calls); });
  return calls;
}

// Only an entity's aggregates are computed one after another. PostgreSQL drops a subquery's unread
// outputs, and tests conditions without aggregates before it groups.
void TryAggregates(const Query& query, bool is_statement) {
  Query groups = query;
  if (query.havingQual == nullptr || !GroupsByEntity(groups)) return;
  Node* having = AsNode(canonicalize_qual(AsExpr(Simplified(query.havingQual)), false));
  List* calls = AddAggregates(having, NIL);
  if (calls != NIL && is_statement && query.targetList != NIL)
    calls = AddAggregates(Simplified(AsNode(query.targetList)), calls);
  if (list_length(calls) < 2) return;
  List* early = NIL;
  for (Node* condition : Each(Conjuncts(having))) {
    if (!contain_aggs_of_level(condition, 0)) early = lappend(early, condition);
  }
  groups.havingQual = Conjunction(early);
  groups.sortClause = NIL;
  Try(groups, calls);
}

}  // namespace

void TrySkippedValues(const Query& statement) {
  bool is_filtered = false;  // By a condition that PostgreSQL may move into the query.
  for (const Query* query = &statement; query != nullptr;) {
    if (query->limitCount != nullptr || query->hasWindowFuncs || query->distinctClause != NIL)
      return;
    if (!is_filtered) TryAggregates(*query, query == &statement);
    const List* from = query->jointree->fromlist;
    const auto* only = list_length(from) == 1 ? As<RangeTblRef>(Nth(from, 0)) : nullptr;
    if (only == nullptr) return;
    const RangeTblEntry& source = *rt_fetch(only->rtindex, query->rtable);
    for (const auto* with : Each<CommonTableExpr>(query->cteList)) {
      const Query& stored = *As<Query>(with->ctequery);
      if (source.rtekind == RTE_CTE && strcmp(with->ctename, source.ctename) == 0 &&
          IsStored(*with))
        Try(stored, get_tlist_exprs(stored.targetList, false));
    }
    is_filtered |= query->jointree->quals != nullptr || query->havingQual != nullptr;
    query = source.subquery;
  }
}

}  // namespace shellcube::postgres
