// Expressions: columns, parameters and aggregates.
#include "postgres/plan/flattener.h"
#include "postgres/plan/tables.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

Node* Renamed(const Aggref& call, Oid function) {
  Aggref* renamed = Shallow(&call);
  renamed->aggfnoid = function;
  renamed->aggtype = get_func_rettype(function);
  return AsNode(renamed);
}

Node* SumOverCount(const Aggref& average) {
  Node* sum = Renamed(average, BuiltinFunction("sum", exprType(ArgumentOf(average))));
  // An average starts from 0, so it is never -0.
  if (average.aggtype == FLOAT8OID) sum = Operator("+", sum, CastTo(FLOAT8OID, BigintConstant(0)));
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
  if (auto* link = As<SubLink>(node)) return Sublink(*link, scope, /*only_truth=*/false);
  if (const auto* test = As<ScalarArrayOpExpr>(node)) {
    if (Node* member = TryArrayCohort(*test, scope)) return member;
  }
  if (const auto* choice = As<CaseExpr>(node); choice != nullptr && choice->arg != nullptr) {
    return Translate(AsNode(Searched(*choice)), scope);
  }
  if (const auto* call = As<Aggref>(node)) {
    if (!scope.aggregated || call->agglevelsup != 0) return Refuse("an outer aggregate", node);
    Aggref* translated = TranslateParts(*call, scope);
    if (ignored_order_ && HeedsOrder(*call)) Refuse("an aggregate that follows a subquery's order");
    PartScanOf(*translated) = scope.split_scan;
    return EntityAggregate(translated, *scope.aggregated);
  }
  if (const auto* call = As<WindowFunc>(node)) return EntityWindow(*call, scope);
  if (IsA(node, GroupingFunc)) return Refuse("GROUPING in a subquery", node);
  if (!IsScalarStep(node) && !IsA(node, FuncExpr) && !IsA(node, OpExpr))
    return Refuse("such an expression", node);
  return MapChildren(node, [&](Node* child) { return Translate(child, scope); });
}

List* Flattener::TranslateConjuncts(Node* condition, Scope& scope) {
  List* translated = NIL;
  for (Node* part : Each(Conjuncts(condition))) {
    auto* link = As<SubLink>(part);
    translated = list_concat(translated,
                             Conjuncts(link != nullptr ? Sublink(*link, scope, /*only_truth=*/true)
                                                       : Translate(part, scope)));
  }
  return translated;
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
  if (entry.rtekind == RTE_GROUP)
    return PartKey(*owner, Translate(Nth(entry.groupexprs, position), *owner));

  const Binding& binding = owner->bindings[var.varno];
  Node* value = binding.entity;
  if (binding.varno != 0) {
    value = AsNode(WithVarno(var, binding.varno));
  } else if (binding.inner != nullptr) {
    value = OutputColumn(*binding.inner, var.varattno);
  }
  if (value == nullptr) return Refuse("a column of another table", AsNode(column));
  if (IsJoined(binding.varno)) {
    JoinedEntry& joined = Joined(binding.varno);
    if (joined.is_resolved && joined.table.is_lookup)
      RequireUnique(joined, joined.table.conditions);
  }
  if (binding.present != nullptr) value = Choice(binding.present, value, NullLike(value));
  const auto is_only_tested = [&](int varno) {
    return std::ranges::contains(tested_scans_, varno);
  };
  if (tested_scans_.empty() || !ReadsScan(value, is_only_tested)) return value;
  return Refuse("a join of facts to facts", value);
}

Aggref* Flattener::TranslateParts(const Aggref& call, Scope& scope) {
  return As<Aggref>(
      MapChildren(Shallow(&call), [&](Node* child) { return Translate(child, scope); }));
}

Aggref* Flattener::TranslateAggregate(const Aggref& call) {
  Aggref* translated = TranslateParts(call, *root_);
  if (ignored_order_ && HeedsOrder(call)) Refuse("an aggregate that follows a subquery's order");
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
  if (list_length(rows.part_keys) == 1 && call->aggfnoid == F_COUNT_ && filter == NIL)
    return CountOfParts(rows);
  if (rows.per_entity || rows.part_keys != NIL)
    return Refuse("an aggregate of aggregates for each entity", AsNode(call));
  if (call->aggfnoid == F_COUNT_ && !IsOfPart(*call) &&
      ReadsOtherFacts(AsNode(filter), rows.varno)) {
    return CorrelatedCount({.filter = filter, .varno = rows.varno});
  }
  const std::optional<Statistic> statistic = StatisticOf(*call);
  const bool is_additive = statistic == Statistic::kSum || statistic == Statistic::kAverage;
  if (!statistic || statistic > Statistic::kAverage || (is_additive && call->aggdistinct != NIL) ||
      AnyChild(call, [&](Node* part) { return ReadsOtherFacts(part, rows.varno); })) {
    return Refuse(psprintf("%s for each entity", Describe(table_, AsNode(call))), AsNode(call));
  }
  return statistic == Statistic::kAverage ? SumOverCount(*call) : AsNode(call);
}

bool Flattener::IsEntity(Node* translated) {
  const auto* var = As<Var>(translated);
  if (var == nullptr || IsJoined(var->varno)) return false;
  if (entity_ == InvalidAttrNumber) entity_ = EntityColumn(table_);
  return var->varattno == entity_;
}

bool Flattener::IsOwnEntity(Node* translated, const Scope& scope) {
  return IsEntity(translated) && As<Var>(translated)->varno >= scope.first_varno;
}

Node* Flattener::LiftOnce(Node* argument, const SubLink& origin) {
  const auto known = std::ranges::find(lifted_, &origin, &Lifted::first);
  return known != lifted_.end() ? known->second
                                : lifted_.emplace_back(&origin, Lift(argument)).second;
}

// An entity is never NULL, so every kind of equality will do.
std::optional<std::pair<int, int>> Flattener::Tie(Node* condition) {
  if (const auto* test = As<BooleanTest>(condition);
      test != nullptr && test->booltesttype == IS_NOT_FALSE) {
    return Tie(AsNode(test->arg));
  }
  const std::optional<Equality> equality = AsEquality(condition);
  const List* sides = equality ? equality->test->args : NIL;
  if (sides == NIL || !IsEntity(Nth(sides, 1)) || !IsEntity(Nth(sides, 0))) return std::nullopt;
  return std::pair(Nth<Var>(sides, 0)->varno, Nth<Var>(sides, 1)->varno);
}

Node* Flattener::TakeTie(List*& conditions, int first_varno) {
  Node* taken = nullptr;
  for (Node* condition : Each(std::exchange(conditions, NIL))) {
    const auto tie = Tie(condition);
    if (tie && (tie->first < first_varno) != (tie->second < first_varno)) {
      taken = condition;
    } else {
      conditions = lappend(conditions, condition);
    }
  }
  return taken;
}

bool Flattener::ReadsScan(Node* translated, absl::FunctionRef<bool(int)> test) {
  const auto reads = [&](Node* part) { return ReadsScan(part, test); };
  if (translated == nullptr) return false;
  if (auto* call = As<Aggref>(translated)) {
    return (IsOfPart(*call) && test(PartScanOf(*call))) || reads(AsNode(call->aggdirectargs));
  }
  const auto* var = As<Var>(translated);
  if (var == nullptr) return AnyChild(translated, reads);
  if (!IsJoined(var->varno)) return test(var->varno) && !IsEntity(translated);
  const JoinedEntry& joined = Joined(var->varno);
  if (!joined.is_resolved || !joined.table.is_lookup) return test(var->varno);
  return std::ranges::any_of(Each<List>(joined.table.keys),
                             [&](const List* key) { return reads(UnpackKey(key).facts); });
}

bool Flattener::ReadsFactsOf(Node* translated, int varno) {
  return ReadsScan(translated, [=](int scan) { return scan == varno; });
}

bool Flattener::ReadsOtherFacts(Node* translated, int varno) {
  return ReadsScan(translated, [=](int scan) { return scan != varno; });
}

Node* Flattener::Unify(Node* expression) {
  const auto* var = As<Var>(expression);
  if (var == nullptr) return MapChildren(expression, Unify);
  return IsJoined(var->varno) ? expression : AsNode(WithVarno(*var, kFactsVarno));
}

}  // namespace shellcube::postgres
