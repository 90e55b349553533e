#include "postgres/plan/own_order.h"

#include "postgres/compile/operand.h"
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

bool IsConstant(Node* value) {
  return !contain_vars_of_level(value, 0) && !contain_aggs_of_level(value, 0) &&
         !contain_windowfuncs(value) && !contain_volatile_functions(value) &&
         !expression_returns_set(value);
}

// Appends the expressions that the query's WHERE holds to one value, as a sort would compare them.
List* AddFixed(const Query& query, List* fixed) {
  for (Node* condition : Each(Conjuncts(query.jointree->quals))) {
    const OpExpr* test = BinaryOperation(condition);
    if (test == nullptr || BuiltinOperatorName(test->opno) != "=") continue;
    for (const int side : {0, 1}) {
      Node* own = Nth(test->args, side);
      Node* other = Nth(test->args, 1 - side);
      const Oid family = ComparisonFamily(exprType(own));
      if (IsConstant(other) && OidIsValid(family) && family == ComparisonFamily(exprType(other)) &&
          test->inputcollid == exprCollation(own))
        fixed = lappend(fixed, own);
    }
  }
  return fixed;
}

// Whether it is constant once PostgreSQL has merged the subqueries that it reads. For a whole key
// it is enough that one's WHERE fixes it, though a function could tell such equal values apart.
bool PassesOnConstant(Node* value, const Query& query, bool is_key) {
  check_stack_depth();
  if (query.setOperations != nullptr) return false;
  if (IsA(value, FieldSelect)) value = eval_const_expressions(nullptr, value);
  if (IsConstant(value)) return true;
  Node* record = value;
  while (IsA(record, FieldSelect)) record = AsNode(castNode(FieldSelect, record)->arg);
  const auto* column = As<Var>(record);
  if (column == nullptr) {
    const auto varies = [&](Node* part) { return !PassesOnConstant(part, query, false); };
    return IsScalarStep(value) && !AnyChild(value, varies);
  }
  if (column->varnullingrels != nullptr) return false;
  const RangeTblEntry& entry = *rt_fetch(column->varno, query.rtable);
  const Query* rows = entry.subquery;
  if (rows == nullptr || !IsPlainSelect(*rows) || !KeepsRows(*rows) || rows->sortClause != NIL)
    return false;
  value = Inside(value, column->varno, *rows);
  if (value == nullptr) return false;
  // What is constant in one run of a lateral subquery may differ in the next.
  if (entry.lateral) return IsConstant(value) && !ReachesOut(value);
  return (is_key && list_member(AddFixed(*rows, NIL), value)) ||
         PassesOnConstant(value, *rows, is_key);
}

Vector<Key> KeysOf(const Query& query, const List* clauses) {
  Vector<Key> keys;
  for (auto* clause : Each<SortGroupClause>(clauses)) {
    Node* value = get_sortgroupclause_expr(clause, query.targetList);
    if (!PassesOnConstant(value, query, /*is_key=*/true)) keys.emplace_back(value, clause);
  }
  return keys;
}

// What a reader sorts by, in terms of some query below it.
struct Wanted {
  Vector<Key> keys;
  List* fixed = NIL;    // It gets only one value of each, so they count as no keys.
  int depth = INT_MAX;  // How many more subqueries to look into.

  // Without the constant and repeated ones either, which PostgreSQL drops.
  [[nodiscard]] Vector<Key> Varying(const Vector<Key>& all) const {
    Vector<Key> varying;
    for (const Key& key : all) {
      if (!IsConstant(key.value) && !list_member(fixed, key.value) &&
          std::ranges::none_of(varying,
                               [&](const Key& one) { return equal(one.value, key.value); }))
        varying.push_back(key);
    }
    return varying;
  }
};

// The keys that follow the wanted ones, in an order that begins with those.
struct TieBreakers {
  int count = 0;
  bool are_of_list =
      false;  // Sorted facts are never gathered, and keep their order by other means.
};

TieBreakers OfFrom(const Query& query, Wanted wanted);

TieBreakers OfResult(const Query& query, Wanted wanted);

// Whether a UNION ALL has a branch that is sorted, or that is one row.
bool HasOrderedBranch(const Query& query, Node* part) {
  if (const auto* operation = As<SetOperationStmt>(part)) {
    check_stack_depth();
    return operation->op == SETOP_UNION && operation->all &&
           (HasOrderedBranch(query, operation->rarg) || HasOrderedBranch(query, operation->larg));
  }
  const Query& branch = *rt_fetch(As<RangeTblRef>(part)->rtindex, query.rtable)->subquery;
  return branch.rtable == NIL || OfResult(branch, {}).count > 0;
}

TieBreakers OfResult(const Query& query, Wanted wanted) {
  if (query.commandType != CMD_SELECT) return {};
  wanted.fixed = AddFixed(query, wanted.fixed);
  const Vector<Key> keys = wanted.Varying(wanted.keys);
  const Vector<Key> own = wanted.Varying(KeysOf(query, query.sortClause));
  for (const auto& [a, b] : std::views::zip(keys, own)) {
    if (a.clause->sortop != b.clause->sortop || a.clause->nulls_first != b.clause->nulls_first ||
        !equal(a.value, b.value))
      return {};
  }
  wanted.keys = own.size() > keys.size() ? own : keys;
  TieBreakers found =
      KeepsRows(query) && !query.hasWindowFuncs ? OfFrom(query, wanted) : TieBreakers();
  if (query.setOperations != nullptr && wanted.keys.empty())
    found.count = int{HasOrderedBranch(query, query.setOperations)};
  found.count += static_cast<int>(wanted.keys.size() - keys.size());
  return found;
}

// Requires: `wanted` has what the query's WHERE fixes.
TieBreakers OfFrom(const Query& query, Wanted wanted) {
  check_stack_depth();
  const int index = wanted.depth-- > 0 ? LeadingEntry(query) : 0;
  if (index == 0) return {};
  const RangeTblEntry& entry = *rt_fetch(index, query.rtable);
  wanted.keys = wanted.Varying(wanted.keys);
  TieBreakers found;
  if (entry.rtekind == RTE_FUNCTION || entry.rtekind == RTE_VALUES) {
    found.count = int{wanted.keys.empty()};
  } else if (entry.rtekind == RTE_CTE) {
    // Only the number of its keys is known.
    found.count = std::max(SortKeysOfWith(entry) - static_cast<int>(wanted.keys.size()), 0);
  } else if (entry.rtekind == RTE_SUBQUERY) {
    // Each level may multiply an expression's size, and nobody sorts by so large a one twice.
    constexpr std::int64_t kMostNodes = 1000;
    const auto inside = [&](Node* value) {
      return CountNodes(value) <= kMostNodes ? Inside(value, index, *entry.subquery) : nullptr;
    };
    for (Key& key : wanted.keys) key.value = inside(key.value);
    if (std::ranges::contains(wanted.keys, nullptr, &Key::value)) return {};
    for (Node* value : Each(std::exchange(wanted.fixed, NIL))) {
      if (Node* own = inside(value)) wanted.fixed = lappend(wanted.fixed, own);
    }
    found = OfResult(*entry.subquery, wanted);
  }
  found.are_of_list = found.are_of_list || (found.count > 0 && IsGatherable(entry));
  return found;
}

// Among the rows of its FROM that those SortGroupClauses leave tied.
TieBreakers TieBreakersOf(const Query& query, const List* clauses, int depth = INT_MAX) {
  const int index = LeadingEntry(query);
  if (index == 0 || rt_fetch(index, query.rtable)->rtekind == RTE_RELATION) return {};
  return OfFrom(query, {KeysOf(query, clauses), AddFixed(query, NIL), depth});
}

bool ListBreaksTies(const Query& query, const List* clauses) {
  return TieBreakersOf(query, clauses).are_of_list;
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

// PostgreSQL sorts by the keys of DISTINCT ON, and with no ORDER BY takes them in the order in
// which the rows have them already.
void SpellOutOrder(Query& query) {
  if (!query.hasDistinctOn || query.sortClause != NIL || IsGrouped(query) ||
      TieBreakersOf(query, NIL).count == 0)
    return;
  for (List* left = Copy(query.distinctClause); left != NIL;) {
    const auto clauses = Each<SortGroupClause>(left);
    const auto next = std::ranges::find_if(clauses, [&](SortGroupClause* clause) {
      return TieBreakersOf(query, lappend(list_copy(query.sortClause), clause)).count > 0;
    });
    query.sortClause = lappend(query.sortClause, next != clauses.end() ? *next : clauses.front());
    left = list_delete_ptr(left, llast(query.sortClause));
  }
  // SortedAsList keeps such a list's ties too, which an ORDER BY would leave open.
  if (ListBreaksTies(query, NIL) && !ListBreaksTies(query, query.sortClause)) {
    query.sortClause = NIL;
  } else {
    query.distinctClause = Copy(query.sortClause);
  }
}

// `around` has the queries that hold the node, the innermost first.
void NoteOrders(Node* node, List* around) {
  if (auto* entry = As<RangeTblEntry>(node)) {
    if (entry->rtekind != RTE_CTE) return;
    const Query& owner = *Nth<Query>(around, static_cast<int>(entry->ctelevelsup));
    for (const auto* with : Each<CommonTableExpr>(owner.cteList)) {
      // Only a named tuplestore uses that field.
      if (strcmp(with->ctename, entry->ctename) == 0)
        entry->enrtuples = OfResult(*As<Query>(with->ctequery), {}).count;
    }
    return;
  }
  auto* query = As<Query>(node);
  if (query != nullptr) around = lcons(query, list_copy(around));
  const auto note = [&](Node* child) { NoteOrders(child, around); };
  // One may pass on the order of an earlier one, so they come before their readers.
  Node* withs = query != nullptr ? AsNode(query->cteList) : nullptr;
  ForEachChild(withs, note);
  ForEachChildWithQueries(
      node, [&](Node* child) { child != withs ? note(child) : void(); }, QTW_EXAMINE_RTES_BEFORE);
  if (query != nullptr) SpellOutOrder(*query);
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

bool ReadsSortedWith(const RangeTblEntry* entry) {
  if (entry->rtekind == RTE_CTE) return SortKeysOfWith(*entry) > 0;
  return entry->rtekind == RTE_SUBQUERY &&
         std::ranges::any_of(Each<RangeTblEntry>(entry->subquery->rtable), ReadsSortedWith);
}

}  // namespace

void NoteOrders(Query& statement) { NoteOrders(AsNode(&statement), NIL); }

int CountSortKeys(const Query& query) {
  return static_cast<int>(Wanted().Varying(KeysOf(query, query.sortClause)).size());
}

int TieBreakersBelow(const Query& query, int depth) {
  if (IsGrouped(query) || query.sortClause == NIL) return 0;
  return TieBreakersOf(query, query.sortClause, depth).count;
}

bool HeedsTies(const WindowFunc& call, const WindowClause& window) {
  static constexpr auto kOfPeers =
      std::to_array<Oid>({F_RANK_, F_DENSE_RANK_, F_PERCENT_RANK_, F_CUME_DIST_});
  return call.winagg ? IsOfOrder(call.winfnoid) || (window.frameOptions & FRAMEOPTION_ROWS) != 0
                     : !std::ranges::contains(kOfPeers, call.winfnoid);
}

bool ChoosesByList(const Query& query) {
  if (!ListBreaksTies(query, NIL)) return false;
  const RangeTblEntry* list = rt_fetch(LeadingEntry(query), query.rtable);
  const bool is_sorted = ReadsSortedWith(list) || GivesSortedRows(list);
  const auto chooses = [&](this auto self, Node* node) -> bool {
    if (const auto* total = As<Aggref>(node))
      return total->aggorder == NIL && total->aggdistinct == NIL && IsOfOrder(total->aggfnoid) &&
             ((is_sorted && total->aggfnoid == F_ANY_VALUE) ||
              ListBreaksTies(query, query.groupClause));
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
         ListBreaksTies(query, query.sortClause);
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
