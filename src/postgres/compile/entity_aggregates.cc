// Aggregates over the facts of one entity, which cohorts are made of.
#include "postgres/compile/compiler.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {

Operand Compiler::EntityValue(const Aggref& call) {
  for (const auto& [known, operand] : known_aggregates_) {
    if (equal(known, &call)) return operand;
  }
  // It ranges over all of the entity's facts, whatever is assumed of the row that uses it.
  Vector<Term> guards = std::exchange(guards_, {});
  const bool per_entity = std::exchange(per_entity_, false);
  const Term filter =
      call.aggfilter != nullptr ? Condition(AsNode(call.aggfilter)) : terms_.Truth(true);
  Operand operand = Assuming(filter, [&] { return NewEntityValue(call, filter); });
  guards_ = std::move(guards);
  per_entity_ = per_entity;
  operand.type = call.aggtype;
  known_aggregates_.push_back({.call = &call, .operand = operand});
  return operand;
}

Operand Compiler::NewEntityValue(const Aggref& call, Term filter) {
  if (call.aggstar) return {.term = EntityAggregate(pb::Aggregate::COUNT, nullptr, filter)};
  Node* argument = ArgumentOf(call);
  const Statistic statistic = StatisticOf(call).value_or(Statistic::kCount);
  if (statistic == Statistic::kBoolAnd || statistic == Statistic::kBoolOr) {
    const bool decisive = statistic == Statistic::kBoolOr;
    const Term settled = EntityHas(terms_.Both(filter, Condition(argument, decisive)));
    const Term other = EntityHas(terms_.Both(filter, Condition(argument, !decisive)));
    const std::array branches{Branch{settled, terms_.Constant(int{decisive})},
                              Branch{other, terms_.Constant(int{!decisive})}};
    return {.term = terms_.Case(branches, terms_.Constant(std::nullopt))};
  }
  if (const std::optional<Filtered> filtered = AsFiltered(argument); filtered && !filtered->zero) {
    Aggref* narrowed = Shallow(&call);
    narrowed->args = ListOf(makeTargetEntry(AsExpr(filtered->value), 1, nullptr, false));
    const Term when = Condition(filtered->condition);
    return Assuming(when, [&] { return NewEntityValue(*narrowed, terms_.Both(filter, when)); });
  }

  Operand operand = ValueOf(argument);
  if (statistic == Statistic::kMin) return EntityExtreme(pb::Aggregate::MIN, operand, filter);
  if (statistic == Statistic::kMax) return EntityExtreme(pb::Aggregate::MAX, operand, filter);
  if (statistic == Statistic::kCount) {
    if (call.aggdistinct != NIL) {
      return {.term = EntityAggregate(pb::Aggregate::COUNT_DISTINCT, GroupingTerm(terms_, operand),
                                      filter)};
    }
    return {.term = EntityAggregate(pb::Aggregate::COUNT, nullptr,
                                    terms_.Both(filter, terms_.IsNotNull(operand.term)))};
  }
  if (operand.form == Form::kListed) {
    RaiseUnsupported(AsNode(Shallow(&call)),
                     "a sum for each entity needs numerics of one scale, within 64 bits");
  }
  if (operand.shown_scale != nullptr) {
    operand.shown_scale = EntityAggregate(pb::Aggregate::MAX, operand.shown_scale,
                                          terms_.Both(filter, terms_.IsNotNull(operand.term)));
  }
  operand.term = EntityAggregate(pb::Aggregate::SUM, operand.term, filter);
  if (call.aggtype == NUMERICOID) operand.form = Form::kNumeric;
  return operand;
}

Term Compiler::EntityAggregate(pb::Aggregate::Function function, Term argument, Term filter) {
  entity_aggregates_.push_back(NewAggregate(arena_, function, {argument}, filter));
  const bool counts = function == pb::Aggregate::COUNT || function == pb::Aggregate::COUNT_DISTINCT;
  return terms_.Leaf(pb::Expr::ENTITY_AGGREGATE, std::ssize(entity_aggregates_) - 1,
                     !counts && argument->is_double());
}

Term Compiler::EntityHas(Term filter) {
  return terms_.InSet(EntityAggregate(pb::Aggregate::COUNT, nullptr, filter),
                      RangeSet(1, kHighest));
}

Operand Compiler::EntityExtreme(pb::Aggregate::Function function, const Operand& argument,
                                Term filter) {
  Operand result = Ordered(terms_, argument);
  result.source = nullptr;
  if (result.shown_scale != nullptr) {
    const Term packed = EntityAggregate(function, Packed(terms_, result).term, filter);
    result.term = terms_.Apply(pb::Expr::FLOOR_DIVIDE, {packed, terms_.Constant(kScaleRoom)});
    result.shown_scale =
        terms_.Apply(pb::Expr::SUBTRACT, {packed, terms_.Times(result.term, kScaleRoom)});
  } else {
    result.term = EntityAggregate(function, result.term, filter);
  }
  return result;
}

}  // namespace shellcube::postgres
