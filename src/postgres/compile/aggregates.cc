// Counts, and the aggregates that pick a value.
#include "postgres/compile/aggregates.h"

#include "postgres/compile/batch.h"
#include "postgres/compile/long_numeric.h"
#include "postgres/compile/packing.h"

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
    if (IsOrderedPick(call)) return First(call, filter);
    for (Node* key : Each(RiskySortKeys(call)))
      Add(pb::Aggregate::MAX, {compiler_.WideValueOf(key, Use::kValue).term}, filter);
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
    case kBitAnd:
    case kBitOr:
    case kBitXor:
      return Bits(call);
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
  Term argument =
      call.argument != nullptr ? CountedTerm(compiler_, call.argument, call.distinct()) : nullptr;
  if (call.argument != nullptr && argument == nullptr)
    argument = ComparedTerm(terms_, compiler_.ValueOf(call.argument));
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

// From how many values have each bit.
Output Aggregates::Bits(const Call& call) {
  const Term argument = compiler_.ValueOf(call.argument).term;
  Vector<std::pair<std::int64_t, int>> counts;
  for (const Bit& bit : BitsOf(compiler_, argument))
    counts.emplace_back(bit.weight, AddCount(nullptr, terms_.Both(call.filter, bit.is_set), false));
  return {.reader =
              NewReader([counts, statistic = call.statistic,
                         all = AddCount(argument, call.filter, false)](const Row& row) -> SqlValue {
                if (row.IntegerAt(all) == 0) return std::nullopt;
                const Int128 least = statistic == kBitAnd ? row.IntegerAt(all) : 1;
                std::int64_t result = 0;
                for (const auto& [weight, position] : counts) {
                  const Int128 count = row.IntegerAt(position);
                  if ((statistic == kBitXor ? count % 2 : count) >= least) result += weight;
                }
                return Int64GetDatum(result);
              })};
}

Vector<Value> Aggregates::ResultsBy(std::span<const Term> keys, pb::Aggregate* aggregate) {
  pb::Cuboid& probe = compiler_.CountBy(keys);
  probe.mutable_aggregates()->UnsafeArenaReleaseLast();
  probe.mutable_aggregates()->UnsafeArenaAddAllocated(aggregate);
  const query::AnswerTable* found = compiler_.Ask(probe);
  Vector<Value> best;
  for (std::size_t row = 0; found != nullptr && row < found->rows; ++row) {
    if (const Value value = found->aggregates.front().column[row]) best.push_back(value);
  }
  return best;
}

// Each group's extreme is among the rows that have its extreme of `rough`.
Vector<Value> Aggregates::BestOfGroups(pb::Aggregate::Function function, Term rough) {
  return ResultsBy(Vector<Term>(cuboid_.keys().pointer_begin(), cuboid_.keys().pointer_end()),
                   NewAggregate(cuboid_.GetArena(), function, {rough}, terms_.Truth(true)));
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
  Term finalists = terms_.Truth(true);
  if (number && MayProbeGroups()) {
    const Term rough = number->Part(query::decimal::kDouble);
    finalists = IsAmong(terms_, rough, BestOfGroups(function, rough));
  }
  return compiler_.Assuming(finalists, [&] {
    const Operand operand = compiler_.ValueOf(call.argument);
    const bool has_many_labels = operand.form == Form::kLabel &&
                                 operand.labels->size() > kManyLabels &&
                                 !operand.labels->order().empty();
    const bool narrows = has_many_labels && MayProbeGroups();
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

// The nodes rank the nearest doubles. That is exact if each double that wins is only one number's,
// which probes check. It is null where that fails, too.
const Reader* Aggregates::RankedRoughly(const Call& call, pb::Aggregate::Function function,
                                        double fraction) {
  constexpr int kMostSets = 16;  // Each takes a probe.
  const std::optional<Compound> number = compiler_.CompoundOf(call.argument, Use::kOrder);
  if (!number || number->rough == nullptr || cuboid_.sets_size() > kMostSets || !MayProbeGroups())
    return nullptr;
  const auto ranking = [&](Term filter) {
    pb::Aggregate* aggregate = NewAggregate(cuboid_.GetArena(), function, {number->rough}, filter);
    aggregate->set_fraction(fraction);
    aggregate->set_descending(Nth<SortGroupClause>(call.node.aggorder, 0)->reverse_sort);
    return aggregate;
  };
  Vector<Value> winners;
  for (const pb::GroupingSet& set : cuboid_.sets()) {
    Vector<Term> keys;
    for (const std::uint32_t key : set.keys()) keys.push_back(&cuboid_.keys(static_cast<int>(key)));
    std::ranges::copy(ResultsBy(keys, ranking(terms_.Truth(true))), std::back_inserter(winners));
  }
  Vector<Term> keys = number->terms;
  keys.push_back(number->rough);
  const query::AnswerTable& found = *compiler_.Assuming(IsAmong(terms_, number->rough, winners),
                                                        [&] { return &compiler_.Probe(keys); });
  auto* numbers = Own<absl::flat_hash_map<Value, SqlValue>>();
  Vector<Value> parts(number->terms.size());
  for (std::size_t row = 0; row < found.rows; ++row) {
    for (const auto& [part, column] : std::views::zip(parts, found.keys)) part = column[row];
    if (!numbers->try_emplace(found.keys.back()[row], number->Decode(parts)).second) return nullptr;
  }
  numbers->try_emplace(Value());
  cuboid_.mutable_aggregates()->UnsafeArenaAddAllocated(ranking(call.filter));
  return NewReader([numbers, position = cuboid_.aggregates_size() - 1](const Row& row) {
    const auto known = numbers->find(row.ValueAt(position));
    if (known == numbers->end())
      Raise(ERRCODE_INTERNAL_ERROR, "a percentile isn't the one that a probe found");
    return known->second;
  });
}

Output Aggregates::Percentile(const Call& call) {
  if (const Reader* mode =
          call.statistic == kMode ? RankedRoughly(call, pb::Aggregate::MODE, 0) : nullptr)
    return {.reader = mode};
  Operand operand;
  const auto pick = [&](pb::Aggregate::Function function, double fraction) -> Output {
    if (const Reader* rough = operand.term == nullptr && function == pb::Aggregate::PERCENTILE_DISC
                                  ? RankedRoughly(call, function, fraction)
                                  : nullptr)
      return {.reader = rough};
    if (operand.term == nullptr) operand = compiler_.ValueOf(call.argument);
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
  if (witness == nullptr) witness = Extreme(pb::Aggregate::MIN, call).reader;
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
