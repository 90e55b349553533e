// Columns, and the entity aggregates that most of them become.
#include "postgres/logical/entities.h"
#include "postgres/logical/growth.h"
#include "postgres/lower/lowering.h"
#include "postgres/statistic.h"

namespace shellcube::postgres::logical {

Node* Lowering::Value(Node* expression) {
  if (expression == nullptr || IsA(expression, Const)) return expression;
  Column* column = plan_.ColumnOf(expression);
  if (column == nullptr) return MapChildren(expression, [&](Node* child) { return Value(child); });

  if (plan_.failed()) return NullLike(expression);
  Node*& value = values_[static_cast<std::size_t>(column->reference->varno - 1)];
  if (value == nullptr) {
    const Part around = std::exchange(part_, column->part);
    value = std::visit([&](const auto& definition) { return ValueOf(*column, definition); },
                       column->definition);
    part_ = around;
  }
  return plan_.failed() ? NullLike(expression) : value;
}

List* Lowering::Conditions(const List* conditions) {
  List* lowered = NIL;
  for (Node* condition : Each(conditions))
    lowered = list_concat(lowered, Conjuncts(Value(condition)));
  return lowered;
}

Node* Lowering::ValueOf(Column& column, const Stored& stored) {
  Rel& table = *column.owner;
  Var* var = WithVarno(*column.reference, table.As<Facts>() != nullptr ? kFirstScanVarno + table.id
                                                                       : StateOf(table).varno);
  var->varattno = var->varattnosyn = stored.attribute;
  return AsNode(var);
}

Node* Lowering::ValueOf(Column& column, const Passed& passed) {
  // Its one column is the entity. A side's own expression gives that only in that side's rows.
  if (column.owner->As<SetOperation>() != nullptr) {
    const int source = bms_next_member(EntityOf(plan_, passed.value), -1);
    const Vector<Column*>& stored = plan_.rels()[static_cast<std::size_t>(source)]->columns;
    const Column& entity = **std::ranges::find(stored, plan_.Entity(), &Column::position);
    return CastTo(column.reference->vartype, Value(AsNode(entity.reference)));
  }
  Node* value = Value(passed.value);
  constexpr std::int64_t kMostGrowth = 5000;  // Steps compute such a column once.
  if (HasMultiplied(passed.value, value, kMostGrowth))
    return Refuse("so long a chain of expressions", value);
  const Lowered& owner = StateOf(*column.owner);
  return owner.first != nullptr ? Pick(*owner.first, value) : value;
}

Node* Lowering::ValueOf(Column& column, const Aggregated& aggregated) {
  const Lowered& group = StateOf(*column.owner);
  return AggregateOver(*As<Aggref>(Value(AsNode(aggregated.call))), group.input);
}

Node* Lowering::ValueOf(Column& column, const Windowed& windowed) {
  RequireLocal(*column.owner);
  return WindowValue(windowed, StateOf(*column.owner).input);
}

Node* Lowering::ValueOf(Column& /*column*/, const Nullable& nullable) {
  const Lowered& side = StateOf(*nullable.side);
  Node* value = Value(nullable.value);
  return side.present != nullptr ? Choice(side.present, value, NullLike(value)) : value;
}

Node* Lowering::ValueOf(Column& /*column*/, const Subquery& subquery) {
  RequireLocal(*subquery.rows);
  const Rows rows = RowsOf(*subquery.rows);
  if (subquery.value == nullptr) return Membership(rows);
  if (!rows.per_entity) return Refuse("a subquery that may return several facts");
  Node* value = Value(subquery.value);
  return Choice(Membership(rows), value, NullLike(value));
}

Node* Lowering::ValueOf(Column& /*column*/, const Outer& outer) { return Value(outer.value); }

Node* Lowering::ValueOf(Column& /*column*/, const Carried& /*carried*/) {
  return Refuse(kUntiedRecursion);
}

Node* Lowering::ValueOf(Column& /*column*/, const Drawn& /*drawn*/) { return Refuse("random()"); }

Node* Lowering::Add(const EntityAggregate& aggregate, const Rel* scan) {
  Node* call = AsNode(aggregate.call);
  if (ReadsOtherFacts(call, scan))
    return Refuse(psprintf("%s for each entity", Describe(draft_, call)), call);
  if (std::cmp_equal(list_length(draft_.entity_aggregates), kMaxEntityAggregates))
    return Refuse("so many aggregates for each entity", call);
  return AppendEntityAggregate(draft_, aggregate);
}

Node* Lowering::AggregateOver(const Aggref& call, const Rows& rows) {
  Aggref* filtered = Shallow(&call);
  List* filter = list_concat_copy(rows.filter, Conjuncts(call.aggfilter));
  filtered->aggfilter = filter == NIL ? nullptr : AsExpr(Conjunction(filter));
  Node* like = AsNode(filtered);
  if (plan_.failed()) return NullLike(like);
  if (rows.per_entity) return Refuse("an aggregate of aggregates for each entity", like);
  if (call.aggfnoid == F_COUNT_ && ReadsOtherFacts(AsNode(filter), rows.scan))
    return CorrelatedCount(Correlate({.filter = filter, .scan = rows.scan}));
  const std::optional<Statistic> statistic = StatisticOf(call);
  const bool is_additive = statistic == Statistic::kSum || statistic == Statistic::kAverage;
  if (!statistic || statistic > Statistic::kAverage || (is_additive && call.aggdistinct != NIL) ||
      AddsIntervals(call) || RiskySortKeys(call) != NIL) {
    return Refuse(psprintf("%s for each entity", Describe(draft_, like)), like);
  }
  const auto add = [&](Aggref* each) { return Add({.call = each}, rows.scan); };
  return statistic == Statistic::kAverage ? AverageFrom(*filtered, add) : add(filtered);
}

}  // namespace shellcube::postgres::logical
