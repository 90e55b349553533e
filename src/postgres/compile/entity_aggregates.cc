// Aggregates over the facts of one entity, which cohorts are made of.
#include "postgres/compile/long_numeric.h"
#include "postgres/compile/packing.h"
#include "postgres/compile/steps.h"
#include "postgres/numerics.h"
#include "postgres/session/coordinator.h"

namespace shellcube::postgres {

Term Compiler::IsEntityReached() {
  if (!options_.guards_errors) return terms_.Truth(true);
  const Term assumed = terms_.All(guards_);
  return grain_ == pb::Cuboid::ENTITIES ? assumed : OverFacts([&] { return EntityHas(assumed); });
}

Term Compiler::FilterOf(const Aggref& call, Term reached) {
  if (call.aggfilter == nullptr) return reached;
  return terms_.Both(reached, Assuming(reached, [&] { return Condition(AsNode(call.aggfilter)); }));
}

Operand Compiler::EntityValue(Node* reference, const EntityAggregate& aggregate) {
  if (aggregate.has_range()) return CountWithin(aggregate);
  const Aggref& call = *aggregate.call;
  const bool needs_guard =
      options_.guards_errors && MayFailAtAnyDepth(WithInputs(request_, reference));
  const Term reached = needs_guard ? IsEntityReached() : terms_.Truth(true);
  for (const auto& [known, where, operand] : known_aggregates_) {
    if (known == &call && query::SameExpr(*where, *reached)) return operand;
  }
  Operand operand = OverFacts([&] {
    const Term filter = FilterOf(call, reached);
    return Assuming(filter, [&] { return NewEntityValue(call, filter); });
  });
  operand.type = call.aggtype;
  known_aggregates_.push_back({.call = &call, .reached = reached, .operand = operand});
  return operand;
}

// The planner allows only types that Unify can't fail on.
Operand Compiler::CountWithin(const EntityAggregate& range) {
  const Aggref& call = *range.call;
  const Term reached = IsEntityReached();
  Term filter = nullptr;
  Vector<Operand> sides{OverFacts([&] {
    filter = FilterOf(call, reached);
    return Assuming(filter, [&] { return ValueOf(ArgumentOf(call)); });
  })};
  for (Node* bound : {range.low.value, range.high.value}) {
    if (bound != nullptr) sides.push_back(ValueOf(bound));
  }
  if (std::ranges::contains(sides, TIMESTAMPOID, &Operand::type)) {
    for (Operand& side : sides) side = AsTimestamp(terms_, side, options_.cautious);
  }
  Unify(terms_, sides, call.inputcollid);
  const Term count = terms_.Apply(
      pb::Expr::COUNT_WITHIN,
      {OverFacts([&] { return EntityTerm(pb::Aggregate::LIST, sides[0].term, filter); }),
       range.low.value != nullptr ? sides[1].term : terms_.Constant(kLowest),
       range.high.value != nullptr ? sides.back().term : terms_.Constant(kHighest)});
  Shared(count)->set_value((range.low.is_open ? 1 : 0) | (range.high.is_open ? 2 : 0));
  return {.term = count, .type = INT8OID};
}

Operand Compiler::NewEntityValue(const Aggref& call, Term filter) {
  if (call.aggstar) return {.term = EntityTerm(pb::Aggregate::COUNT, nullptr, filter)};
  Node* argument = ComparedArgument(call);
  const Statistic statistic = StatisticOf(call).value_or(Statistic::kCount);
  if (statistic == Statistic::kBoolAnd || statistic == Statistic::kBoolOr) {
    const bool decisive = statistic == Statistic::kBoolOr;
    const Term settled = EntityHas(terms_.Both(filter, Condition(argument, decisive)));
    const Term other = EntityHas(terms_.Both(filter, Condition(argument, !decisive)));
    const std::array branches{Branch{settled, terms_.Constant(int{decisive})},
                              Branch{other, terms_.Constant(int{!decisive})}};
    return {.term = terms_.Case(branches, terms_.Constant(std::nullopt))};
  }
  const std::optional<Filtered> filtered = AsFiltered(argument);
  if (filtered && filtered->zero != nullptr && statistic != Statistic::kCount &&
      !IsOfBits(statistic)) {
    if (const std::optional<Operand> flag = EntityFlag(statistic, *filtered, filter)) return *flag;
  }
  if (filtered && filtered->zero == nullptr) {
    Aggref* narrowed = Shallow(&call);
    TargetEntry* value = Shallow(Nth<TargetEntry>(call.args, 0));
    value->expr = AsExpr(filtered->value);
    narrowed->args = ListOf(value);
    narrowed->aggorder = NIL;
    const Term when = Condition(filtered->condition);
    return Assuming(when, [&] { return NewEntityValue(*narrowed, terms_.Both(filter, when)); });
  }

  if (const auto number =
          statistic == Statistic::kSum ? LongNumeric::Of(*this, argument) : std::nullopt)
    return WideEntitySum(number->AsLimbs(), filter);
  if (statistic == Statistic::kCount) {
    const bool is_distinct = call.aggdistinct != NIL;
    Term counted = CountedTerm(*this, argument, is_distinct);
    if (counted == nullptr)
      counted = is_distinct ? GroupingTerm(terms_, ValueOf(argument)) : ValueOf(argument).term;
    return {.term = is_distinct ? EntityTerm(pb::Aggregate::COUNT_DISTINCT, counted, filter)
                                : EntityTerm(pb::Aggregate::COUNT, nullptr,
                                             terms_.Both(filter, terms_.IsNotNull(counted)))};
  }
  const bool is_extreme = statistic == Statistic::kMin || statistic == Statistic::kMax;
  const auto extreme = statistic == Statistic::kMin ? pb::Aggregate::MIN : pb::Aggregate::MAX;
  Operand operand = is_extreme ? WideValueOf(argument, Use::kOrder) : ValueOf(argument);
  if (operand.form == Form::kCompound) return WideEntityExtreme(extreme, *operand.compound, filter);
  if (IsOfBits(statistic)) return {.term = EntityBits(statistic, operand.term, filter)};
  if (call.aggfnoid == F_ANY_VALUE && call.aggdistinct == NIL && operand.form == Form::kLabel) {
    operand.term = EntityTerm(pb::Aggregate::MIN, operand.term, filter);
    return operand;
  }
  if (is_extreme) return EntityExtreme(extreme, operand, filter);
  if (operand.form == Form::kListed) {
    return WideEntitySum(LimbsOf(terms_, TabulationOf(operand)), filter);
  }
  if (options_.cautious && call.aggtype == NUMERICOID) {
    const Term shown = terms_.If(terms_.IsNotNull(operand.term), ShownScale(terms_, operand),
                                 terms_.Constant(std::nullopt));
    return WideEntitySum({.terms = {operand.term}, .scale = operand.scale, .shown = shown}, filter);
  }
  if (operand.shown_scale != nullptr) {
    operand.shown_scale = EntityTerm(pb::Aggregate::MAX, operand.shown_scale,
                                     terms_.Both(filter, terms_.IsNotNull(operand.term)));
  }
  const Term argument_term = operand.term;
  operand.term = EntityTerm(pb::Aggregate::SUM, argument_term, filter);
  if (operand.form == Form::kDouble) {
    // As in Aggregates::WithSignedZero.
    const auto is = [&](Term term, double zero) {
      return terms_.InSet(term, RangeSet(EncodeDouble(zero), EncodeDouble(zero)));
    };
    const Term most = EntityTerm(pb::Aggregate::MAX, argument_term, filter);
    operand.term =
        terms_.If(terms_.Both(is(operand.term, 0.0), is(most, -0.0)), most, operand.term);
  }
  if (call.aggtype == NUMERICOID) operand.form = Form::kNumeric;
  return operand;
}

// An entity's sum has only 64 bits, so this takes one of each half of each limb. The first is
// seldom long enough to need that.
Operand Compiler::WideEntitySum(const Limbs& limbs, Term filter) {
  const auto sum = [&](Term term) { return EntityTerm(pb::Aggregate::SUM, term, filter); };
  Limbs sums{.digits = limbs.digits / 2,
             .scale = limbs.scale,
             .shown = EntityTerm(pb::Aggregate::MAX, limbs.shown, filter),
             .special = limbs.special != nullptr ? sum(limbs.special) : nullptr};
  const Term half = terms_.Constant(PowerOfTen(sums.digits));
  for (const Term limb : limbs.terms) {
    if (sums.terms.empty() && !has_overflowed()) {
      sums.terms.push_back(sum(limb));
      continue;
    }
    for (const pb::Expr::Op op : {pb::Expr::DIVIDE, pb::Expr::MODULO})
      sums.terms.push_back(sum(terms_.Apply(op, {limb, half})));
  }
  return OperandOf(postgres::CompoundOf(sums), NUMERICOID);
}

// Each term's extreme is taken among the facts that have those of the terms before it.
Operand Compiler::WideEntityExtreme(pb::Aggregate::Function function, Compound argument,
                                    Term filter) {
  const auto narrow = [&](Term term) {
    const Term best = EntityTerm(function, term, filter);
    filter = terms_.Both(filter, terms_.Apply(pb::Expr::EQUAL, {term, best}));
    return best;
  };
  if (argument.rough != nullptr) argument.rough = narrow(argument.rough);
  for (Term& term : argument.terms) term = narrow(term);
  return OperandOf(argument, InvalidOid);
}

// As in Aggregates::Bits.
Term Compiler::EntityBits(Statistic statistic, Term argument, Term filter) {
  const auto count = [&](Term condition) {
    return EntityTerm(pb::Aggregate::COUNT, nullptr, terms_.Both(filter, condition));
  };
  const Term all = count(terms_.IsNotNull(argument));
  const Term least = statistic == Statistic::kBitAnd ? all : terms_.Constant(1);
  Vector<Term> weights;
  for (const Bit& bit : BitsOf(*this, argument)) {
    Term set = count(bit.is_set);
    if (statistic == Statistic::kBitXor) set = terms_.Apply(pb::Expr::BIT_AND, {set, least});
    weights.push_back(terms_.If(terms_.Apply(pb::Expr::LESS, {set, least}), terms_.Constant(0),
                                terms_.Constant(bit.weight)));
  }
  return terms_.If(terms_.InSet(all, RangeSet(1, kHighest)), terms_.Sum(weights),
                   terms_.Constant(std::nullopt));
}

// A positive constant where a condition holds, and 0 elsewhere, needs only counts.
std::optional<Operand> Compiler::EntityFlag(Statistic statistic, const Filtered& parts,
                                            Term filter) {
  if (ComparisonFamily(exprType(parts.value)) != INT8OID || !IsA(parts.value, Const))
    return std::nullopt;
  const Term flag = ValueOf(parts.value).term;
  if (flag->value() <= 0) return std::nullopt;
  const Term when = Condition(parts.condition);
  const Term zero = terms_.Constant(0);
  Term term = nullptr;
  if (statistic == Statistic::kSum) {
    term = terms_.Times(EntityTerm(pb::Aggregate::COUNT, nullptr, terms_.Both(filter, when)),
                        flag->value());
  } else if (statistic == Statistic::kMax) {
    term = terms_.If(EntityHas(terms_.Both(filter, when)), flag, zero);
  } else {
    term = terms_.If(EntityHas(terms_.Both(filter, terms_.Not(when))), zero, flag);
  }
  return Operand{.term = terms_.If(EntityHas(filter), term, terms_.Constant(std::nullopt))};
}

Term Compiler::EntityTerm(pb::Aggregate::Function function, Term argument, Term filter) {
  if (steps_ != nullptr) return steps_->AddAggregate(function, argument, filter);
  pb::Aggregate* aggregate = NewAggregate(arena_, function, {argument}, filter);
  const bool counts = function == pb::Aggregate::COUNT || function == pb::Aggregate::COUNT_DISTINCT;
  return AddEntityLeaf(aggregate, !counts && argument->is_double());
}

Term Compiler::AddEntityLeaf(pb::Aggregate* aggregate, bool is_double) {
  auto& alone = NewMessage<pb::Cuboid>(arena_);
  alone.mutable_entity_aggregates()->UnsafeArenaAddAllocated(aggregate);
  CheckLimits(alone);
  for (const EntityLeaf& known : entity_aggregates_) {
    if (known.aggregate->function() == aggregate->function() &&
        query::SameExpr(known.aggregate->filter(), aggregate->filter()) &&
        std::ranges::equal(known.aggregate->args(), aggregate->args(), query::SameExpr)) {
      return known.leaf;
    }
  }
  const Term leaf =
      terms_.Leaf(pb::Expr::ENTITY_AGGREGATE, std::ssize(entity_aggregates_), is_double);
  entity_aggregates_.push_back({.aggregate = aggregate, .leaf = leaf});
  return leaf;
}

Term Compiler::EntityHas(Term filter) {
  // Every entity has a fact, but a frame may have none.
  if ((IsTrue(filter) && steps_ == nullptr) || IsFalse(filter)) return filter;
  return terms_.InSet(EntityTerm(pb::Aggregate::COUNT, nullptr, filter), RangeSet(1, kHighest));
}

void Compiler::AddEntityAggregates(pb::Cuboid& cuboid) {
  if (steps_ != nullptr) steps_->Complete(cuboid);
  if (entity_aggregates_.empty()) return;
  Vector<std::uint8_t> used(entity_aggregates_.size());
  const auto mark = [&](this auto self, const pb::Expr& term) -> void {
    if (term.op() == pb::Expr::ENTITY_AGGREGATE) used[static_cast<std::size_t>(term.value())] = 1;
    std::ranges::for_each(term.args(), self);
  };
  const auto mark_inputs = [&](const pb::Aggregate& aggregate) {
    mark(aggregate.filter());
    std::ranges::for_each(aggregate.args(), mark);
  };
  mark(cuboid.filter());
  std::ranges::for_each(cuboid.keys(), mark);
  std::ranges::for_each(cuboid.aggregates(), mark_inputs);
  for (std::size_t i = used.size(); i-- > 0;) {
    if (used[i] != 0) mark_inputs(*entity_aggregates_[i].aggregate);
  }
  for (const auto& [is_used, entry] : std::views::zip(used, entity_aggregates_)) {
    if (is_used == 0) continue;
    Shared(entry.leaf)->set_value(cuboid.entity_aggregates_size());
    cuboid.mutable_entity_aggregates()->UnsafeArenaAddAllocated(entry.aggregate);
  }
}

Operand Compiler::EntityExtreme(pb::Aggregate::Function function, const Operand& argument,
                                Term filter) {
  Operand result = Ordered(terms_, argument);
  result.source = nullptr;
  if (result.shown_scale != nullptr) {
    const Term packed = EntityTerm(function, Packed(terms_, result).term, filter);
    result.term = terms_.Apply(pb::Expr::FLOOR_DIVIDE, {packed, terms_.Constant(kScaleRoom)});
    result.shown_scale =
        terms_.Apply(pb::Expr::SUBTRACT, {packed, terms_.Times(result.term, kScaleRoom)});
  } else {
    result.term = EntityTerm(function, result.term, filter);
  }
  return result;
}

}  // namespace shellcube::postgres
