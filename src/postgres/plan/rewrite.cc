#include "postgres/plan/rewrite.h"

#include "postgres/plan/flattener.h"
#include "postgres/plan/limits.h"
#include "postgres/plan/scan_entry.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

constexpr int kMaxGroupingSets = 4096;  // PostgreSQL's own limit.

// A copy in which `replace` has seen each Var, Aggref and GroupingFunc that belongs to the query
// `depth` levels up. It returns null to keep the node and visit its parts.
template <class Replace>
Node* ReplaceOwn(Node* node, Index depth, const Replace& replace) {
  if (node == nullptr) return nullptr;
  if ((IsA(node, Var) && As<Var>(node)->varlevelsup == depth) ||
      (IsA(node, Aggref) && As<Aggref>(node)->agglevelsup == depth) ||
      (IsA(node, GroupingFunc) && As<GroupingFunc>(node)->agglevelsup == depth)) {
    if (Node* replacement = replace(node, depth)) return replacement;
  }
  const Index inner = IsA(node, Query) ? depth + 1 : depth;
  return MapChildren(node, [&](Node* child) { return ReplaceOwn(child, inner, replace); });
}

// Lets the cluster drop rows that LIMIT would. `targets` are in terms of the scan.
void OfferLimit(const Query& query, List* targets, Flattener& flattener, Request& request) {
  List* limit = ListOf(query.limitCount);
  if (query.limitOffset != nullptr) limit = lappend(limit, query.limitOffset);
  if (query.limitCount == nullptr || !WindowsIgnoreLaterRows(query) || query.hasTargetSRFs ||
      checkExprHasSubLink(AsNode(limit))) {
    return;
  }
  for (auto* clause : Each<SortGroupClause>(query.sortClause)) {
    // Rows that only rounding has tied mustn't matter to a later key.
    const bool may_tie =
        clause == llast(query.sortClause) && query.limitOption != LIMIT_OPTION_WITH_TIES;
    SortGroupClause* order = Shallow(clause);
    const Var* column = ColumnSortedBy(get_sortgroupclause_expr(clause, targets), *order, may_tie);
    if (column == nullptr) break;
    order->tleSortGroupRef = column->varattno - 1;
    request.order = lappend(request.order, order);
  }
  if (query.sortClause == NIL || request.order != NIL) {
    request.limit = AsList(flattener.TryTranslate(AsNode(limit)));
    request.drops_ties = query.limitOption != LIMIT_OPTION_WITH_TIES &&
                         list_length(request.order) == list_length(query.sortClause);
  }
}

// Has the nodes compute the expression that rows are first sorted by, so that they can stop early.
void SortByKey(const Query& query, List* targets, Flattener& flattener, List*& keys) {
  auto* clause = Nth<SortGroupClause>(query.sortClause, 0);
  Node* expression = get_sortgroupclause_expr(clause, query.targetList);
  Node* key = IsA(expression, Var) ? nullptr : flattener.TryTranslate(expression);
  if (!DependsOnFacts(key)) return;
  get_sortgroupclause_tle(clause, targets)->expr =
      AsExpr(ScanColumn(Intern(keys, Flattener::Unify(key)), expression, 0));
}

// Whether the nodes compute a function themselves. It errs towards no.
bool IsNative(Node* node) {
  static constexpr auto kOperators =
      std::to_array<std::string_view>({"+", "-", "*", "/", "=", "<>", "<", "<=", ">", ">="});
  static constexpr auto kFunctions = std::to_array<std::string_view>(
      {"numeric", "float8", "int4", "int8", "abs", "floor", "ceil", "round"});
  if (const auto* call = As<FuncExpr>(node)) {
    return call->funcid < FirstGenbkiObjectId && call->funcid != F_NUMERIC_FLOAT8 &&
           call->funcid != F_NUMERIC_NUMERIC_INT4 &&
           std::ranges::contains(kFunctions, get_func_name(call->funcid));
  }
  if (const auto* operation = As<OpExpr>(node)) {
    return operation->opfuncid != F_NUMERIC_DIV && exprType(node) != INTERVALOID &&
           std::ranges::contains(kOperators, BuiltinOperatorName(operation->opno));
  }
  return !IsA(node, RowExpr) && !IsA(node, ArrayExpr) && !IsA(node, CoerceViaIO);
}

// Whether PostgreSQL might evaluate an expression for each of the entities' parts. They are too
// many to send back as a look-up table, so such a query is better off fetching them as groups.
bool MayTabulateParts(Node* node, bool is_in_part = false) {
  if (const auto* call = As<Aggref>(node)) {
    if (call->aggfnoid == F_ANY_VALUE) return false;
    // The nodes can add up quotients, but can't keep such a sum for each part.
    const OpExpr* division = call->aggstar ? nullptr : BinaryOperation(ArgumentOf(*call));
    const bool adds =
        StatisticOf(*call) == Statistic::kSum || StatisticOf(*call) == Statistic::kAverage;
    if (!IsOfPart(*call) && adds && call->aggdistinct == NIL && division != nullptr &&
        division->opfuncid == F_NUMERIC_DIV) {
      return MayTabulateParts(AsNode(ListOf(division->args, call->aggfilter)));
    }
    if (IsOfPart(*call)) is_in_part = adds;
  } else if (!IsNative(node) &&
             (is_in_part ? exprType(node) == NUMERICOID : contain_aggs_of_level(node, 0))) {
    return true;
  }
  return AnyChild(node, [&](Node* child) { return MayTabulateParts(child, is_in_part); });
}

class Grouping {
 public:
  Grouping(Query& query, Joining joining)
      : query_(query), flattener_(&query, joining, /*is_grouping=*/true) {}

  const char* Push(const char* obstacle_above) {
    Rows rows = flattener_.From();
    if (flattener_.failed()) return flattener_.obstacle();
    AddKeys();
    List* targets = Targets();
    Node* having = AboveScan(query_.havingQual);
    if (RereadsOuterKey(AsNode(ListOf(targets, having))))
      return "an outer query's column as a key of grouping sets";
    if (flattener_.failed()) return flattener_.obstacle();

    // Then the nodes send only the entities that pass.
    if (Node* test = flattener_.TryEntityHaving(rows))
      rows.filter = lappend(list_copy(rows.filter), test);
    Request request = flattener_.RequestFor(rows);
    request.keys = keys_;
    request.sets = Sets();
    request.outputs = outputs_;
    request.having = Conjuncts(having);
    request.obstacle = obstacle_above;
    if (request.part_keys != NIL &&
        MayTabulateParts(AsNode(ListOf(request.filter, keys_, outputs_)))) {
      return "such an expression for each part of an entity";
    }
    flattener_.AddJoinedTables(request);
    if (flattener_.failed()) return flattener_.obstacle();
    if (!is_grouped_ || query_.distinctClause == NIL) {
      OfferLimit(query_, targets, flattener_, request);
    }
    // What the cluster can't test is kept as a NULL, since it still comes before the LIMIT.
    for (ListCell& cell : Cells(request.having)) {
      Node* test = IsSelfContained(AsNode(cell.ptr_value)) ? AsNode(cell.ptr_value) : nullptr;
      cell.ptr_value = Copy(test);
    }

    ScanInstead(query_, request, flattener_.arguments(), having, nullptr);
    query_.targetList = targets;
    if (!is_grouped_) query_.distinctClause = NIL;
    query_.hasAggs = query_.groupDistinct = false;
    query_.groupClause = query_.groupingSets = NIL;
    query_.havingQual = nullptr;
    return nullptr;
  }

 private:
  void AddKeys() {
    for (auto* clause :
         Each<SortGroupClause>(is_grouped_ ? query_.groupClause : query_.distinctClause)) {
      Node* key = Flattener::Unify(
          flattener_.Translate(get_sortgroupclause_expr(clause, query_.targetList)));
      if (!IsDefaultOrder(*clause, exprType(key))) {
        flattener_.Refuse("grouping by a type or an operator that has no default order");
      }
      references_.push_back(clause->tleSortGroupRef);
      keys_ = lappend(keys_, key);
    }
    if (query_.groupingSets == NIL || !query_.hasGroupRTE) return;
    const List* grouped = Nth<RangeTblEntry>(query_.rtable, GroupIndex() - 1)->groupexprs;
    if (list_length(list_union(NIL, grouped)) != list_length(grouped)) {
      flattener_.Refuse("one expression listed as two keys of grouping sets");
    }
  }

  [[nodiscard]] int GroupIndex() const {
    int index = list_length(query_.rtable);
    while (rt_fetch(index, query_.rtable)->rtekind != RTE_GROUP) --index;
    return index;
  }

  [[nodiscard]] int KeyPosition(Index reference) const {
    return static_cast<int>(std::ranges::find(references_, reference) - references_.begin());
  }

  [[nodiscard]] List* Sets() const {
    List* sets = NIL;
    if (query_.groupingSets == NIL) {
      for (int key = 0; key < list_length(keys_); ++key) sets = lappend_int(sets, key);
      return ListOf(sets);
    }
    for (const List* references : Each<List>(
             expand_grouping_sets(query_.groupingSets, query_.groupDistinct, kMaxGroupingSets))) {
      List* set = NIL;
      for (const int reference : EachInt(references)) {
        set = list_append_unique_int(set, KeyPosition(reference));
      }
      sets = lappend(sets, set);
    }
    return sets;
  }

  List* Targets() {
    List* targets = NIL;
    for (const auto* target : Each<TargetEntry>(query_.targetList)) {
      const int key = KeyPosition(target->ressortgroupref);
      TargetEntry* above = Shallow(target);
      above->expr = AsExpr(key < list_length(keys_) ? ScanColumn(key, AsNode(target->expr), 0)
                                                    : AboveScan(AsNode(target->expr)));
      targets = lappend(targets, above);
    }
    return targets;
  }

  // The parser leaves a key that is an outer query's column unmarked where it is read again.
  // Whether subtotals make it NULL there depends on PostgreSQL's plan.
  [[nodiscard]] bool RereadsOuterKey(Node* above) const {
    if (query_.groupingSets == NIL || !query_.hasGroupRTE) return false;
    const List* keys = rt_fetch(GroupIndex(), query_.rtable)->groupexprs;
    const auto is_key = [&](this auto self, Node* node) -> bool {
      return IsA(node, Var) ? As<Var>(node)->varlevelsup > 0 && list_member(keys, node)
                            : AnyChild(node, self);
    };
    return is_key(above);
  }

  Node* AboveScan(Node* expression) {
    return ReplaceOwn(expression, 0, [&](Node* node, Index depth) {
      if (const auto* var = As<Var>(node)) {
        if (rt_fetch(var->varno, query_.rtable)->rtekind == RTE_GROUP) {
          return ScanColumn(var->varattno - 1, node, depth);
        }
        return flattener_.Refuse("a column that is not a key", node);
      }
      if (depth != 0) return flattener_.Refuse("an aggregate inside a subquery", node);
      const int output = Intern(outputs_, Flattener::Unify(Output(node)));
      return ScanColumn(list_length(keys_) + output, node, 0);
    });
  }

  Node* Output(Node* node) {
    if (const auto* call = As<Aggref>(node)) return AsNode(flattener_.TranslateAggregate(*call));
    GroupingFunc* grouping = makeNode(GroupingFunc);
    for (const int reference : EachInt(As<GroupingFunc>(node)->refs)) {
      grouping->refs = lappend_int(grouping->refs, KeyPosition(reference));
      grouping->args = lappend(grouping->args, Nth(keys_, KeyPosition(reference)));
    }
    return AsNode(grouping);
  }

  Query& query_;
  Flattener flattener_;
  bool is_grouped_ = IsGrouped(query_);  // Otherwise it is DISTINCT.
  Vector<Index> references_;             // The sortgroupref of each key.
  List* keys_ = NIL;
  List* outputs_ = NIL;
};

}  // namespace

const char* PushGrouping(Query& query, const char* obstacle_above) {
  if (!IsGrouped(query) && query.hasDistinctOn) return "DISTINCT ON";
  if (!IsGrouped(query) && query.hasWindowFuncs) return "a window over facts";
  const char* obstacle = Grouping(query, Joining::kFlat).Push(obstacle_above);
  for (const Joining joining : {Joining::kLookups, Joining::kGathered}) {
    if (obstacle != nullptr && Grouping(query, joining).Push(obstacle_above) == nullptr)
      return nullptr;
  }
  return obstacle;
}

bool PushSelection(Query& query, const char* obstacle) {
  Flattener flattener(&query, Joining::kLookups, /*is_grouping=*/false);
  Rows rows = flattener.From();
  List* local = NIL;
  if (flattener.failed()) {
    // PostgreSQL can test what the nodes can't.
    Query* unfiltered = Shallow(&query);
    unfiltered->jointree = makeFromExpr(query.jointree->fromlist, nullptr);
    flattener = Flattener(unfiltered, Joining::kLookups, /*is_grouping=*/false);
    rows = flattener.From();
    if (flattener.failed()) return false;
    for (Node* condition : Each(Conjuncts(query.jointree->quals))) {
      Node* translated = flattener.TryTranslate(condition);
      List*& list = translated != nullptr ? rows.filter : local;
      list = lappend(list, translated != nullptr ? translated : condition);
    }
  }
  const bool keeps_rows = !IsGrouped(query) && query.distinctClause == NIL;
  if (flattener.ignored_order() && (!keeps_rows || query.hasWindowFuncs || query.sortClause == NIL))
    return false;
  const bool can_stop = query.limitCount != nullptr && local == NIL && keeps_rows;
  if (!can_stop && !flattener.used_subqueries()) return false;

  List* keys = NIL;
  RangeTblEntry* group = nullptr;
  const auto above_scan = [&](Node* node, Index depth) -> Node* {
    if (!IsA(node, Var)) return nullptr;
    Var* var = Shallow(As<Var>(node));
    if (rt_fetch(var->varno, query.rtable)->rtekind == RTE_GROUP) {
      var->varno = static_cast<int>(var->varnosyn = kScanIndex + 1);
      return AsNode(var);
    }
    var->varlevelsup = 0;
    return ScanColumn(Intern(keys, Flattener::Unify(flattener.Translate(AsNode(var)))), node,
                      depth);
  };
  for (const auto* entry : Each<RangeTblEntry>(query.rtable)) {
    if (entry->rtekind != RTE_GROUP) continue;
    group = Shallow(entry);
    group->groupexprs = AsList(ReplaceOwn(AsNode(entry->groupexprs), 0, above_scan));
  }
  List* targets = AsList(ReplaceOwn(AsNode(query.targetList), 0, above_scan));
  Node* having = ReplaceOwn(query.havingQual, 0, above_scan);
  Node* condition = local == NIL ? nullptr : ReplaceOwn(Conjunction(local), 0, above_scan);
  if (can_stop && query.sortClause != NIL && !query.hasWindowFuncs)
    SortByKey(query, targets, flattener, keys);
  if (flattener.failed()) return false;

  Request request = flattener.RequestFor(rows);
  request.keys = keys;
  request.obstacle = obstacle;
  flattener.AddJoinedTables(request);
  if (flattener.failed()) return false;
  if (can_stop) OfferLimit(query, targets, flattener, request);
  ScanInstead(query, request, flattener.arguments(), condition, group);
  query.targetList = targets;
  query.havingQual = having;
  return true;
}

}  // namespace shellcube::postgres
