#include "postgres/plan/own_order.h"

#include "postgres/plan/joined_table.h"
#include "postgres/plan/subqueries.h"
#include "postgres/properties.h"
#include "postgres/statistic.h"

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

struct Key {
  Node* value;
  const SortGroupClause* clause;
};

// Without the constant and repeated ones, which PostgreSQL drops.
Vector<Key> KeysOf(const Query& query, const List* clauses) {
  Vector<Key> keys;
  for (auto* clause : Each<SortGroupClause>(clauses)) {
    Node* value = get_sortgroupclause_expr(clause, query.targetList);
    const bool varies = contain_vars_of_level(value, 0) || contain_aggs_of_level(value, 0) ||
                        contain_windowfuncs(value) || contain_volatile_functions(value) ||
                        expression_returns_set(value);
    if (varies &&
        std::ranges::none_of(keys, [&](const Key& key) { return equal(key.value, value); }))
      keys.emplace_back(value, clause);
  }
  return keys;
}

struct Order {
  int keys = 0;
  bool is_of_list = false;  // Sorted facts are never gathered, and keep their order by other means.
};

// These give no order unless it begins with `keys`, as far as both go.
Order OrderOfFrom(const Query& query, Vector<Key> keys, int depth);

Order OrderOfResult(const Query& query, const Vector<Key>& keys, int depth) {
  const Vector<Key> own = KeysOf(query, query.sortClause);
  for (const auto& [a, b] : std::views::zip(keys, own)) {
    if (a.clause->sortop != b.clause->sortop || a.clause->nulls_first != b.clause->nulls_first ||
        !equal(a.value, b.value))
      return {};
  }
  const Order below = query.commandType == CMD_SELECT && KeepsRows(query) && !query.hasWindowFuncs
                          ? OrderOfFrom(query, own.size() > keys.size() ? own : keys, depth)
                          : Order();
  return below.keys > std::ssize(own) ? below : Order{.keys = static_cast<int>(own.size())};
}

Order OrderOfFrom(const Query& query, Vector<Key> keys, int depth) {
  check_stack_depth();
  const int index = depth > 0 ? LeadingEntry(query) : 0;
  if (index == 0) return {};
  const RangeTblEntry& entry = *rt_fetch(index, query.rtable);
  Order order;
  if (entry.rtekind == RTE_FUNCTION || entry.rtekind == RTE_VALUES) {
    order.keys = 1;
  } else if (entry.rtekind == RTE_CTE) {
    order.keys = static_cast<int>(entry.enrtuples);  // Which they are isn't known.
  } else if (entry.rtekind == RTE_SUBQUERY) {
    for (Key& key : keys) key.value = Inside(key.value, index, *entry.subquery);
    if (std::ranges::contains(keys, nullptr, &Key::value)) return {};
    order = OrderOfResult(*entry.subquery, keys, depth - 1);
  }
  order.is_of_list = order.is_of_list || (order.keys > 0 && IsGatherable(entry));
  return order;
}

// Whether a list's order decides among the rows that those SortGroupClauses leave tied.
bool ListBreaksTies(const Query& query, const List* clauses) {
  const Vector<Key> keys = KeysOf(query, clauses);
  const Order order = OrderOfFrom(query, keys, INT_MAX);
  return order.is_of_list && order.keys > std::ssize(keys);
}

// What its rows are sorted by, unless it has DISTINCT without ON.
List* OwnOrder(const Query& query) {
  return std::ranges::max(query.sortClause, query.distinctClause, {}, list_length);
}

// Whether the aggregate may give another value for the same rows in another order, and not only an
// equal one.
bool IsOfOrder(Oid aggregate) {
  return aggregate == F_ANY_VALUE || aggregate >= FirstGenbkiObjectId ||
         !StatisticNamed(FunctionName(aggregate));
}

bool HeedsTies(const WindowFunc& call, const WindowClause& window) {
  static constexpr auto kOfPeers =
      std::to_array<Oid>({F_RANK_, F_DENSE_RANK_, F_PERCENT_RANK_, F_CUME_DIST_});
  return call.winagg ? IsOfOrder(call.winfnoid) || (window.frameOptions & FRAMEOPTION_ROWS) != 0
                     : !std::ranges::contains(kOfPeers, call.winfnoid);
}

// `around` has the queries that hold the node, the innermost first.
void NoteSortedWithQueries(Node* node, List* around) {
  if (auto* entry = As<RangeTblEntry>(node)) {
    if (entry->rtekind != RTE_CTE) return;
    const Query& owner = *Nth<Query>(around, static_cast<int>(entry->ctelevelsup));
    for (const auto* with : Each<CommonTableExpr>(owner.cteList)) {
      // Only a named tuplestore uses that field.
      if (strcmp(with->ctename, entry->ctename) == 0)
        entry->enrtuples = OrderOfResult(*As<Query>(with->ctequery), {}, INT_MAX).keys;
    }
    return;
  }
  auto* query = As<Query>(node);
  if (query != nullptr) around = lcons(query, list_copy(around));
  const auto note = [&](Node* child) { NoteSortedWithQueries(child, around); };
  // One may pass on the order of an earlier one, so they come before their readers.
  Node* withs = query != nullptr ? AsNode(query->cteList) : nullptr;
  ForEachChild(withs, note);
  ForEachChildWithQueries(
      node, [&](Node* child) { child != withs ? note(child) : void(); }, QTW_EXAMINE_RTES_BEFORE);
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

void NoteSortedWithQueries(Query& statement) { NoteSortedWithQueries(AsNode(&statement), NIL); }

int TieBreakersBelow(const Query& query, int depth) {
  if (IsGrouped(query) || query.sortClause == NIL) return 0;
  const Vector<Key> keys = KeysOf(query, query.sortClause);
  return std::max(OrderOfFrom(query, keys, depth).keys - static_cast<int>(keys.size()), 0);
}

bool ChoosesByList(const Query& query) {
  if (!ListBreaksTies(query, NIL)) return false;
  const auto chooses = [&](this auto self, Node* node) -> bool {
    if (const auto* total = As<Aggref>(node))
      return total->aggorder == NIL && total->aggdistinct == NIL && IsOfOrder(total->aggfnoid);
    if (const auto* call = IsGrouped(query) ? nullptr : As<WindowFunc>(node)) {
      const WindowClause& window = WindowOf(*call, query);
      if (HeedsTies(*call, window) &&
          ListBreaksTies(query, list_concat_copy(window.partitionClause, window.orderClause)))
        return true;
    }
    return !IsA(node, Query) && AnyChild(node, self);
  };
  const bool takes_first =
      query.hasDistinctOn || (query.distinctClause == NIL &&
                              (query.limitCount != nullptr || query.limitOffset != nullptr));
  return chooses(AsNode(ListOf(query.targetList, query.havingQual))) ||
         (takes_first && !IsGrouped(query) && ListBreaksTies(query, OwnOrder(query)));
}

bool FollowsList(const Query& query) {
  if (!ListBreaksTies(query, NIL)) return false;
  if (IsGrouped(query)) return DependsOnOrder(AsNode(ListOf(query.targetList, query.havingQual)));
  if (query.hasWindowFuncs)
    return ChoosesByList(query) || std::ranges::contains(Each<WindowClause>(query.windowClause),
                                                         NIL, &WindowClause::orderClause);
  return (query.distinctClause == NIL || query.hasDistinctOn) &&
         ListBreaksTies(query, OwnOrder(query));
}

Query* SortedAsList(const Query& query) {
  const int index = LeadingEntry(query);
  if (IsGrouped(query) || query.hasWindowFuncs || query.limitOption == LIMIT_OPTION_WITH_TIES ||
      ReadsWholeRow(query, index))
    return nullptr;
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
  sorted->sortClause = lappend(Copy(OwnOrder(query)),
                               DefaultOrder(*key, assignSortGroupRef(key, sorted->targetList)));
  return sorted;
}

}  // namespace shellcube::postgres
