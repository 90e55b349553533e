// Counts, and the aggregates that pick a value.
#include "postgres/compile/aggregates.h"

#include "postgres/compile/batch.h"
#include "postgres/compile/long_numeric.h"
#include "postgres/session/statement.h"

namespace shellcube::postgres {

using enum Statistic;

// Sending all their ranks takes longer than a second scan.
constexpr std::size_t kManyLabels = 1 << 20;

int Aggregates::Add(pb::Aggregate::Function function, std::initializer_list<Term> arguments,
                    Term filter) {
  cuboid_.mutable_aggregates()->UnsafeArenaAddAllocated(
      NewAggregate(cuboid_.GetArena(), function, arguments, filter));
  return cuboid_.aggregates_size() - 1;
}

Output Aggregates::Compile(const Aggref& call) {
  const Term filter =
      call.aggfilter != nullptr ? compiler_.Condition(AsNode(call.aggfilter)) : terms_.Truth(true);
  return compiler_.Assuming(filter, [&] {
    for (Node* key : Each(RiskySortKeys(call)))
      Add(pb::Aggregate::MAX, {compiler_.ValueOf(key).term}, filter);
    return Compile({.node = call,
                    .statistic = StatisticOf(call).value_or(kCount),
                    .argument = call.aggstar ? nullptr : ComparedArgument(call),
                    .filter = filter});
  });
}

Output Aggregates::Compile(const Call& call) {
  if (call.statistic >= kCorrelation) return Regression(call);
  if (const std::optional<Filtered> parts = AsFiltered(call.argument)) {
    if (parts->zero == nullptr) {
      const Term when = compiler_.Condition(parts->condition);
      return compiler_.Assuming(when, [&] {
        return Compile({call.node, call.statistic, parts->value, terms_.Both(call.filter, when)});
      });
    }
    if (call.statistic == kSum && !call.distinct() && !IsUnrounded(call.node))
      return SumWithZeros(call, *parts);
  }
  if (AddsIntervals(call.node)) return IntervalTotal(call);
  switch (call.statistic) {
    case kCount:
      return Count(call);
    case kMin:
      return Extreme(pb::Aggregate::MIN, call);
    case kMax:
      return Extreme(pb::Aggregate::MAX, call);
    case kBoolAnd:
    case kBoolOr:
      return Logic(call);
    case kSum:
      return Sum(call);
    case kAverage:
      return Average(call);
    case kPercentileCont:
    case kPercentileDisc:
    case kMode:
      return Percentile(call);
    default:
      return Spread(call);
  }
}

int Aggregates::AddCount(Term argument, Term filter, bool distinct) {
  if (distinct) return Add(pb::Aggregate::COUNT_DISTINCT, {argument}, filter);
  if (argument != nullptr && (compiler_.weight() != nullptr || !argument->args().empty() ||
                              argument->op() == pb::Expr::CONSTANT)) {
    return AddCount(nullptr, terms_.Both(filter, terms_.IsNotNull(argument)), false);
  }
  if (compiler_.weight() != nullptr) return Add(pb::Aggregate::SUM, {compiler_.weight()}, filter);
  return Add(pb::Aggregate::COUNT, {argument}, filter);
}

int Aggregates::AddInputCount(Term argument, Term filter) {
  if (argument->op() == pb::Expr::COLUMN) return AddCount(argument, filter, false);
  return AddCount(nullptr, terms_.Both(filter, terms_.HasValue(argument)), false);
}

Output Aggregates::Count(const Call& call) {
  const Term argument =
      call.argument != nullptr ? ComparedTerm(terms_, compiler_.ValueOf(call.argument)) : nullptr;
  const int count = AddCount(argument, call.filter, call.distinct());
  const Reader* reader = NewReader(
      [count](const Row& row) {
        return Int64GetDatum(static_cast<std::int64_t>(row.IntegerAt(count)));
      },
      Stored{.kind = Stored::Kind::kCount, .position = count});
  if (compiler_.weight() != nullptr) return {.reader = reader};  // A sum gives NULL for 0.
  return {.reader = reader, .aggregate = count, .operand = {.type = INT8OID}};
}

Output Aggregates::Logic(const Call& call) {
  const auto count = [&](bool value) {
    return AddCount(nullptr, terms_.Both(call.filter, compiler_.Condition(call.argument, value)),
                    false);
  };
  const bool decisive = call.statistic == kBoolOr;
  return {.reader = NewReader([decisive, settled = count(decisive),
                               other = count(!decisive)](const Row& row) -> SqlValue {
            if (row.IntegerAt(settled) > 0) return BoolGetDatum(decisive);
            return row.IntegerAt(other) > 0 ? BoolGetDatum(!decisive) : SqlValue();
          })};
}

// Each group's extreme is among the rows that have its extreme of `rough`.
Vector<Value> Aggregates::BestOfGroups(pb::Aggregate::Function function, Term rough) {
  Vector<Term> keys;
  for (const pb::Expr& key : cuboid_.keys()) keys.push_back(&key);
  pb::Cuboid& probe = compiler_.CountBy(keys);
  probe.mutable_aggregates(0)->set_function(function);
  probe.mutable_aggregates(0)->mutable_args()->UnsafeArenaAddAllocated(Shared(rough));
  const query::AnswerTable* found = compiler_.Ask(probe);
  Vector<Value> best;
  for (std::size_t row = 0; found != nullptr && row < found->rows; ++row) {
    if (const Value value = found->aggregates.front().column[row]) best.push_back(value);
  }
  return best;
}

// Each label's rank takes four bytes of a request, and its 64th of the ranks takes one. If too many
// of those hold some group's extreme, they are cut 128 times finer, for another byte, and then
// again.
Operand Aggregates::RankedFinalists(pb::Aggregate::Function function, Operand operand) {
  constexpr std::size_t kFiner = 128;
  const auto order = operand.labels->order();
  const std::size_t finest = (order.size() / (64 * kFiner * kFiner)) + 1;
  // So that the best has the highest place, and -1 can stand for those that are out.
  const auto flipped = [&](std::size_t rank) {
    return function == pb::Aggregate::MAX ? rank : order.size() - 1 - rank;
  };
  Vector<bool> is_in(1, true);
  pb::Expr* rough = Shared(terms_.Apply(pb::Expr::LOOKUP, {operand.term}));
  DrawMemory(operand.labels->size() * sizeof(std::int64_t));
  auto& parts = *rough->mutable_map()->mutable_to();
  parts.Reserve(static_cast<int>(operand.labels->size()));
  for (std::size_t width = finest * kFiner * kFiner;; width /= kFiner) {
    parts.Clear();
    for (const std::uint32_t rank : operand.labels->ranks()) {
      const std::size_t part = flipped(std::min<std::size_t>(rank, order.size() - 1)) / width;
      parts.Add(is_in[part / kFiner] ? static_cast<std::int64_t>(part) : -1);
    }
    is_in.assign((order.size() / width) + 1, false);
    for (const Value best : BestOfGroups(pb::Aggregate::MAX, rough))
      is_in.at(static_cast<std::size_t>(best.value_or(0))) = true;
    const std::size_t finalists = static_cast<std::size_t>(std::ranges::count(is_in, true)) * width;
    const bool may_refine = width > finest && compiler_.TakesSlowWay();
    if (finalists > kManyLabels && may_refine) continue;
    // Their numbers would take more room than that saves.
    if (finalists > order.size() / 4) return operand;
    Vector<Entry> ranks;
    ranks.reserve(finalists);
    for (std::size_t part = 0; part < is_in.size(); ++part) {
      const std::size_t end =
          is_in[part] ? std::min<std::size_t>((part + 1) * width, order.size()) : 0;
      for (std::size_t place = part * width; place < end; ++place)
        ranks.emplace_back(order[static_cast<std::ptrdiff_t>(flipped(place))], flipped(place));
    }
    operand.term = terms_.Lookup(operand.term, ranks);
    operand.form = Form::kRank;
    return operand;
  }
}

// PostgreSQL evaluates a long numeric only where its nearest double is the best.
Output Aggregates::Extreme(pb::Aggregate::Function function, const Call& call) {
  const auto number = LongNumeric::Of(compiler_, call.argument);
  // Otherwise the request may have more groups than a probe could.
  const bool fetches_all = !cuts_groups_ && !IsExtract();
  Term finalists = terms_.Truth(true);
  if (number && (fetches_all || compiler_.TakesSlowWay())) {
    const Term rough = number->Part(query::decimal::kDouble);
    finalists = IsAmong(terms_, rough, BestOfGroups(function, rough));
  }
  return compiler_.Assuming(finalists, [&] {
    const Operand operand = compiler_.ValueOf(call.argument);
    const bool has_many_labels = operand.form == Form::kLabel &&
                                 operand.labels->size() > kManyLabels &&
                                 !operand.labels->order().empty();
    const bool narrows = has_many_labels && (fetches_all || compiler_.TakesSlowWay());
    return Pick(function, narrows ? RankedFinalists(function, operand) : operand,
                terms_.Both(call.filter, finalists));
  });
}

Output Aggregates::Pick(pb::Aggregate::Function function, const Operand& operand, Term filter) {
  const Operand ordered = Packed(terms_, Ordered(terms_, operand));
  const int position = Add(function, {ordered.term}, filter);
  Output output{.operand = ordered};
  output.reader = NewReader(
      [position, ordered](const Row& row) {
        return row.ValueAt(position).transform(
            [&](std::int64_t value) { return Decode(ordered, value); });
      },
      Stored{.position = position, .operand = ordered});
  if (ordered.form != Form::kPackedNumeric && !ordered.has_equal_codes())
    output.aggregate = position;
  return output;
}

Output Aggregates::Percentile(const Call& call) {
  Operand operand = compiler_.ValueOf(call.argument);
  const auto pick = [&](pb::Aggregate::Function function, double fraction) {
    const Output output = Pick(function, operand, call.filter);
    pb::Aggregate& added = *cuboid_.mutable_aggregates(cuboid_.aggregates_size() - 1);
    added.set_fraction(fraction);
    added.set_descending(Nth<SortGroupClause>(call.node.aggorder, 0)->reverse_sort);
    return output;
  };
  if (call.statistic == kMode) {
    const Output shown = pick(pb::Aggregate::MODE, 0);
    if (shown.aggregate) return shown;
    // 1.0 and 1.00 count together. Unless the group has both, the two modes are equal.
    const Operand own = shown.operand;
    const int own_position = cuboid_.aggregates_size() - 1;
    operand.term = ComparedTerm(terms_, operand);
    operand.shown_scale = nullptr;
    const Reader* common = pick(pb::Aggregate::MODE, 0).reader;
    return {.reader = NewReader([own, own_position, common, shown = shown.reader](const Row& row) {
              const Value code = row.ValueAt(own_position);
              const Value value = code && own.form == Form::kPackedNumeric
                                      ? (*code - (*code & (kScaleRoom - 1))) / kScaleRoom
                                      : ComparedCode(own, code);
              return (value == row.ValueAt(own_position + 1) ? shown : common)->Read(row);
            })};
  }
  const auto at = [&](SqlValue given) -> Output {
    if (!given) return {.reader = ConstantReader(std::nullopt)};
    const double fraction = DatumGetFloat8(*given);
    if (!(fraction >= 0 && fraction <= 1)) {
      Raise(ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE,
            psprintf("percentile value %g is not between 0 and 1", fraction));
    }
    return pick(call.statistic == kPercentileCont ? pb::Aggregate::PERCENTILE_CONT
                                                  : pb::Aggregate::PERCENTILE_DISC,
                fraction);
  };
  Node* direct = Nth(call.node.aggdirectargs, 0);
  const SqlValue given = ConstantValue(direct);
  if (!given || exprType(direct) == FLOAT8OID) return at(given);

  Vector<const Reader*> elements;
  const Reader* witness = nullptr;  // NULL exactly where there is no input.
  for (const SqlValue& fraction : ElementsOf(*given)) {
    elements.push_back(at(fraction).reader);
    if (fraction) witness = elements.back();
  }
  if (witness == nullptr) witness = Pick(pb::Aggregate::MIN, operand, call.filter).reader;
  return {.reader = NewReader([elements, witness, shape = DatumGetArrayTypeP(*given),
                               type = exprType(call.argument)](const Row& row) -> SqlValue {
            if (!witness->Read(row)) return std::nullopt;
            ArrayBuildState* array = initArrayResult(type, CurrentMemoryContext, false);
            for (const Reader* element : elements) {
              const SqlValue value = element->Read(row);
              accumArrayResult(array, value.value_or(0), !value, type, CurrentMemoryContext);
            }
            return makeMdArrayResult(array, ARR_NDIM(shape), ARR_DIMS(shape), ARR_LBOUND(shape),
                                     CurrentMemoryContext, false);
          })};
}

}  // namespace shellcube::postgres
