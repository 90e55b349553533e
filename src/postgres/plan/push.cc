#include "postgres/plan/push.h"

#include "postgres/bind/binder.h"
#include "postgres/logical/estimates.h"
#include "postgres/logical/order.h"
#include "postgres/plan/entity_counts.h"
#include "postgres/plan/limits.h"
#include "postgres/plan/own_order.h"
#include "postgres/plan/scan_entry.h"
#include "postgres/plan/settle.h"
#include "postgres/plan/sorted_picks.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/switches.h"
#include "postgres/plan/tables.h"
#include "postgres/statistic.h"
#include "postgres/steps/lower.h"

namespace shellcube::postgres {
namespace {

using logical::Binder;
using logical::BindOptions;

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
void OfferLimit(const Query& query, List* targets, Binder& binder, Request& request) {
  List* limit = ListOf(query.limitCount);
  if (query.limitOffset != nullptr) limit = lappend(limit, query.limitOffset);
  if (query.limitCount == nullptr || !WindowsIgnoreLaterRows(query) || query.hasTargetSRFs ||
      checkExprHasSubLink(AsNode(limit)) || contain_volatile_functions(AsNode(limit)) ||
      !IsEnabled(PlannerPass::kOfferLimit)) {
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
    request.limit = AsList(binder.Value(AsNode(limit)));
    request.drops_ties = query.limitOption != LIMIT_OPTION_WITH_TIES &&
                         list_length(request.order) == list_length(query.sortClause);
  }
}

// Has the nodes compute the expression that rows are first sorted by, so that they can stop early.
void SortByKey(const Query& query, List* targets, Binder& binder, List*& keys) {
  auto* clause = Nth<SortGroupClause>(query.sortClause, 0);
  Node* expression = get_sortgroupclause_expr(clause, query.targetList);
  Node* key = IsA(expression, Var) ? nullptr : binder.OptionalValue(expression);
  if (!DependsOnFacts(key)) return;
  get_sortgroupclause_tle(clause, targets)->expr =
      AsExpr(ScanColumn(Intern(keys, key), expression, 0));
}

void SetLimit(const GroupLimit& limit, Request& request) {
  request.limit = ListOf(BigintConstant(limit.rows));
  request.partition_keys = list_length(limit.partition);
  request.drops_ties = limit.ties == GroupLimit::Ties::kBroken;
  request.counts_ties_once = limit.ties == GroupLimit::Ties::kCountedOnce;
}

// Lets the scan drop groups by the first sort key. `targets` are in terms of the scan.
void OfferFirstGroups(const GroupLimit& limit, List* targets, Request& request) {
  List* order = NIL;
  for (auto* clause :
       Each<SortGroupClause>(list_concat_copy(limit.partition, list_copy_head(limit.order, 1)))) {
    const auto* column = As<Var>(get_sortgroupclause_expr(clause, targets));
    const bool is_key = list_length(order) < list_length(limit.partition);
    if (column == nullptr || column->varlevelsup != 0 ||
        !IsDefaultOrder(*clause, column->vartype) ||
        is_key != (column->varattno <= list_length(request.keys)))
      return;
    order = lappend(order, Shallow(clause));
    llast_node(SortGroupClause, order)->tleSortGroupRef = column->varattno - 1;
  }
  if (limit.order == NIL || limit.partition == NIL || request.limit != NIL) return;
  request.order = order;
  SetLimit(limit, request);
}

// Has the nodes compute the keys of the groups and of their order, and drop the later rows.
void OfferGroupLimit(const Query& query, const GroupLimit& limit, List* targets, Binder& binder,
                     logical::Plan& plan, Request& request) {
  constexpr double kMostRows = 2e6;  // Beyond these, its probes could have too many groups.
  List* keys = NIL;
  for (auto* clause : Each<SortGroupClause>(list_concat_copy(limit.partition, limit.order))) {
    Node* key = binder.Value(get_sortgroupclause_expr(clause, query.targetList));
    keys = lappend(keys, key);
    if (!IsDefaultOrder(*clause, exprType(key))) plan.Refuse("such an order", {});
    SortGroupClause* order = Shallow(clause);
    order->tleSortGroupRef = static_cast<Index>(Intern(request.keys, key));
    request.order = lappend(request.order, order);
    get_sortgroupclause_tle(clause, targets)->expr =
        AsExpr(ScanColumn(static_cast<int>(order->tleSortGroupRef), key, 0));
  }
  SetLimit(limit, request);
  List* partition = list_copy_head(keys, request.partition_keys);
  if (keys == NIL ||
      std::ranges::any_of(Each(partition), [&](Node* key) { return FollowsEntity(plan, key); }))
    plan.Refuse(kLeftToOthers, {});
  if (plan.failed()) return;
  const logical::Estimates estimates(plan, /*are_shown=*/false);
  const double all = estimates.SizeOf(*plan.root).rows();
  // Nothing says how many values an aggregate has, and its highest seldom tie.
  const bool is_computed =
      std::ranges::any_of(Each(pull_var_clause(AsNode(keys), 0)),
                          [&](Node* column) { return OriginOf(plan, column) == nullptr; });
  const double ties = request.drops_ties || is_computed ? 1 : all / estimates.GroupsOf(keys, all);
  const double first = estimates.GroupsOf(partition, all) * static_cast<double>(limit.rows) * ties;
  if (first > kMostRows) plan.Refuse(kLeftToOthers, {});
}

bool AddsUp(const Aggref& call) {
  return call.aggdistinct == NIL && StatisticOf(call) <= Statistic::kAverage &&
         !IsOrderedPick(call) && StatisticOf(call) != Statistic::kBitXor;
}

class Grouping {
 public:
  Grouping(Query& query, logical::Plan& plan, const BindOptions& options)
      : query_(query), plan_(plan), options_(options), binder_(plan, query, options) {}

  // Changes the query, unless the plan is refused.
  void Push(const char* obstacle_above, const GroupLimit* limit) {
    if (!LeadsWithFacts(*plan_.root) && ChoosesByList(query_)) Refuse(kOrderOfList);
    if (plan_.failed()) return;
    AddKeys();
    List* targets = Targets();
    Node* having = AboveScan(query_.havingQual);
    if (RereadsOuterKey(AsNode(ListOf(targets, having))))
      Refuse("an outer query's column as a key of grouping sets");
    if (plan_.failed()) return;
    binder_.FilterByHaving();
    Request results{.keys = keys_, .sets = Sets(), .outputs = outputs_, .obstacle = obstacle_above};
    // What the cluster can't test is kept as a NULL, since it still comes before the LIMIT.
    for (Node* test : Each(Conjuncts(having)))
      results.having = lappend(results.having, IsSelfContained(test) ? Copy(test) : nullptr);
    if (!is_grouped_ || query_.distinctClause == NIL) OfferLimit(query_, targets, binder_, results);
    if (limit != nullptr) OfferFirstGroups(*limit, targets, results);

    plan_.reader = {
        .ignores_repeats = !AnyAggregate([](const Aggref& call) { return !IgnoresRepeats(call); }),
        .heeds_order = AnyAggregate(HeedsOrder),
        .allows_flat_joins = options_.allows_flat_joins,
        .groups = true,
        .adds_up = IsEnabled(PlannerPass::kPartialGroups) && !AnyAggregate(std::not_fn(AddsUp))};
    if (plan_.takes_steps && !plan_.failed() && !options_.is_first_try && !plan_.repartitions &&
        SuitsPartialGroups(plan_))
      Refuse(kLeftToOthers);
    if (!plan_.takes_steps && list_length(results.sets) == 1 &&
        IsEnabled(PlannerPass::kEntitySteps) &&
        AnyAggregate([&](const Aggref& call) { return CountsEntityTuples(plan_, call); }))
      Refuse("a count of different tuples");
    if (list_length(results.sets) == 1) ExchangeWideTuples();
    const std::optional<Request> request = Lowered(plan_, options_, results);
    if (!request) return;
    ScanInstead(query_, *request, plan_.arguments, having, nullptr);
    query_.targetList = targets;
    if (!is_grouped_) query_.distinctClause = NIL;
    query_.hasAggs = query_.groupDistinct = false;
    query_.groupClause = query_.groupingSets = NIL;
    query_.havingQual = nullptr;
  }

 private:
  Node* Refuse(const char* obstacle, Node* expression = nullptr) {
    plan_.Refuse(obstacle, {});
    return expression;
  }

  [[nodiscard]] bool AnyAggregate(absl::FunctionRef<bool(const Aggref&)> test) const {
    return std::ranges::any_of(Each(outputs_), [&](Node* output) {
      return IsA(output, Aggref) && test(*As<Aggref>(output));
    });
  }

  // Other plans are refused until one with an exchange has been tried.
  void ExchangeWideTuples() {
    const auto part = logical::Part::Extra(&query_);
    if (plan_.failed() || std::ranges::contains(options_.left_out, part, &logical::Refusal::part) ||
        !AnyAggregate([&](const Aggref& call) { return CountsWideTuples(plan_, call); }))
      return;
    plan_.reader.counts_wide_tuples = true;
    if (!plan_.repartitions) plan_.Refuse("a count of different tuples", part);
  }

  void AddKeys() {
    for (auto* clause :
         Each<SortGroupClause>(is_grouped_ ? query_.groupClause : query_.distinctClause)) {
      Node* key = binder_.Value(get_sortgroupclause_expr(clause, query_.targetList));
      if (!IsDefaultOrder(*clause, exprType(key)))
        Refuse("grouping by a type or an operator that has no default order");
      references_.push_back(clause->tleSortGroupRef);
      keys_ = lappend(keys_, key);
    }
    if (query_.groupingSets == NIL || !query_.hasGroupRTE) return;
    const List* grouped = Nth<RangeTblEntry>(query_.rtable, GroupIndex() - 1)->groupexprs;
    if (list_length(list_union(NIL, grouped)) != list_length(grouped))
      Refuse("one expression listed as two keys of grouping sets");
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
    return ReplaceOwn(WithPicksForLists(expression), 0, [&](Node* node, Index depth) {
      if (const auto* var = As<Var>(node)) {
        const RangeTblEntry& entry = *rt_fetch(var->varno, query_.rtable);
        if (entry.rtekind != RTE_GROUP) return Refuse("a column that is not a key", node);
        // PostgreSQL may fold such a key into the expression, and then no subtotal makes it NULL.
        if (query_.groupingSets != NIL &&
            !contain_vars_of_level(
                eval_const_expressions(nullptr, Nth(entry.groupexprs, var->varattno - 1)), 0))
          Refuse("an expression of a constant key of grouping sets");
        return ScanColumn(var->varattno - 1, node, depth);
      }
      if (depth != 0) return Refuse("an aggregate inside a subquery", node);
      const int output = Intern(outputs_, Output(node));
      return ScanColumn(list_length(keys_) + output, node, 0);
    });
  }

  Node* Output(Node* node) {
    if (const auto* call = As<Aggref>(node)) {
      Aggref* bound = binder_.Aggregate(*call);
      Aggref* of_rows = plan_.failed() ? nullptr : AsCountOfRows(*bound);
      return AsNode(of_rows != nullptr && CountsEntityTuples(plan_, *of_rows) ? of_rows : bound);
    }
    GroupingFunc* grouping = makeNode(GroupingFunc);
    for (const int reference : EachInt(As<GroupingFunc>(node)->refs)) {
      grouping->refs = lappend_int(grouping->refs, KeyPosition(reference));
      grouping->args = lappend(grouping->args, Nth(keys_, KeyPosition(reference)));
    }
    return AsNode(grouping);
  }

  Query& query_;
  logical::Plan& plan_;
  const BindOptions& options_;
  Binder binder_;
  bool is_grouped_ = IsGrouped(query_);  // Otherwise it is DISTINCT.
  Vector<Index> references_;             // The sortgroupref of each key.
  List* keys_ = NIL;
  List* outputs_ = NIL;
};

// Makes the keys columns of the scan and hidden `targets`. Returns the clauses that sort by them.
List* SortByScan(const Vector<logical::SortKey>& order, List*& targets, List*& keys) {
  List* clauses = NIL;
  for (const auto& [key, clause] : order) {
    TargetEntry* target =
        makeTargetEntry(AsExpr(ScanColumn(Intern(keys, key), key, 0)),
                        static_cast<AttrNumber>(list_length(targets) + 1), nullptr, true);
    targets = lappend(targets, target);
    clauses = lappend(clauses, Shallow(clause));
    llast_node(SortGroupClause, clauses)->tleSortGroupRef = assignSortGroupRef(target, targets);
  }
  return clauses;
}

// Returns whether it changed the query.
bool PushRows(Query& query, logical::Plan& plan, const BindOptions& options, const char* obstacle,
              const GroupLimit* limit = nullptr) {
  Binder binder(plan, query, options);
  List* local = binder.left_conditions();
  const bool keeps_rows = !IsGrouped(query) && query.distinctClause == NIL;
  const bool can_stop =
      limit != nullptr || (query.limitCount != nullptr && local == NIL && keeps_rows);
  const auto only_joins = [](logical::Rel* rel) {
    return rel->As<logical::Facts>() != nullptr || rel->As<logical::Gathered>() != nullptr ||
           rel->As<logical::Derived>() != nullptr || rel->As<logical::Join>() != nullptr;
  };
  const auto is_facts = [](logical::Rel* rel) { return rel->As<logical::Facts>() != nullptr; };
  // PostgreSQL would send a request for each row.
  Vector<std::pair<Node*, Node*>> subqueries;
  const auto bind_subqueries = [&](this auto self, Node* node) -> void {
    if (!IsA(node, SubLink)) return ForEachChild(node, self);
    if (Node* value = HasCorrelatedFacts(node) ? binder.OptionalValue(node) : nullptr)
      subqueries.emplace_back(node, value);
  };
  if (query.hasSubLinks && !IsGrouped(query) && query.targetList != NIL)
    bind_subqueries(AsNode(query.targetList));
  const bool has_lists =
      plan.has_subqueries || std::ranges::any_of(options.left_out, IsOfSmallTable);
  const bool is_plain = std::ranges::all_of(plan.rels(), only_joins) &&
                        std::ranges::count_if(plan.rels(), is_facts) == 1;
  if (plan.takes_steps && !can_stop && !has_lists && is_plain && !ReadsLargeTable(AsNode(&query)))
    plan.Refuse(kLeftToOthers, {});
  // Steps would mix the branches, which PostgreSQL gives in turn.
  if (!plan.failed() && subqueries.empty() && (query.sortClause == NIL || !keeps_rows) &&
      OrderOf(*plan.root) == logical::RowOrder::kBranches)
    plan.Refuse(kLeftToOthers, {});
  if (plan.failed() || (!plan.takes_steps && !can_stop && !has_lists && is_plain)) return false;

  Request results{.obstacle = obstacle};
  RangeTblEntry* group = nullptr;
  const auto above_scan = [&](Node* node, Index depth) -> Node* {
    if (!IsA(node, Var)) return nullptr;
    Var* var = Shallow(As<Var>(node));
    if (rt_fetch(var->varno, query.rtable)->rtekind == RTE_GROUP) {
      var->varno = static_cast<int>(var->varnosyn = kScanIndex + 1);
      if (var->varnullingrels != nullptr) var->varnullingrels = bms_make_singleton(var->varno);
      return AsNode(var);
    }
    var->varlevelsup = 0;
    return ScanColumn(Intern(results.keys, binder.Value(AsNode(var))), node, depth);
  };
  for (const auto* entry : Each<RangeTblEntry>(query.rtable)) {
    if (entry->rtekind != RTE_GROUP) continue;
    group = Shallow(entry);
    group->groupexprs = AsList(ReplaceOwn(AsNode(entry->groupexprs), 0, above_scan));
  }
  const auto target_above = [&](this auto self, Node* node) -> Node* {
    for (const auto& [subquery, value] : subqueries) {
      if (subquery == node) return ScanColumn(Intern(results.keys, value), node, 0);
    }
    const bool is_leaf = subqueries.empty() || IsA(node, Var) || IsA(node, SubLink);
    return is_leaf ? ReplaceOwn(node, 0, above_scan) : MapChildren(node, self);
  };
  List* targets = AsList(target_above(AsNode(query.targetList)));
  Node* having = ReplaceOwn(query.havingQual, 0, above_scan);
  Node* condition = local == NIL ? nullptr : ReplaceOwn(Conjunction(local), 0, above_scan);
  const bool only_sorts = keeps_rows && !query.hasWindowFuncs && query.sortClause != NIL;
  Query whole = query;
  if (only_sorts && query.limitOption == LIMIT_OPTION_COUNT) {
    whole.sortClause =
        list_concat_copy(query.sortClause, SortByScan(binder.TieBreakers(), targets, results.keys));
  }
  const bool has_whole_order =
      list_length(whole.sortClause) >= list_length(query.sortClause) + TieBreakersBelow(query);
  const bool is_sorted = can_stop && query.sortClause != NIL;
  if (limit != nullptr) {
    OfferGroupLimit(query, *limit, targets, binder, plan, results);
  } else if (can_stop) {
    if (is_sorted &&
        !IsA(get_sortgroupclause_expr(Nth<SortGroupClause>(query.sortClause, 0), query.targetList),
             WindowFunc))
      SortByKey(query, targets, binder, results.keys);
    OfferLimit(whole, targets, binder, results);
  }

  plan.reader = {.heeds_order = !only_sorts || !has_whole_order};
  const std::optional<Request> request = Lowered(plan, options, results);
  if (!request || (!can_stop && !has_lists && !plan.takes_steps && !request->per_entity &&
                   request->entity_aggregates == NIL))
    return false;
  ScanInstead(query, *request, plan.arguments, condition, group);
  query.targetList = targets;
  query.sortClause = whole.sortClause;
  query.havingQual = having;
  return true;
}

}  // namespace

const char* PushGrouping(Query& query, const char* obstacle_above, const GroupLimit* limit) {
  if (!IsGrouped(query) && query.hasDistinctOn) return "DISTINCT ON";
  if (!IsGrouped(query) && query.hasWindowFuncs) return "a window over facts";
  bool has_gathered = false;
  const auto push = [&](bool allows_flat_joins, bool gathers_groups) {
    return Settle(query, {.gathers_groups = gathers_groups, .allows_flat_joins = allows_flat_joins},
                  /*may_take_steps=*/allows_flat_joins && !gathers_groups,
                  [&](logical::Plan& plan, const BindOptions& options) {
                    Grouping(query, plan, options).Push(obstacle_above, limit);
                    has_gathered |= HasGathered(plan);
                  });
  };
  // A flat join allows repeated keys, and a look-up allows its columns to be read anywhere. The
  // last way is for a grouped subquery that is joined to the facts on more than the entity.
  const char* obstacle = push(/*allows_flat_joins=*/true, /*gathers_groups=*/false);
  if (obstacle == nullptr || (has_gathered && push(false, false) == nullptr)) return nullptr;
  const bool has_subquery = std::ranges::contains(Each<RangeTblEntry>(query.rtable), RTE_SUBQUERY,
                                                  &RangeTblEntry::rtekind);
  return has_subquery && push(true, true) == nullptr ? nullptr : obstacle;
}

bool PushSelection(Query& query, const char* obstacle) {
  if (FollowsList(query)) {
    Query* sorted = SortedAsList(query);
    if (sorted == nullptr || !PushSelection(*sorted, obstacle)) return false;
    query = *sorted;
    return true;
  }
  bool is_pushed = false;
  Settle(query, {.may_leave_conditions = true}, /*may_take_steps=*/true,
         [&](logical::Plan& plan, const BindOptions& options) {
           is_pushed = PushRows(query, plan, options, obstacle);
         });
  return is_pushed;
}

bool PushFirstRows(Query& query, const GroupLimit& limit) {
  return Settle(query, {}, /*may_take_steps=*/true,
                [&](logical::Plan& plan, const BindOptions& options) {
                  PushRows(query, plan, options, nullptr, &limit);
                }) == nullptr;
}

}  // namespace shellcube::postgres
