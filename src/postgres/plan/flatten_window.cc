// Windows over an entity's facts, and the first of those facts.
//
// The first fact has the least of the first sort key. Among those that do, it has the least of the
// second, and so on. SQL leaves ties open, so each other column that is read breaks them further.
#include "postgres/plan/flattener.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

// Each takes a pass over the facts, and doubles the size of the next one's expression.
constexpr int kMaxPickedColumns = 8;

bool SeesWholePartition(const WindowClause& window) {
  constexpr int kUnbounded =
      FRAMEOPTION_START_UNBOUNDED_PRECEDING | FRAMEOPTION_END_UNBOUNDED_FOLLOWING;
  if ((window.frameOptions & FRAMEOPTION_NONDEFAULT) == 0) return window.orderClause == NIL;
  return (window.frameOptions & (kUnbounded | FRAMEOPTION_EXCLUSION)) == kUnbounded;
}

Node* IsNotDistinct(Node* a, Node* b) {
  const Oid op = lookup_type_cache(exprType(a), TYPECACHE_EQ_OPR)->eq_opr;
  auto* test = As<OpExpr>(
      make_opclause(op, BOOLOID, false, AsExpr(a), AsExpr(b), InvalidOid, exprCollation(a)));
  set_opfuncid(test);
  test->xpr.type = T_DistinctExpr;
  return Negation(AsNode(test));
}

}  // namespace

// Null, and an obstacle, unless each of the window's partitions is an entity.
const WindowClause* Flattener::WindowOfEntity(const WindowFunc& call, Scope& scope) {
  const WindowClause& window = WindowOf(call, *scope.query);
  if (scope.aggregated &&
      Try([&] { return KeysBesideEntity(scope, window.partitionClause, false); }) == NIL) {
    return &window;
  }
  Refuse(psprintf("%s over a window of facts", get_func_name(call.winfnoid)));
  return nullptr;
}

Node* Flattener::EntityWindow(const WindowFunc& call, Scope& scope) {
  if (equal(&call, scope.first_rank)) return BigintConstant(1);
  Node* placeholder = AsNode(Shallow(&call));
  const WindowClause* window = WindowOfEntity(call, scope);
  if (window == nullptr || !scope.aggregated) return NullLike(placeholder);
  const Rows& rows = *scope.aggregated;
  if (call.winfnoid == F_FIRST_VALUE && window->orderClause != NIL && scope.first_rank == nullptr &&
      ((window->frameOptions & FRAMEOPTION_NONDEFAULT) == 0 || SeesWholePartition(*window))) {
    // Those of one window must agree on which fact is first.
    const auto known = std::ranges::find_if(picked_, [&](const Picked& picked) {
      return picked.first->order == window->orderClause && picked.first->rows.varno == rows.varno;
    });
    const FirstFact* first =
        known != picked_.end() ? known->first : New<FirstFact>(rows, window->orderClause);
    return Pick(*first, scope, Translate(Nth(call.args, 0), scope));
  }
  if (!call.winagg || !SeesWholePartition(*window)) {
    return Refuse(psprintf("%s over a window of facts", get_func_name(call.winfnoid)), placeholder);
  }
  Aggref* aggregate = AggregateCall(call.winfnoid, call.args);
  aggregate->aggtype = call.wintype;
  aggregate->aggcollid = call.wincollid;
  aggregate->aggfilter = call.aggfilter;
  if (window->orderClause != NIL && HeedsOrder(*aggregate))
    Refuse("an aggregate that follows a window's order");
  return EntityAggregate(TranslateParts(*aggregate, scope), rows);
}

Rows Flattener::OnlyFirstRanks(Scope& scope, const Rows& rows) {
  const WindowClause* window = WindowOfEntity(*scope.first_rank, scope);
  if (window == nullptr) return {};
  if (scope.first_rank->winfnoid == F_ROW_NUMBER) {
    return OnlyFirstFacts(scope, rows, window->orderClause);
  }
  return TiedWithFirst(*New<FirstFact>(rows, window->orderClause), scope);
}

Rows Flattener::OnlyFirstFacts(Scope& scope, const Rows& rows, const List* order) {
  if (rows.per_entity) return rows;
  scope.first = New<FirstFact>(rows, order);
  return {.per_entity = true, .filter = ListOf(Membership(rows)), .varno = rows.varno};
}

// The facts that have every value that is known of the first, which includes its sort keys.
Rows Flattener::TiedWithFirst(const FirstFact& first, Scope& scope) {
  const auto tied = [&] {
    Rows rows = first.rows;
    rows.filter = list_copy(rows.filter);
    for (const Picked& picked : picked_) {
      if (picked.first != &first) continue;
      rows.filter = lappend(rows.filter, IsNotDistinct(picked.expression, picked.value));
    }
    return rows;
  };
  if (std::ranges::contains(picked_, &first, &Picked::first)) return tied();
  if (list_length(first.order) > kMaxPickedColumns) Refuse("the first fact by so many keys");
  for (auto* clause : Each<SortGroupClause>(first.order)) {
    if (failed()) break;
    Node* key = Translate(get_sortgroupclause_expr(clause, scope.query->targetList), scope);
    if (!ReadsFactsOf(key, first.rows.varno)) continue;
    Node* value = FirstValue(key, *clause, tied());
    if (!failed()) picked_.push_back({.first = &first, .expression = key, .value = value});
  }
  return tied();
}

Node* Flattener::FirstValue(Node* key, const SortGroupClause& clause, const Rows& rows) {
  const Oid type = exprType(key);
  const auto* name = type == BOOLOID ? (clause.reverse_sort ? "bool_or" : "bool_and")
                                     : (clause.reverse_sort ? "max" : "min");
  const Oid function = BuiltinFunction(name, type);
  if (!OidIsValid(function) || !IsDefaultOrder(clause, type)) {
    return Refuse("the first fact in such an order", key);
  }
  Node* value = EntityAggregate(AggregateCall(function, ListOf(key)), rows);
  if (!clause.nulls_first) return value;
  Rows nulls = rows;
  nulls.filter = lappend(list_copy(rows.filter), Negation(IsNotNullTest(key)));
  return Choice(Negation(Membership(nulls)), value, NullLike(value));
}

Node* Flattener::Pick(const FirstFact& first, Scope& scope, Node* expression) {
  if (failed() || !ReadsFactsOf(expression, first.rows.varno)) return expression;
  const Rows tied = TiedWithFirst(first, scope);
  for (const Picked& picked : picked_) {
    if (picked.first != &first || !equal(picked.expression, expression)) continue;
    // The least of a sort key may only equal the first fact's, as -0 equals 0.
    const auto* call = As<Aggref>(picked.value);
    if ((call != nullptr && call->aggfnoid == F_ANY_VALUE) || HasOneImage(expression))
      return picked.value;
  }
  if (std::ranges::count(picked_, &first, &Picked::first) >= kMaxPickedColumns ||
      !OidIsValid(lookup_type_cache(exprType(expression), TYPECACHE_LT_OPR)->lt_opr)) {
    return Refuse("so many columns of each entity's first fact", expression);
  }
  Node* value = EntityAggregate(AnyValueOf(expression), tied);
  if (!failed()) picked_.push_back({.first = &first, .expression = expression, .value = value});
  return value;
}

}  // namespace shellcube::postgres
