#include "postgres/plan/own_order.h"

#include "postgres/plan/joined_table.h"
#include "postgres/plan/subqueries.h"
#include "postgres/properties.h"

namespace shellcube::postgres {
namespace {

bool KeepsRows(const Query& query) {
  return !IsGrouped(query) && query.distinctClause == NIL && query.setOperations == nullptr;
}

// The first entry in FROM if all the others are lateral, or else 0.
int LeadingEntry(const Query& query) {
  const Bitmapset* entries = get_relids_in_jointree(AsNode(query.jointree), false, false);
  const int first = std::max(bms_next_member(entries, -1), 0);
  for (int index = first; (index = bms_next_member(entries, index)) >= 0;) {
    if (!rt_fetch(index, query.rtable)->lateral) return 0;
  }
  return first;
}

// Sorted facts are never gathered, and keep their order by other means.
bool LeadsInOrder(const Query& query) {
  const int index = LeadingEntry(query);
  if (index == 0) return false;
  const RangeTblEntry& entry = *rt_fetch(index, query.rtable);
  if (entry.rtekind == RTE_FUNCTION || entry.rtekind == RTE_VALUES) return IsGatherable(entry);
  const Query* rows = entry.rtekind == RTE_SUBQUERY ? entry.subquery : nullptr;
  const bool is_own_with = entry.rtekind == RTE_CTE && entry.ctelevelsup == 0;
  for (const auto* with : Each<CommonTableExpr>(is_own_with ? query.cteList : NIL)) {
    if (strcmp(with->ctename, entry.ctename) == 0) rows = As<Query>(with->ctequery);
  }
  if (rows == nullptr || rows->commandType != CMD_SELECT) return false;
  if (rows->sortClause != NIL) return IsGatherable(entry);
  return KeepsRows(*rows) && !rows->hasWindowFuncs && LeadsInOrder(*rows);
}

// SELECT *, row_number() OVER () FROM entry LIMIT ALL. The limit lets it be gathered.
Query* Numbered(const Query& outer, RangeTblEntry& entry) {
  WindowClause* window = makeNode(WindowClause);
  window->frameOptions = FRAMEOPTION_DEFAULTS;
  WindowFunc* number = makeNode(WindowFunc);
  number->winfnoid = F_ROW_NUMBER;
  number->wintype = INT8OID;
  number->winref = window->winref = 1;
  Query* query = SelectFrom(outer, &entry, nullptr);
  List* columns = NIL;
  expandRTE(&entry, 1, 0, VAR_RETURNING_DEFAULT, -1, true, nullptr, &columns);
  columns = list_truncate(columns, list_length(entry.eref->colnames));
  query->targetList = NIL;
  for (AttrNumber place = 1; Node* column : Each(lappend(columns, number))) {
    query->targetList = lappend(query->targetList,
                                makeTargetEntry(AsExpr(column), place++, pstrdup("column"), false));
  }
  query->windowClause = ListOf(window);
  query->hasWindowFuncs = true;
  query->limitCount = NullLike(AsNode(number));
  return query;
}

// Whether the entry may give several rows, in an order that some ORDER BY in it has set.
bool GivesSortedRows(const RangeTblEntry* entry) {
  if (entry->rtekind != RTE_SUBQUERY) return false;
  const Query& rows = *entry->subquery;
  const auto* limit = rows.limitCount != nullptr && rows.limitOption == LIMIT_OPTION_COUNT
                          ? As<Const>(eval_const_expressions(nullptr, rows.limitCount))
                          : nullptr;
  if (limit != nullptr && !limit->constisnull && DatumGetInt64(limit->constvalue) <= 1)
    return false;
  if (rows.hasAggs && rows.groupClause == NIL && rows.groupingSets == NIL && !rows.hasTargetSRFs)
    return false;
  return rows.sortClause != NIL ||
         std::ranges::any_of(Each<RangeTblEntry>(rows.rtable), GivesSortedRows);
}

}  // namespace

bool FollowsList(const Query& query) {
  if (!LeadsInOrder(query)) return false;
  if (IsGrouped(query)) return DependsOnOrder(AsNode(ListOf(query.targetList, query.havingQual)));
  if (query.hasWindowFuncs)
    return std::ranges::contains(Each<WindowClause>(query.windowClause), NIL,
                                 &WindowClause::orderClause);
  return query.sortClause == NIL && (query.distinctClause == NIL || query.hasDistinctOn);
}

Query* SortedAsList(const Query& query) {
  const int index = LeadingEntry(query);
  if (!KeepsRows(query) || query.hasWindowFuncs || ReadsWholeRow(query, index)) return nullptr;
  // The rows that one row of the list brings would tie in that sort.
  for (const auto* other : Each<RangeTblEntry>(query.rtable)) {
    if (other != rt_fetch(index, query.rtable) && GivesSortedRows(other)) return nullptr;
  }
  Query* sorted = Copy(Shallow(&query));
  RangeTblEntry& entry = *rt_fetch(index, sorted->rtable);
  Query* numbered = Numbered(*sorted, entry);
  entry = {.type = T_RangeTblEntry,
           .alias = entry.alias,
           .eref = entry.eref,
           .rtekind = RTE_SUBQUERY,
           .subquery = numbered};
  entry.eref->colnames = lappend(entry.eref->colnames, makeString(pstrdup("position")));
  TargetEntry* key = makeTargetEntry(
      AsExpr(makeVarFromTargetEntry(index, llast_node(TargetEntry, numbered->targetList))),
      static_cast<AttrNumber>(list_length(sorted->targetList) + 1), nullptr, true);
  sorted->targetList = lappend(sorted->targetList, key);
  sorted->sortClause = ListOf(DefaultOrder(*key, assignSortGroupRef(key, sorted->targetList)));
  return sorted;
}

}  // namespace shellcube::postgres
