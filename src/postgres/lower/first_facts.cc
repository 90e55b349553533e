// Windows over an entity's facts, and the first of those facts.
//
// The first fact has the least of the first sort key. Among those that do, it has the least of the
// second, and so on. SQL leaves ties open, so each other column that is read breaks them further.
#include "postgres/logical/entities.h"
#include "postgres/lower/lowering.h"
#include "postgres/statistic.h"

namespace shellcube::postgres::logical {
namespace {

// Each takes a pass over the facts.
constexpr std::size_t kMaxPickedColumns = 8;

Node* IsNotDistinct(Node* a, Node* b) {
  const Oid op = lookup_type_cache(exprType(a), TYPECACHE_EQ_OPR)->eq_opr;
  auto* test = As<OpExpr>(
      make_opclause(op, BOOLOID, false, AsExpr(a), AsExpr(b), InvalidOid, exprCollation(a)));
  set_opfuncid(test);
  test->xpr.type = T_DistinctExpr;
  return Negation(AsNode(test));
}

}  // namespace

Rows Lowering::RowsOf(Rel& rel, const First& first) {
  RequireLocal(rel);
  const Rows rows = RowsOf(*first.input);
  if (Varies(Value(AsNode(first.partition)), rows))
    Refuse("the first row of each part of an entity");
  if (rows.per_entity) return rows;
  auto* fact = New<FirstFact>(rows, first.order);
  if (first.keeps_ties) return TiedWithFirst(*fact);
  StateOf(rel).first = fact;
  return {.per_entity = true, .filter = ListOf(Membership(rows)), .scan = rows.scan};
}

Node* Lowering::WindowValue(const Windowed& windowed, const Rows& rows) {
  using enum WindowSpec::Frame;
  const WindowSpec& window = *windowed.window;
  Node* call = Value(windowed.call);
  const auto* aggregate = As<Aggref>(call);
  if (Varies(Value(AsNode(window.partition)), rows)) return Refuse(WindowObstacle(windowed), call);
  if (aggregate != nullptr && window.frame == kWholePartition &&
      (window.order.empty() || !HeedsOrder(*aggregate)))
    return AggregateOver(*aggregate, rows);
  const auto* function = As<WindowFunc>(call);
  if (function == nullptr || function->winfnoid != F_FIRST_VALUE || window.order.empty() ||
      window.frame == kOther)
    return Refuse(WindowObstacle(windowed), call);
  // Those that sort the same rows alike must agree on which fact is first.
  const auto is_same = [](const SortKey& a, const SortKey& b) {
    return equal(a.value, b.value) && a.clause->sortop == b.clause->sortop &&
           a.clause->nulls_first == b.clause->nulls_first;
  };
  const auto beside_entity =
      std::views::filter([&](const SortKey& key) { return EntityOf(plan_, key.value) == nullptr; });
  auto known = std::ranges::find_if(first_values_, [&](const FirstFact* first) {
    return first->rows.rel == rows.rel &&
           std::ranges::equal(first->order | beside_entity, window.order | beside_entity, is_same);
  });
  if (known == first_values_.end())
    known = first_values_.insert(known, New<FirstFact>(rows, window.order));
  return Pick(**known, Nth(function->args, 0));
}

// The facts that have every value that is known of the first, which includes its sort keys.
Rows Lowering::TiedWithFirst(FirstFact& first) {
  const auto tied = [&] {
    Rows rows = first.rows;
    rows.filter = list_copy(rows.filter);
    for (const auto& [expression, value] : first.picked)
      rows.filter = lappend(rows.filter, IsNotDistinct(expression, value));
    return rows;
  };
  if (std::exchange(first.has_picked_keys, true)) return tied();
  if (first.order.size() > kMaxPickedColumns) Refuse("the first fact by so many keys");
  for (const auto& [expression, clause] : first.order) {
    Node* key = Value(expression);
    if (plan_.failed() || !Varies(key, first.rows)) continue;
    Node* value = FirstValue(key, *clause, tied());
    if (!plan_.failed()) first.picked.emplace_back(key, value);
  }
  return tied();
}

Node* Lowering::FirstValue(Node* key, const SortGroupClause& clause, const Rows& rows) {
  const Oid type = exprType(key);
  const auto* name = type == BOOLOID ? (clause.reverse_sort ? "bool_or" : "bool_and")
                                     : (clause.reverse_sort ? "max" : "min");
  const Oid function = BuiltinFunction(name, type);
  if (!OidIsValid(function) || !IsDefaultOrder(clause, type))
    return Refuse("the first fact in such an order", key);
  Node* value = AggregateOver(*AggregateCall(function, ListOf(key)), rows);
  if (!clause.nulls_first) return value;
  Rows nulls = rows;
  nulls.filter = lappend(list_copy(rows.filter), Negation(IsNotNullTest(key)));
  return Choice(Negation(Membership(nulls)), value, NullLike(value));
}

Node* Lowering::Pick(FirstFact& first, Node* expression) {
  if (plan_.failed() || !Varies(expression, first.rows)) return expression;
  const Rows tied = TiedWithFirst(first);
  for (const auto& [known, value] : first.picked) {
    if (!equal(known, expression)) continue;
    // The least of a sort key may only equal the first fact's, as -0 equals 0.
    const std::optional<EntityAggregate> aggregate = EntityAggregateOf(draft_, value);
    if (HasOneImage(expression) || (aggregate && aggregate->call->aggfnoid == F_ANY_VALUE))
      return value;
  }
  if (first.picked.size() >= kMaxPickedColumns ||
      !OidIsValid(lookup_type_cache(exprType(expression), TYPECACHE_LT_OPR)->lt_opr)) {
    return Refuse("so many columns of each entity's first fact", expression);
  }
  return first.picked.emplace_back(expression, AggregateOver(*AnyValueOf(expression), tied)).value;
}

}  // namespace shellcube::postgres::logical
