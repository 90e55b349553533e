// Expressions: columns, parameters, aggregates and window functions.
#include "postgres/bind/binder.h"
#include "postgres/bind/known_fields.h"
#include "postgres/request.h"

namespace shellcube::postgres::logical {
namespace {

const char* NameOfStep(Node* node) {
  const auto* call = As<FuncExpr>(node);
  if (call == nullptr) return "such an expression";
  return psprintf("the %s function %s()", call->funcretset ? "set-returning" : "volatile",
                  get_func_name(call->funcid));
}

// The condition as SQL, if it is volatile and reads only the query's own columns.
const char* VolatileText(Node* condition, const Query& query) {
  const auto reads_more = [](this auto self, Node* node) -> bool {
    const auto* var = As<Var>(node);
    return IsA(node, SubLink) || IsA(node, Aggref) || IsA(node, GroupingFunc) || IsA(node, Param) ||
           (var != nullptr && var->varlevelsup > 0) || AnyChild(node, self);
  };
  if (query.hasGroupRTE && query.havingQual != nullptr) return nullptr;
  if (reads_more(condition) || !contain_volatile_functions(condition)) return nullptr;
  PlannedStmt statement{.type = T_PlannedStmt, .rtable = query.rtable};
  List* names = select_rtable_names_for_explain(
      query.rtable, bms_add_range(nullptr, 1, list_length(query.rtable)));
  return deparse_expression(condition, deparse_context_for_plan_tree(&statement, names), false,
                            false);
}

}  // namespace

Node* Binder::Argument(Node* expression) { return ArgumentFor(expression, plan_.arguments); }

Node* Binder::OptionalValue(Node* expression) {
  const Part part = Part::Extra(expression);
  return ObstacleIn(part) != nullptr ? nullptr : Within(part, [&] { return Value(expression); });
}

Node* Binder::Value(Node* node, Scope& scope) {
  if (node == nullptr || IsA(node, Const)) return node;
  if (auto* var = As<Var>(node)) return ColumnValue(*var, scope);
  if (const auto* parameter = As<Param>(node)) {
    if (parameter->paramkind == PARAM_EXTERN) return Argument(node);
    if (parameter->paramkind == PARAM_SUBLINK) return Nth(compared_, parameter->paramid - 1);
  }
  if (const auto* link = As<SubLink>(node))
    return SubqueryValue(*link, scope, /*only_truth=*/false);
  if (const auto* call = As<Aggref>(node)) return AggregateValue(*call, scope);
  if (const auto* call = As<WindowFunc>(node)) return WindowValue(*call, scope);
  if (const auto* call = As<FuncExpr>(node); call != nullptr && takes_steps()) {
    if (call->funcid == F_RANDOM_) return plan_.Add({.definition = Drawn{}, .part = part_}, node);
    for (const auto& [known, value] : std::views::zip(Each(scope.calls), Each(scope.call_values))) {
      if (equal(known, node)) return value;
    }
  }
  if (!IsScalarStep(node)) return Refuse(NameOfStep(node), node);
  if (const auto* test = As<ScalarArrayOpExpr>(node)) {
    if (Node* member = ArrayCohort(*test, scope)) return member;
  }
  Node* bound = MapChildren(node, [&](Node* child) { return Value(child, scope); });
  const auto* choice = As<CaseExpr>(bound);
  if (choice == nullptr || choice->arg == nullptr) return bound;
  // Each branch gets a copy of the subject, which may be such a CASE itself.
  constexpr std::int64_t kAnySubject = 200;
  constexpr std::int64_t kMostCopied = 50'000;
  const std::int64_t subject = CountNodes(AsNode(choice->arg));
  if (subject > kAnySubject && subject * list_length(choice->args) > kMostCopied)
    return NullLike(Refuse("a CASE of so large a subject", bound));
  return AsNode(Searched(*choice));
}

List* Binder::Conditions(Node* condition, Scope& scope) {
  List* bound = NIL;
  for (Node* part : Each(plan_.failed() ? NIL : Conjuncts(condition))) {
    const auto* link = As<SubLink>(part);
    bound = list_concat(bound,
                        Conjuncts(link != nullptr ? SubqueryValue(*link, scope, /*only_truth=*/true)
                                                  : Value(part, scope)));
    if (!plan_.failed()) continue;
    if (const char* text = VolatileText(part, *scope.query)) plan_.Reword(text);
    break;
  }
  return bound;
}

Node* Binder::ColumnAt(Rel& owner, int position, Node* like,
                       absl::FunctionRef<Column::Definition()> define) {
  const auto known = std::ranges::find(owner.columns, position, &Column::position);
  if (known != owner.columns.end()) return AsNode((*known)->reference);
  return plan_.Add(
      {.definition = define(), .owner = &owner, .part = owner.part, .position = position}, like);
}

Node* Binder::OuterValue(Node* reference, const List* except) {
  if (list_member(except, reference)) return reference;
  if (!IsA(reference, Var))
    return MapChildren(reference, [&](Node* child) { return OuterValue(child, except); });
  outer_values_.resize(plan_.columns().size() + 1);
  Node*& outer = outer_values_[static_cast<std::size_t>(As<Var>(reference)->varno)];
  if (outer == nullptr) outer = plan_.Add({.definition = Outer{reference}}, reference);
  return outer;
}

Node* Binder::ColumnValue(Var& var, Scope& scope) {
  Node* like = AsNode(&var);
  if (var.varlevelsup > 0) {
    Var* outer = Shallow(&var);
    if (scope.outer == nullptr) return Argument(AsNode(outer));
    --outer->varlevelsup;
    return OuterValue(ColumnValue(*outer, *scope.outer));
  }
  if (var.varattno <= 0 || var.varreturningtype != VAR_RETURNING_DEFAULT)
    return Refuse("a whole row or a system column", like);
  if (plan_.failed()) return NullLike(like);

  const RangeTblEntry& source = *rt_fetch(var.varno, scope.query->rtable);
  const int position = var.varattno - 1;
  if (source.rtekind == RTE_JOIN) return Value(Nth(source.joinaliasvars, position), scope);
  if (source.rtekind == RTE_GROUP) {
    // Below the Group, a key is its expression.
    if (scope.group == nullptr) return Value(Nth(source.groupexprs, position), scope);
    return ColumnAt(*scope.group, var.varattno, like,
                    [&] { return Passed{Nth(scope.group->As<Group>()->keys, position)}; });
  }
  const Entry& entry = scope.entries[static_cast<std::size_t>(var.varno)];
  if (entry.rel == nullptr) return Refuse("a column of another table", like);
  Node* value = EntryValue(var, entry);
  Join& from = *scope.from->As<Join>();
  if (scope.has_bound_from && from.members.size() > 1)
    from.read_above = list_append_unique_ptr(from.read_above, value);
  return value;
}

Node* Binder::EntryValue(Var& var, const Entry& entry) {
  Node* like = AsNode(&var);
  Node* value = ColumnAt(*entry.rel, var.varattno, like, [&]() -> Column::Definition {
    if (entry.values != NIL) return Passed{Nth(entry.values, var.varattno - 1)};
    if (entry.inner == nullptr) return Stored{var.varattno};
    return Passed{Output(var.varattno, *entry.inner)};
  });
  for (const auto& [join, side] : entry.nulled_by) {
    value = ColumnAt(*join, As<Var>(value)->varno, like,
                     [&] { return Nullable{.side = side, .value = value}; });
  }
  return value;
}

Aggref* Binder::Aggregate(const Aggref& call, Scope& scope) {
  if (!IsKnown(call)) Refuse(call.agglevelsup != 0 ? "an outer aggregate" : "such an aggregate");
  return As<Aggref>(MapChildren(Shallow(&call), [&](Node* child) { return Value(child, scope); }));
}

Node* Binder::AggregateValue(const Aggref& call, Scope& scope) {
  Aggref* bound = Aggregate(call, scope);
  if (scope.having_window != nullptr) {
    return plan_.Add({.definition = Windowed{.call = AsNode(bound), .window = scope.having_window},
                      .owner = scope.window,
                      .part = part_},
                     AsNode(bound));
  }
  if (scope.group == nullptr) return Refuse("an outer aggregate", AsNode(bound));
  return plan_.Add({.definition = Aggregated{bound}, .owner = scope.group, .part = part_},
                   AsNode(bound));
}

Node* Binder::WindowValue(const WindowFunc& call, Scope& scope) {
  Node* bound = AsNode(Shallow(&call));
  if (scope.window == nullptr || !IsKnown(call)) return Refuse("such a window function", bound);
  bound = MapChildren(bound, [&](Node* child) { return Value(child, scope); });
  if (call.winagg) {
    Aggref* aggregate = AggregateCall(call.winfnoid, As<WindowFunc>(bound)->args);
    aggregate->aggtype = call.wintype;
    aggregate->aggcollid = call.wincollid;
    aggregate->aggfilter = As<WindowFunc>(bound)->aggfilter;
    bound = AsNode(aggregate);
  }
  return plan_.Add({.definition = Windowed{.call = bound, .window = &WindowFor(call, scope)},
                    .owner = scope.window,
                    .part = part_},
                   bound);
}

}  // namespace shellcube::postgres::logical
