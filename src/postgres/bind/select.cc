// The clauses of a subquery above its FROM and WHERE.
#include "postgres/bind/binder.h"
#include "postgres/bind/known_fields.h"
#include "postgres/logical/order.h"
#include "postgres/plan/inlining.h"
#include "postgres/plan/joined_table.h"
#include "postgres/plan/own_order.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/switches.h"
#include "postgres/plan/tables.h"
#include "postgres/statistic.h"

namespace shellcube::postgres::logical {
namespace {

// Nothing unless a LIMIT or OFFSET is a constant. An absent or NULL one counts as `otherwise`.
std::optional<std::int64_t> RowCount(Node* clause, std::int64_t otherwise) {
  if (clause == nullptr) return otherwise;
  const auto* constant = As<Const>(eval_const_expressions(nullptr, clause));
  if (constant == nullptr) return std::nullopt;
  return constant->constisnull ? otherwise : DatumGetInt64(constant->constvalue);
}

WindowSpec::Frame FrameOf(const WindowClause& window) {
  using enum WindowSpec::Frame;
  constexpr int kUnbounded =
      FRAMEOPTION_START_UNBOUNDED_PRECEDING | FRAMEOPTION_END_UNBOUNDED_FOLLOWING;
  if (!IsKnown(window)) return kOther;
  if ((window.frameOptions & FRAMEOPTION_NONDEFAULT) == 0)
    return window.orderClause == NIL ? kWholePartition : kUpToPeers;
  return (window.frameOptions & (kUnbounded | FRAMEOPTION_EXCLUSION)) == kUnbounded
             ? kWholePartition
             : kOther;
}

}  // namespace

Binder::Scope& Binder::Select(const Query& query, Scope& outer, bool only_existence) {
  check_stack_depth();
  Scope& scope = NewScope(query, &outer);
  std::int64_t limit = RowCount(query.limitCount, PG_INT64_MAX).value_or(0);
  const std::int64_t offset = RowCount(query.limitOffset, 0).value_or(-1);
  if (only_existence && limit > 0 && offset == 0) limit = PG_INT64_MAX;
  const bool has_limit = limit != PG_INT64_MAX || offset != 0;
  const bool takes_first = limit == 1 && offset == 0 && query.limitOption == LIMIT_OPTION_COUNT &&
                           query.distinctClause == NIL && query.setOperations == nullptr;
  Query rest = query;
  if (takes_steps()) {
    rest.hasTargetSRFs = false;
    scope.recursive = RecursionIn(query);
    if (scope.recursive != nullptr) rest.cteList = NIL;
  }
  if (!IsKnownSubquery(rest) ||
      (has_limit && !takes_first && (!takes_steps() || limit <= 0 || offset < 0))) {
    Refuse("a subquery with LIMIT, grouping sets, a window or a set-returning call");
  } else if (query.hasDistinctOn && query.hasTargetSRFs) {
    // Whether PostgreSQL expands it before or after choosing depends on the sort keys.
    Refuse("DISTINCT ON beside a set-returning call");
  } else if (!only_existence && HasEffects(query.targetList)) {
    Refuse("a subquery that calls a function for its effects");
  }
  if (plan_.failed()) return scope;
  query.setOperations != nullptr ? SetOperations(scope) : From(scope);
  // One that is correlated has all the list for each entity, and so keeps its order. But an
  // exchange may deal the list out by the entities of its own look-ups.
  if (!only_existence && !scope.is_small && !LeadsWithFacts(*scope.rows) && ChoosesByList(query) &&
      ReadsFacts(AsNode(&rest)) && (plan_.repartitions || !ReadsPlan(query, outer.depth)))
    Refuse(kOrderOfList);

  if (IsGrouped(query)) {
    List* keys = NIL;
    for (auto* clause : Each<SortGroupClause>(query.groupClause)) {
      keys = lappend(keys, Value(get_sortgroupclause_expr(clause, query.targetList), scope));
      if (!IsDefaultOrder(*clause, exprType(AsNode(llast(keys)))))
        Refuse("a key that has no default order");
    }
    scope.rows = scope.group = plan_.Add(Group{.input = scope.rows, .keys = keys}, part_);
  }
  if (query.havingQual != nullptr) {
    scope.rows = plan_.Add(
        Join{.members = {{scope.rows}}, .conditions = Conditions(query.havingQual, scope)}, part_);
  }
  if (query.hasWindowFuncs) scope.rows = scope.window = plan_.Add(Window{scope.rows}, part_);
  // A window sorts the rows, and so decides later ties whether or not it is read.
  for (const auto* target :
       Each<TargetEntry>(plan_.has_copies && query.hasWindowFuncs ? query.targetList : NIL)) {
    if (contain_window_function(AsNode(target->expr))) Target(target->resno, scope);
  }
  if (query.hasTargetSRFs) ExpandTargets(scope);
  ChooseRows(scope, limit, offset);
  return scope;
}

void Binder::ChooseRows(Scope& scope, std::int64_t limit, std::int64_t offset) {
  const Query& query = *scope.query;
  const bool has_limit = limit != PG_INT64_MAX || offset != 0;
  if (query.hasDistinctOn) {
    const List* own = std::ranges::max(query.sortClause, query.distinctClause, {}, list_length);
    const Vector<SortKey> order = query.hasWindowFuncs || TieBreakers(own, scope).empty()
                                      ? Order(query.sortClause, scope)
                                      : WholeOrder(Order(own, scope), own, scope);
    scope.rows = scope.chooser = plan_.Add(
        First{.input = scope.rows, .partition = Keys(query.distinctClause, scope), .order = order},
        part_);
  } else if (query.distinctClause != NIL) {
    scope.rows = scope.chooser =
        plan_.Add(Group{.input = scope.rows, .keys = Keys(query.distinctClause, scope)}, part_);
  }
  if (!has_limit) {
    if (query.sortClause != NIL)
      scope.rows = plan_.Add(Sort{scope.rows, CountSortKeys(query)}, part_);
    return;
  }
  First first{.input = scope.rows,
              .keeps_ties = query.limitOption == LIMIT_OPTION_WITH_TIES,
              .count = limit,
              .offset = offset};
  for (auto* clause : Each<SortGroupClause>(query.sortClause))
    first.order.emplace_back(
        Output(get_sortgroupclause_tle(clause, query.targetList)->resno, scope), clause);
  if (!first.keeps_ties && scope.rows == scope.from)
    first.order = WholeOrder(first.order, query.sortClause, scope);
  scope.rows = plan_.Add(std::move(first), part_);
  if (scope.chooser == nullptr) scope.chooser = scope.rows;
}

// The select list names the first branch, and means the operation's columns.
void Binder::SetOperations(Scope& scope) {
  const auto [rows, values] = Branch(scope.query->setOperations, scope);
  scope.rows = rows;
  scope.targets = {nullptr};
  std::ranges::copy(Each(values), std::back_inserter(scope.targets));
}

std::pair<Rel*, List*> Binder::Branch(Node* operation, Scope& scope) {
  List* values = NIL;
  if (const auto* reference = As<RangeTblRef>(operation)) {
    RangeTblEntry& source = *rt_fetch(reference->rtindex, scope.query->rtable);
    Entry entry;
    if (takes_steps() && scope.previous == NIL && !ReadsFacts(AsNode(source.subquery)) &&
        IsGatherable(source))
      entry.rel = Gather(source, *SelectFrom(*scope.query, &source, nullptr), scope, scope.outer);
    Scope* leaf = entry.rel == nullptr ? &Select(*source.subquery, scope) : nullptr;
    for (auto* target : Each<TargetEntry>(source.subquery->targetList)) {
      if (target->resjunk) continue;
      values =
          lappend(values, leaf != nullptr ? Output(target->resno, *leaf)
                                          : EntryValue(*makeVarFromTargetEntry(1, target), entry));
    }
    return {leaf != nullptr ? leaf->rows : entry.rel, values};
  }
  const auto& node = *As<SetOperationStmt>(operation);
  if (list_length(node.colTypes) != 1 && !takes_steps())
    Refuse("a set operation on more than the entity");
  SetOperation combined{.kind = node.op, .keeps_repeats = node.all};
  for (const auto& [branch, rows, own] :
       std::views::zip(std::array{node.larg, node.rarg}, combined.sides, combined.values)) {
    std::tie(rows, own) = Branch(branch, scope);
    for (int i = 0; takes_steps() && i < list_length(own); ++i)
      list_nth_cell(own, i)->ptr_value = CastTo(list_nth_oid(node.colTypes, i), Nth(own, i));
  }
  Rel* rows = plan_.Add(combined, part_);
  for (int i = 0; i < list_length(node.colTypes); ++i) {
    Node* value = Nth(combined.values[0], i);
    Node* like =
        AsNode(makeNullConst(list_nth_oid(node.colTypes, i), list_nth_int(node.colTypmods, i),
                             list_nth_oid(node.colCollations, i)));
    values = lappend(
        values,
        plan_.Add({.definition = Passed{value}, .owner = rows, .part = part_, .position = i + 1},
                  like));
  }
  return {rows, values};
}

List* Binder::Keys(const List* clauses, Scope& scope) {
  List* keys = NIL;
  for (const auto& [key, clause] : Order(clauses, scope)) {
    if (!IsDefaultOrder(*clause, exprType(key))) Refuse("a key that has no default order");
    keys = lappend(keys, key);
  }
  return keys;
}

Vector<SortKey> Binder::Order(const List* clauses, Scope& scope) {
  Vector<SortKey> order;
  for (auto* clause : Each<SortGroupClause>(clauses))
    order.emplace_back(
        Target(get_sortgroupclause_tle(clause, scope.query->targetList)->resno, scope), clause);
  return order;
}

const WindowSpec& Binder::WindowOf(Index reference, Scope& scope) {
  scope.windows.resize(std::max<std::size_t>(scope.windows.size(), reference + 1));
  if (scope.windows[reference] != nullptr) return *scope.windows[reference];
  const auto windows = Each<WindowClause>(scope.query->windowClause);
  const WindowClause& window = **std::ranges::find(windows, reference, &WindowClause::winref);
  return *(scope.windows[reference] =
               New<WindowSpec>(Keys(window.partitionClause, scope),
                               Order(window.orderClause, scope), FrameOf(window), &window));
}

// Each is bound once, so all that read it share its subqueries.
Node* Binder::Target(AttrNumber number, Scope& scope) {
  Node* expression = AsNode(Nth<TargetEntry>(scope.query->targetList, number - 1)->expr);
  if (plan_.failed()) return NullLike(expression);
  scope.targets.resize(static_cast<std::size_t>(list_length(scope.query->targetList)) + 1);
  const auto position = static_cast<std::size_t>(number);
  if (scope.targets[position] == nullptr) {
    Node* value = Within(scope.part, [&] { return Value(expression, scope); });
    scope.targets[position] = value;
  }
  return scope.targets[position];
}

Node* Binder::Output(AttrNumber number, Scope& scope) {
  Node* value = Target(number, scope);
  if (scope.chooser == nullptr) return value;
  return ColumnAt(*scope.chooser, number, value, [&] { return Passed{value}; });
}

// Each aggregate is one over the window of the group's rows, so the nodes send only groups that
// pass.
void Binder::FilterByHaving() {
  const Query& query = *root_->query;
  const auto is_gathered = [](Rel* rel) { return rel->As<Gathered>() != nullptr; };
  const Part part = Part::Extra(query.havingQual);
  if (query.havingQual == nullptr || list_length(query.groupClause) != 1 ||
      query.groupingSets != NIL || !IsEnabled(PlannerPass::kEntityHaving) ||
      ObstacleIn(part) != nullptr || std::ranges::any_of(plan_.rels(), is_gathered) ||
      !IsRepeatable(query.havingQual)) {
    return;
  }
  Node* key =
      get_sortgroupclause_expr(Nth<SortGroupClause>(query.groupClause, 0), query.targetList);
  if (!IsEntity(key, *root_)) return;
  root_->window = plan_.Add(Window{plan_.root}, part);
  root_->having_window = New<WindowSpec>(ListOf(Value(key)));
  List* conditions = Within(part, [&] { return Conditions(query.havingQual, *root_); });
  root_->having_window = nullptr;
  plan_.root = plan_.Add(Join{.members = {{root_->window}}, .conditions = conditions}, part);
}

}  // namespace shellcube::postgres::logical
