// Expressions: columns, parameters and aggregates.
#include "postgres/plan/flattener.h"
#include "postgres/plan/tables.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

Node* WithSubject(Node* node, Node* subject) {
  if (IsA(node, CaseTestExpr)) return subject;
  // These bind a CaseTestExpr of their own.
  if (IsA(node, CaseExpr) || IsA(node, ArrayCoerceExpr) || IsA(node, JsonConstructorExpr)) {
    return node;
  }
  return MapChildren(node, [&](Node* child) { return WithSubject(child, subject); });
}

Node* Renamed(const Aggref& call, Oid function) {
  Aggref* renamed = Shallow(&call);
  renamed->aggfnoid = function;
  renamed->aggtype = get_func_rettype(function);
  return AsNode(renamed);
}

Node* SumOverCount(const Aggref& average) {
  Node* sum = Renamed(average, BuiltinFunction("sum", exprType(ArgumentOf(average))));
  return Operator("/", CastTo(average.aggtype, sum),
                  CastTo(average.aggtype, Renamed(average, F_COUNT_ANY)));
}

}  // namespace

Node* Flattener::Refuse(const char* obstacle, Node* expression) {
  if (!failed()) obstacle_ = obstacle;
  return expression != nullptr ? NullLike(expression) : makeBoolConst(false, true);
}

Node* Flattener::Checked(Node* translated) {
  if (!failed() && (contain_volatile_functions(translated) || expression_returns_set(translated))) {
    Refuse(Describe(table_, translated));
  }
  return translated;
}

Node* Flattener::TryTranslate(Node* expression) {
  return Try([&] { return Translate(expression); }).value_or(nullptr);
}

Node* Flattener::Translate(Node* node, Scope& scope) {
  if (node == nullptr || IsA(node, Const)) return node;
  if (const auto* var = As<Var>(node)) return Column(*var, scope);
  if (IsA(node, Param)) return Lift(node);
  if (auto* link = As<SubLink>(node)) return Sublink(*link, scope);
  if (const auto* choice = As<CaseExpr>(node); choice != nullptr && choice->arg != nullptr) {
    return SearchedCase(*choice, scope);
  }
  if (const auto* call = As<Aggref>(node)) {
    if (!scope.aggregated || call->agglevelsup != 0) return Refuse("an outer aggregate", node);
    return EntityAggregate(TranslateParts(*call, scope), *scope.aggregated);
  }
  if (const auto* call = As<WindowFunc>(node)) return EntityWindow(*call, scope);
  if (IsA(node, GroupingFunc)) return Refuse("GROUPING in a subquery", node);
  return MapChildren(node, [&](Node* child) { return Translate(child, scope); });
}

List* Flattener::TranslateConjuncts(Node* condition, Scope& scope) {
  return Conjuncts(Translate(condition, scope));
}

Node* Flattener::Column(const Var& var, Scope& scope) {
  Scope* owner = &scope;
  Index levels_up = var.varlevelsup;
  for (; levels_up > 0 && owner->outer != nullptr; --levels_up) owner = owner->outer;
  Var* column = Shallow(&var);
  column->varlevelsup = levels_up;
  if (levels_up > 0) return Lift(AsNode(column));
  if (var.varattno <= 0) return Refuse("a whole row or a system column", AsNode(column));

  const RangeTblEntry& entry = *rt_fetch(var.varno, owner->query->rtable);
  const int position = var.varattno - 1;
  if (entry.rtekind == RTE_JOIN) return Translate(Nth(entry.joinaliasvars, position), *owner);
  if (entry.rtekind == RTE_GROUP) return Translate(Nth(entry.groupexprs, position), *owner);

  const Binding& binding = owner->bindings[var.varno];
  Node* value = binding.entity;
  if (binding.varno != 0) {
    value = AsNode(WithVarno(var, binding.varno));
  } else if (binding.inner != nullptr) {
    const TargetEntry* target = get_tle_by_resno(binding.inner->query->targetList, var.varattno);
    value = Translate(AsNode(target->expr), *binding.inner);
  }
  if (value == nullptr) return Refuse("a column of another table", AsNode(column));
  return binding.present != nullptr ? Choice(binding.present, value, NullLike(value)) : value;
}

Node* Flattener::SearchedCase(const CaseExpr& choice, Scope& scope) {
  CaseExpr* searched = Shallow(&choice);
  searched->arg = nullptr;
  searched->args = NIL;
  for (const auto* branch : Each<CaseWhen>(choice.args)) {
    CaseWhen* test = Shallow(branch);
    test->expr = AsExpr(WithSubject(AsNode(branch->expr), AsNode(choice.arg)));
    searched->args = lappend(searched->args, test);
  }
  return Translate(AsNode(searched), scope);
}

Aggref* Flattener::TranslateParts(const Aggref& call, Scope& scope) {
  return As<Aggref>(
      MapChildren(Shallow(&call), [&](Node* child) { return Translate(child, scope); }));
}

Aggref* Flattener::TranslateAggregate(const Aggref& call) {
  Aggref* translated = TranslateParts(call, *root_);
  if (!failed() &&
      (!StatisticOf(*translated) || DependsOnFacts(AsNode(translated->aggdirectargs)))) {
    Refuse(Describe(table_, AsNode(translated)));
  }
  return As<Aggref>(Checked(AsNode(translated)));
}

Node* Flattener::EntityAggregate(Aggref* call, const Rows& rows) {
  used_subqueries_ = true;
  List* filter = list_concat_copy(rows.filter, Conjuncts(call->aggfilter));
  call->aggfilter = filter == NIL ? nullptr : AsExpr(Conjunction(filter));
  if (failed()) return AsNode(call);
  if (rows.per_entity) return Refuse("an aggregate of aggregates for each entity", AsNode(call));
  const std::optional<Statistic> statistic = StatisticOf(*call);
  const bool is_additive = statistic == Statistic::kSum || statistic == Statistic::kAverage;
  if (!statistic || statistic > Statistic::kAverage || (is_additive && call->aggdistinct != NIL) ||
      AnyChild(call, [&](Node* part) { return ReadsOtherFacts(part, rows.varno); })) {
    return Refuse(psprintf("%s for each entity", Describe(table_, AsNode(call))), AsNode(call));
  }
  return statistic == Statistic::kAverage ? SumOverCount(*call) : AsNode(call);
}

// An aggregate OVER (PARTITION BY entity) is that entity's aggregate.
Node* Flattener::EntityWindow(const WindowFunc& call, Scope& scope) {
  const Query& query = *scope.query;
  const auto windows = Each<WindowClause>(query.windowClause);
  const WindowClause& window = **std::ranges::find(windows, call.winref, &WindowClause::winref);
  if (!scope.aggregated || !call.winagg || window.orderClause != NIL ||
      (window.frameOptions & FRAMEOPTION_NONDEFAULT) != 0 ||
      list_length(window.partitionClause) != 1 ||
      !IsEntity(Translate(get_sortgroupclause_expr(Nth<SortGroupClause>(window.partitionClause, 0),
                                                   query.targetList),
                          scope))) {
    return Refuse(psprintf("%s over a window of facts", get_func_name(call.winfnoid)),
                  AsNode(Shallow(&call)));
  }
  Aggref* aggregate = AggregateCall(call.winfnoid, call.args);
  aggregate->aggtype = call.wintype;
  aggregate->aggcollid = call.wincollid;
  aggregate->aggfilter = call.aggfilter;
  return EntityAggregate(TranslateParts(*aggregate, scope), *scope.aggregated);
}

bool Flattener::IsEntity(Node* translated) {
  const auto* var = As<Var>(translated);
  if (var == nullptr || IsJoined(var->varno)) return false;
  if (entity_ == InvalidAttrNumber) entity_ = EntityColumn(table_);
  return var->varattno == entity_;
}

std::optional<std::pair<int, int>> Flattener::Tie(Node* condition) {
  const OpExpr* test = BinaryOperation(condition);
  if (test == nullptr || !IsEntity(Nth(test->args, 1)) || !IsEntity(Nth(test->args, 0)) ||
      BuiltinOperatorName(test->opno) != "=") {
    return std::nullopt;
  }
  return std::pair(Nth<Var>(test->args, 0)->varno, Nth<Var>(test->args, 1)->varno);
}

List* Flattener::WithoutTies(const List* conditions, int first_varno, const char* obstacle) {
  List* rest = NIL;
  for (Node* condition : Each(conditions)) {
    const auto tie = Tie(condition);
    if (!tie || (tie->first < first_varno) == (tie->second < first_varno)) {
      rest = lappend(rest, condition);
    }
  }
  if (list_length(rest) == list_length(conditions)) Refuse(obstacle);
  return rest;
}

bool Flattener::ReadsOtherFacts(Node* translated, int varno) {
  if (const auto* var = As<Var>(translated)) return var->varno != varno && !IsEntity(translated);
  return !IsA(translated, Aggref) &&
         AnyChild(translated, [&](Node* child) { return ReadsOtherFacts(child, varno); });
}

Node* Flattener::Unify(Node* expression) {
  const auto* var = As<Var>(expression);
  if (var == nullptr) return MapChildren(expression, Unify);
  return IsJoined(var->varno) ? expression : AsNode(WithVarno(*var, kFactsVarno));
}

}  // namespace shellcube::postgres
