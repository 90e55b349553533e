// PostgreSQL doesn't sort rows that are in order already, so the further keys of a subquery's
// ORDER BY decide its reader's ties.
#include "postgres/bind/binder.h"
#include "postgres/plan/own_order.h"
#include "postgres/plan/subqueries.h"

namespace shellcube::postgres::logical {
namespace {

// Has the sorts that the rows follow count as longer than a reader's, some of whose keys a filter
// may fix.
void Outrank(Rel& rows, int readers_keys) {
  if (auto* sort = rows.As<Sort>()) sort->key_count = std::max(sort->key_count, readers_keys + 1);
  if (const Vector<Rel*> inputs = InputsOf(rows); !inputs.empty())
    Outrank(*inputs.front(), readers_keys);
}

}  // namespace

Vector<SortKey> Binder::TieBreakers(const List* clauses, Scope& scope) {
  const Query& query = *scope.query;
  const List* from = query.jointree->fromlist;
  const auto* only = list_length(from) == 1 ? As<RangeTblRef>(Nth(from, 0)) : nullptr;
  if (plan_.failed() || only == nullptr || IsGrouped(query) || query.hasTargetSRFs) return {};
  const Entry& entry = scope.entries[static_cast<std::size_t>(only->rtindex)];
  if (entry.inner == nullptr || entry.inner->rows->As<Sort>() == nullptr) return {};

  const Query& sorted = *entry.inner->query;
  const auto is_same = [&](SortGroupClause* own, SortGroupClause* given) {
    const auto* column = As<Var>(get_sortgroupclause_expr(own, query.targetList));
    return column != nullptr && column->varlevelsup == 0 && column->varattno > 0 &&
           own->sortop == given->sortop && own->nulls_first == given->nulls_first &&
           equal(get_tle_by_resno(sorted.targetList, column->varattno)->expr,
                 get_sortgroupclause_expr(given, sorted.targetList));
  };
  const bool begins_alike = std::ranges::equal(
      Each<SortGroupClause>(clauses),
      Each<SortGroupClause>(list_copy_head(sorted.sortClause, list_length(clauses))), is_same);
  // They may differ only in keys that PostgreSQL drops.
  Query reader = query;
  reader.sortClause = list_copy(clauses);
  if (!begins_alike && TieBreakersBelow(reader, /*depth=*/1) == 0) return {};
  Vector<SortKey> keys;
  for (auto* clause : Each<SortGroupClause>(
           list_copy_tail(sorted.sortClause, begins_alike ? list_length(clauses) : 0))) {
    Var* column =
        makeVarFromTargetEntry(only->rtindex, get_sortgroupclause_tle(clause, sorted.targetList));
    keys.emplace_back(EntryValue(*column, entry), clause);
  }
  return keys;
}

Vector<SortKey> Binder::WholeOrder(Vector<SortKey> own, const List* clauses, Scope& scope) {
  std::ranges::copy(TieBreakers(clauses, scope), std::back_inserter(own));
  return own;
}

// Ranks and frames depend on which rows tie, and a second window would sort the rows again.
const WindowSpec& Binder::WindowFor(const WindowFunc& call, Scope& scope) {
  const WindowSpec& window = WindowOf(call.winref, scope);
  const std::string_view name = FunctionName(call.winfnoid);
  Query reader = *scope.query;
  reader.sortClause = list_concat_copy(window.clause->partitionClause, window.clause->orderClause);
  if (!call.winagg && list_length(scope.query->windowClause) == 1 &&
      (name == "row_number" || name == "lag" || name == "lead")) {
    const Vector<SortKey> order = WholeOrder(window.order, reader.sortClause, scope);
    if (order.size() > window.order.size())
      return *New<WindowSpec>(window.partition, order, window.frame, window.clause);
  }
  if (!plan_.failed() && HeedsTies(call, *window.clause) && TieBreakersBelow(reader) > 0)
    Outrank(*scope.from, list_length(reader.sortClause));
  return window;
}

}  // namespace shellcube::postgres::logical
