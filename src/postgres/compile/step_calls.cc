// Groups and windows within an entity. Counts, sums and truth values are made as for any entity's
// aggregates, with this step's calls in place of those.
#include "postgres/compile/steps.h"
#include "postgres/session/coordinator.h"

namespace shellcube::postgres {
namespace {

using enum Statistic;
using Op = pb::Expr;

void SetFrame(const Frame& frame, pb::Frame& message) {
  message.set_unit(frame.unit);
  message.set_exclusion(frame.exclusion);
  message.set_is_of_dates(frame.is_of_dates);
  if (frame.start) message.set_start(frame.start->units);
  if (frame.end) message.set_end(frame.end->units);
  message.set_start_months(static_cast<std::int32_t>(frame.start.value_or(Frame::Offset()).months));
  message.set_end_months(static_cast<std::int32_t>(frame.end.value_or(Frame::Offset()).months));
}

}  // namespace

Term Steps::AddCall(pb::Call::Function function, std::initializer_list<Term> arguments, Term filter,
                    bool is_double, absl::FunctionRef<void(pb::Call&)> adjust) {
  pb::Step& step = *caller_->message;
  auto& call = NewMessage<pb::Call>(step.GetArena());
  call.set_function(function);
  for (const Term argument : arguments) {
    if (argument != nullptr) call.mutable_args()->UnsafeArenaAddAllocated(Shared(argument));
  }
  if (filter != nullptr && !IsTrue(filter)) call.unsafe_arena_set_allocated_filter(Shared(filter));
  if (frame_ != nullptr && function < pb::Call::ROW_NUMBER)
    SetFrame(*frame_, *call.mutable_frame());
  adjust(call);
  auto& calls = *(step.has_group() ? step.mutable_group()->mutable_calls()
                                   : step.mutable_window()->mutable_calls());
  const std::span<const std::int64_t> columns =
      std::span(caller_->columns).last(static_cast<std::size_t>(calls.size()));
  for (const auto& [known, column] : std::views::zip(calls, columns)) {
    if (known.function() == function && known.SerializeAsString() == call.SerializeAsString())
      return terms_.Leaf(Op::COLUMN, column, is_double);
  }
  calls.UnsafeArenaAddAllocated(&call);
  return program_.AddColumn(*caller_, is_double);
}

Term Steps::AddAggregate(pb::Aggregate::Function function, Term argument, Term filter) {
  if (function == pb::Aggregate::COUNT || function == pb::Aggregate::COUNT_DISTINCT) {
    return AddCall(pb::Call::COUNT, {argument}, filter, false, [&](pb::Call& call) {
      call.set_distinct(function == pb::Aggregate::COUNT_DISTINCT);
    });
  }
  const pb::Call::Function other = function == pb::Aggregate::MIN ? pb::Call::MIN : pb::Call::MAX;
  return AddCall(function == pb::Aggregate::SUM ? pb::Call::SUM : other, {argument}, filter,
                 argument->is_double());
}

const query::AnswerTable& Steps::OverResults(absl::FunctionRef<const query::AnswerTable*()> body) {
  Draft* input = std::exchange(place_.step, caller_);
  const query::AnswerTable& found = *compiler_.OverFacts(body);
  place_.step = input;
  return found;
}

Operand Steps::Chosen(const Aggref& call, pb::Call::Function function, Term filter) {
  const bool may_sort = caller_->message->has_group() && function <= pb::Call::MAX;
  const Operand operand = may_sort ? compiler_.WideValueOf(ComparedArgument(call), Use::kOrder)
                                   : compiler_.ValueOf(ComparedArgument(call));
  if (operand.form == Form::kCompound) {
    const Term rows = terms_.Both(filter, terms_.IsNotNull(operand.term));
    return Carried(operand, [&](Term term) {
      return AddCall(pb::Call::FIRST, {term}, rows, term->is_double(), [&](pb::Call& message) {
        for (const Term part : operand.compound->Compared()) {
          pb::SortKey& key = *message.add_order();
          key.unsafe_arena_set_allocated_value(Shared(part));
          key.set_descending(function == pb::Call::MAX);
        }
      });
    });
  }
  const Term rank =
      ComparedTerm(terms_, call.aggfnoid == F_ANY_VALUE ? operand : Ordered(terms_, operand));
  return Carried(operand, [&](Term term) {
    return AddCall(function, {rank, term != rank ? term : nullptr}, filter, term->is_double(),
                   [&](pb::Call& message) {
                     if (call.aggkind != AGGKIND_ORDERED_SET) return;
                     message.set_descending(Nth<SortGroupClause>(call.aggorder, 0)->reverse_sort);
                     if (call.aggdirectargs != NIL)
                       message.set_fraction(
                           DatumGetFloat8(ConstantValue(Nth(call.aggdirectargs, 0)).value_or(0)));
                   });
  });
}

// From comoments, as in moments.cc.
Term Steps::Moment(const Aggref& call, Statistic statistic, Term filter) {
  const Term y = compiler_.ValueOf(ArgumentOf(call)).term;
  const Term x = statistic >= kCorrelation ? compiler_.ValueOf(ArgumentOf(call, 1)).term : y;
  filter = terms_.All({{filter, terms_.IsNotNull(y), terms_.IsNotNull(x)}});
  const Term count = AddCall(pb::Call::COUNT, {}, filter, false);
  if (statistic == kPairCount) return count;
  const auto comoment = [&](Term a, Term b) {
    return AddCall(pb::Call::COMOMENT, {a, b}, filter, true);
  };
  const auto times = [&](Term a, Term b) { return terms_.Apply(Op::MULTIPLY, {a, b}); };
  const auto is_zero = [&](Term term) {
    return terms_.InSet(term, RangeSet(EncodeDouble(-0.0), EncodeDouble(0)));
  };
  const auto over = [&](Term a, Term b) {
    return terms_.If(is_zero(b), terms_.Constant(std::nullopt, true),
                     terms_.Apply(Op::DIVIDE, {a, b}));
  };
  const Term n = terms_.ToDouble(count, 0);
  const auto sum = [&](Term term) { return AddCall(pb::Call::SUM, {term}, filter, true); };
  if (statistic == kMeanOfX) return over(sum(x), n);
  if (statistic == kMeanOfY) return over(sum(y), n);
  if (statistic == kSquaresOfX) return over(comoment(x, x), n);
  if (statistic == kSquaresOfY) return over(comoment(y, y), n);
  const Term xy = comoment(x, y);
  if (statistic == kProducts) return over(xy, n);
  if (statistic == kSlope) return over(xy, comoment(x, x));
  if (statistic == kIntercept) {
    return over(terms_.Apply(Op::SUBTRACT, {sum(y), over(times(sum(x), xy), comoment(x, x))}), n);
  }
  if (statistic == kCorrelation || statistic == kRSquared) {
    // Each is tested by itself, since zero times NaN is not zero.
    const Term null = terms_.Constant(std::nullopt, true);
    const Term both = times(comoment(x, x), comoment(y, y));
    const bool is_root = statistic == kCorrelation;
    return terms_.If(
        is_zero(comoment(x, x)), null,
        terms_.If(is_zero(comoment(y, y)), is_root ? null : terms_.Double(1),
                  is_root ? over(xy, terms_.Apply(Op::SQRT, {both})) : over(times(xy, xy), both)));
  }
  const bool is_sample =
      statistic == kVariance || statistic == kDeviation || statistic == kCovariance;
  const Term spread =
      over(xy, times(n, terms_.Apply(Op::SUBTRACT, {n, terms_.Double(is_sample ? 1 : 0)})));
  return statistic == kDeviation || statistic == kPopulationDeviation
             ? terms_.Apply(Op::SQRT, {spread})
             : spread;
}

Steps::Defined Steps::AggregateValue(const Aggref& call) {
  static constexpr std::array kChoices{
      std::pair(kMin, pb::Call::MIN), std::pair(kMax, pb::Call::MAX),
      std::pair(kMode, pb::Call::MODE), std::pair(kPercentileDisc, pb::Call::PERCENTILE_DISC),
      std::pair(kPercentileCont, pb::Call::PERCENTILE_CONT)};
  const Term filter = compiler_.FilterOf(call, terms_.Truth(true));
  const std::optional<Statistic> statistic = StatisticOf(call);
  Defined defined = compiler_.Assuming(filter, [&]() -> Defined {
    if (!statistic) return {ListValue(call, filter)};
    if (call.aggfnoid == F_ANY_VALUE && call.aggdistinct == NIL)
      return {ListValue(call, filter), LevelOf(ArgumentOf(call))};
    for (const auto& [known, function] : kChoices) {
      if (known != statistic) continue;
      return {Chosen(call, function, filter),
              known != kPercentileCont ? LevelOf(ArgumentOf(call)) : Level()};
    }
    if (statistic <= kAverage) return {compiler_.NewEntityValue(call, filter)};
    return {{.term = Moment(call, *statistic, filter),
             .form = statistic == kPairCount ? Form::kInteger : Form::kDouble}};
  });
  defined.operand.type = call.aggtype;
  return defined;
}

Steps::Defined Steps::FunctionValue(const WindowFunc& call, const Var& column) {
  static constexpr auto kFunctions = std::to_array<std::pair<std::string_view, pb::Call::Function>>(
      {{"row_number", pb::Call::ROW_NUMBER},
       {"rank", pb::Call::RANK},
       {"dense_rank", pb::Call::DENSE_RANK},
       {"percent_rank", pb::Call::PERCENT_RANK},
       {"cume_dist", pb::Call::CUME_DIST},
       {"ntile", pb::Call::NTILE},
       {"lag", pb::Call::LAG},
       {"lead", pb::Call::LAG},
       {"first_value", pb::Call::FIRST},
       {"last_value", pb::Call::LAST},
       {"nth_value", pb::Call::NTH},
       {"random", pb::Call::RANDOM}});
  const std::string_view name = get_func_name(call.winfnoid);
  const pb::Call::Function function =
      std::ranges::find(kFunctions, name, [](const auto& entry) { return entry.first; })->second;
  const auto term_of = [&](int position) {
    return position < list_length(call.args) ? compiler_.ValueOf(Nth(call.args, position)).term
                                             : nullptr;
  };
  if (function >= pb::Call::ROW_NUMBER && function != pb::Call::LAG) {
    const bool is_double = call.wintype == FLOAT8OID;
    const bool draws = function == pb::Call::RANDOM;
    const Term term = AddCall(
        function, {draws ? nullptr : term_of(0)}, nullptr, is_double, [&](pb::Call& message) {
          // All calls get one number from PostgreSQL, and only their columns tell them apart.
          if (draws)
            message.set_seed(static_cast<std::uint64_t>(term_of(0)->value()) + column.varattno);
        });
    return {
        {.term = term, .type = call.wintype, .form = is_double ? Form::kDouble : Form::kInteger}};
  }
  Term place = term_of(1);
  if (function == pb::Call::LAG)
    place = terms_.Times(place != nullptr ? place : terms_.Constant(1), name == "lag" ? 1 : -1);
  const Operand operand =
      Carried(compiler_.WideValueOf(Nth(call.args, 0), Use::kEquality), [&](Term term) {
        const Term otherwise =
            function == pb::Call::LAG ? terms_.Constant(std::nullopt, term->is_double()) : nullptr;
        return AddCall(function, {term, place, otherwise}, nullptr, term->is_double());
      });
  return {operand, LevelOf(Nth(call.args, 0))};
}

Steps::Draft* Steps::AddGroup(const Step& step) {
  Draft* input = Add(*step.inputs.front());
  caller_ = program_.Add({input}, step.HasSource());
  frame_ = nullptr;
  pb::Step::Group& group = *caller_->message->mutable_group();
  group.set_keeps_empty(step.keeps_more);
  const auto definitions = std::views::zip(Each<Var>(step.columns), Each(step.values));
  Vector<std::pair<Term, Term>> keys;  // Each term that is grouped by, and its column.
  for (const auto& [column, value] : definitions) {
    if (IsA(value, Aggref)) continue;
    const Operand operand = compiler_.WideValueOf(value, Use::kEquality);
    Define(*column) = {operand, LevelOf(value)};
    const Term alone = ComparedTerm(terms_, operand);
    for (const Term term :
         operand.compound != nullptr ? operand.compound->Compared() : std::span(&alone, 1)) {
      group.mutable_keys()->UnsafeArenaAddAllocated(Shared(term));
      keys.emplace_back(term, program_.AddColumn(*caller_, term->is_double()));
    }
  }
  // Where equal values can look different, a key shows one from its own group.
  for (const auto& [column, value] : definitions) {
    if (IsA(value, Aggref)) continue;
    Operand& operand = Define(*column).operand;
    operand = Carried(operand, [&](Term term) {
      const auto key = std::ranges::find(keys, term, &std::pair<Term, Term>::first);
      return key != keys.end() ? key->second
                               : AddCall(pb::Call::FIRST, {term}, nullptr, term->is_double());
    });
  }
  for (const auto& [column, value] : definitions) {
    if (IsA(value, Aggref) && IsRead(*column)) Define(*column) = AggregateValue(*As<Aggref>(value));
  }
  return Store(caller_, step.columns);
}

Steps::Draft* Steps::AddWindow(const Step& step) {
  Draft* input = Add(*step.inputs.front());
  caller_ = program_.Add({input}, input->has_source);
  AddPartition(step, *caller_->message->mutable_window());
  for (const auto& [column, value, frame] :
       std::views::zip(Each<Var>(step.columns), Each(step.values), step.frames)) {
    if (!IsRead(*column)) continue;
    frame_ = &frame;
    Define(*column) = IsA(value, Aggref) ? AggregateValue(*As<Aggref>(value))
                                         : FunctionValue(*As<WindowFunc>(value), *column);
  }
  return Store(caller_, step.columns);
}

}  // namespace shellcube::postgres
