// The clauses of a subquery above its FROM and WHERE.
#include "postgres/bind/binder.h"
#include "postgres/bind/known_fields.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/switches.h"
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
  if (only_existence && limit > 0) limit = PG_INT64_MAX;
  const bool takes_first = limit == 1 && query.limitOption == LIMIT_OPTION_COUNT &&
                           query.distinctClause == NIL && query.setOperations == nullptr;
  if (!IsKnownSubquery(query) || RowCount(query.limitOffset, 0) != 0 ||
      (limit != PG_INT64_MAX && !takes_first)) {
    Refuse("a subquery with LIMIT, grouping sets, a window or a set-returning call");
  } else if (!only_existence && HasEffects(query.targetList)) {
    Refuse("a subquery that calls a function for its effects");
  }
  if (plan_.failed()) return scope;
  query.setOperations != nullptr ? SetOperations(scope) : From(scope);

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
  ChooseRows(scope, takes_first);
  return scope;
}

void Binder::ChooseRows(Scope& scope, bool has_limit) {
  const Query& query = *scope.query;
  if (has_limit || query.hasDistinctOn) {
    scope.rows = scope.chooser = plan_.Add(First{.input = scope.rows,
                                                 .partition = Keys(query.distinctClause, scope),
                                                 .order = Order(query.sortClause, scope)},
                                           part_);
  } else if (query.distinctClause != NIL) {
    scope.rows = scope.chooser =
        plan_.Add(Group{.input = scope.rows, .keys = Keys(query.distinctClause, scope)}, part_);
  }
  if (query.sortClause != NIL && !has_limit) scope.rows = plan_.Add(Sort{scope.rows}, part_);
}

// The select list names the first branch, and means the operation's column.
void Binder::SetOperations(Scope& scope) {
  const auto [rows, value] = Branch(scope.query->setOperations, scope);
  scope.rows = rows;
  scope.targets = {nullptr, value};
}

std::pair<Rel*, Node*> Binder::Branch(Node* operation, Scope& scope) {
  if (const auto* reference = As<RangeTblRef>(operation)) {
    Scope& leaf = Select(*rt_fetch(reference->rtindex, scope.query->rtable)->subquery, scope);
    return {leaf.rows, Output(1, leaf)};
  }
  const auto& node = *As<SetOperationStmt>(operation);
  if (list_length(node.colTypes) != 1)
    return {scope.from, Refuse("a set operation on more than the entity")};
  const auto [left, left_value] = Branch(node.larg, scope);
  const auto [right, right_value] = Branch(node.rarg, scope);
  Rel* rows = plan_.Add(SetOperation{.kind = node.op,
                                     .keeps_repeats = node.all,
                                     .sides = {left, right},
                                     .values = {left_value, right_value}},
                        part_);
  return {rows,
          plan_.Add({.definition = Passed{left_value}, .owner = rows, .part = part_}, left_value)};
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
                               Order(window.orderClause, scope), FrameOf(window)));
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
