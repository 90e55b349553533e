// Aggregates and window functions within an entity.
#include "postgres/compile/operand.h"
#include "postgres/compile/spread.h"
#include "postgres/statistic.h"
#include "postgres/steps/lowering.h"

namespace shellcube::postgres::logical {
namespace {

using enum Statistic;

const Const* AsConstant(Node* node) {
  const auto* constant = As<Const>(eval_const_expressions(nullptr, node));
  return constant != nullptr && !constant->constisnull ? constant : nullptr;
}

// Those that list an entity's values, or take the first of them.
bool SuitsList(const Aggref& call) {
  if (!HasDefaultOrders(call)) return false;
  if (call.aggfnoid == F_STRING_AGG_TEXT_TEXT) return !DependsOnFacts(ArgumentOf(call, 1));
  return call.aggfnoid == F_ARRAY_AGG_ANYNONARRAY ||
         (call.aggfnoid == F_ANY_VALUE && call.aggdistinct == NIL);
}

bool SuitsSteps(const Aggref& call, bool is_of_group) {
  const std::optional<Statistic> statistic = StatisticOf(call);
  if (!statistic) return is_of_group && SuitsList(call);
  if (RiskySortKeys(call) != NIL ||
      (!is_of_group && (call.aggkind == AGGKIND_ORDERED_SET || call.aggdistinct != NIL)))
    return false;
  if (statistic == kSum || statistic == kAverage)
    return call.aggdistinct == NIL && !AddsIntervals(call);
  if (statistic == kPercentileCont || statistic == kPercentileDisc) {
    const Const* fraction = AsConstant(Nth(call.aggdirectargs, 0));
    return fraction != nullptr && fraction->consttype == FLOAT8OID &&
           DatumGetFloat8(fraction->constvalue) >= 0 && DatumGetFloat8(fraction->constvalue) <= 1;
  }
  return true;
}

}  // namespace

Node* StepLowering::AddAggregate(const Aggref& call, Step& step) {
  Node* like = AsNode(Shallow(&call));
  if (plan_.failed()) return NullLike(like);
  if (!SuitsSteps(call, step.kind == Step::Kind::kGroup))
    return Refuse(psprintf("such a use of %s for each entity", get_func_name(call.aggfnoid)), like);
  const auto add = [&](Aggref* each) { return Define(step, AsNode(each)); };
  if (StatisticOf(call) == kAverage) return AverageFrom(call, add);
  if (StatisticOf(call) >= kVariance && StatisticOf(call) <= kPopulationDeviation &&
      call.aggtype == NUMERICOID)
    return SpreadFrom(call, add);
  Node* column = add(As<Aggref>(like));
  if (call.aggfnoid == F_ARRAY_AGG_ANYNONARRAY)
    arrays_.emplace_back(column, As<Aggref>(like), &step);
  return column;
}

Node* StepLowering::AddFunction(const WindowFunc& call, Step& window) {
  Node* like = AsNode(Shallow(&call));
  if (call.winfnoid >= FirstGenbkiObjectId)
    return Refuse(psprintf("the window function %s()", get_func_name(call.winfnoid)), like);
  // PostgreSQL begins the tiles at the first row whose argument isn't NULL.
  if (call.winfnoid == F_NTILE && DependsOnFacts(Nth(call.args, 0)))
    return Refuse("ntile() of a number that varies", like);
  const auto of = [&](Node* value) {
    WindowFunc* other = Shallow(&call);
    other->args = lcons(value, list_copy_head(list_copy_tail(call.args, 1), 1));
    other->wintype = exprType(value);
    other->wincollid = exprCollation(value);
    if (call.winfnoid == F_LAG_ANYCOMPATIBLE_INT4_ANYCOMPATIBLE)
      other->winfnoid = F_LAG_ANYELEMENT_INT4;
    if (call.winfnoid == F_LEAD_ANYCOMPATIBLE_INT4_ANYCOMPATIBLE)
      other->winfnoid = F_LEAD_ANYELEMENT_INT4;
    return AddFunction(*other, window);
  };
  if (list_length(call.args) == 3) {
    const auto* otherwise = As<Const>(eval_const_expressions(nullptr, Nth(call.args, 2)));
    if (otherwise != nullptr && otherwise->constisnull &&
        exprCollation(Nth(call.args, 0)) == call.wincollid)
      return of(Nth(call.args, 0));
    Node* is_beyond = Conjunction(ListOf(Negation(IsNotNullTest(of(makeBoolConst(true, false)))),
                                         IsNotNullTest(Nth(call.args, 1))));
    Node* choice = Choice(is_beyond, Nth(call.args, 2), of(Nth(call.args, 0)));
    As<CaseExpr>(choice)->casecollid = call.wincollid;
    return choice;
  }
  // A quotient is longer than a column, but its two sides are not.
  const OpExpr* division = call.args != NIL ? BinaryOperation(Nth(call.args, 0)) : nullptr;
  if (division != nullptr && division->opfuncid == F_NUMERIC_DIV)
    return Operator("/", of(Nth(division->args, 0)), of(Nth(division->args, 1)));
  return Define(window, like);
}

Node* StepLowering::AddWindow(Oid function, List* partition, Step*& rows) {
  WindowFunc* call = makeNode(WindowFunc);
  call->winfnoid = function;
  call->wintype = get_func_rettype(function);
  // PostgreSQL draws the seed, so that setseed() works.
  if (function == F_RANDOM_) {
    call->args = ListOf(ArgumentFor(AsNode(makeFuncExpr(function, FLOAT8OID, NIL, InvalidOid,
                                                        InvalidOid, COERCE_EXPLICIT_CALL)),
                                    plan_.arguments));
  }
  rows = NewStep(Step::Kind::kWindow, {rows});
  rows->keys = partition;
  rows->frames.emplace_back();
  return Define(*rows, AsNode(call));
}

Node* StepLowering::AddAcross(const Windowed& windowed, Step*& rows) {
  // Each tile costs a test of every row.
  constexpr int kMostTiles = 100;
  const auto add = [&](Node* call) {
    rows = NewStep(Step::Kind::kAcross, {rows});
    rows->keys = AsList(Value(AsNode(windowed.window->partition), rows->inputs.front()));
    if (!IsA(call, Aggref)) AddOrder(windowed.window->order, *rows);
    return Define(*rows, call);
  };
  Node* call = Value(windowed.call, rows);
  if (const auto* aggregate = As<Aggref>(call);
      aggregate != nullptr && StatisticOf(*aggregate) == kAverage)
    return AverageFrom(*aggregate, [&](Aggref* each) { return add(AsNode(each)); });
  const auto* function = As<WindowFunc>(call);
  const Const* tiles =
      function != nullptr && function->args != NIL ? AsConstant(Nth(function->args, 0)) : nullptr;
  const int count = tiles != nullptr ? DatumGetInt32(tiles->constvalue) : 0;
  if (function != nullptr && function->args != NIL && (count < 1 || count > kMostTiles))
    Refuse("such a number of tiles");
  return add(call);
}

void StepLowering::AddCutoff(const Windowed& rank, std::int64_t expected_rows, Step*& rows) {
  rows = NewStep(Step::Kind::kCutoff, {rows});
  rows->keys = Keys(rank.window->partition, rows->inputs.front());
  AddOrder(std::span(rank.window->order).first(1), *rows);
  rows->count = *rank.most_wanted;
  rows->expected_rows = expected_rows;
}

// Nothing if it is negative or NULL, for PostgreSQL to report, or if the engine lacks its type.
std::optional<Frame::Offset> StepLowering::OffsetOf(Node* offset, const WindowSpec& window) {
  const Const* constant = AsConstant(offset);
  if (constant == nullptr) return std::nullopt;
  const bool is_range = (window.clause->frameOptions & FRAMEOPTION_RANGE) != 0;
  const Oid key = is_range ? ComparisonFamily(exprType(window.order.front().value)) : INT8OID;
  if (key == INT8OID) {
    const std::int64_t units = DatumGetInt64(AsConstant(CastTo(INT8OID, offset))->constvalue);
    return units >= 0 ? std::optional(Frame::Offset{.units = units}) : std::nullopt;
  }
  if (key != DATEOID) return std::nullopt;
  const Interval& span = *DatumGetIntervalP(constant->constvalue);
  constexpr int kMostUnits = 100'000;  // Any date that facts hold may be moved so far.
  if (span.time != 0 || std::min(span.day, span.month) < 0 ||
      std::max(span.day, span.month) > kMostUnits)
    return std::nullopt;
  return Frame::Offset{.units = span.day, .months = span.month};
}

Frame StepLowering::FrameOf(const WindowSpec& window) {
  Frame frame;
  if (window.frame == WindowSpec::Frame::kWholePartition) return frame;
  const auto has = [&](int options) { return (window.clause->frameOptions & options) != 0; };
  if (has(FRAMEOPTION_ROWS)) frame.unit = pb::Frame::ROWS;
  if (has(FRAMEOPTION_GROUPS)) frame.unit = pb::Frame::GROUPS;
  frame.is_of_dates = frame.unit == pb::Frame::RANGE && !window.order.empty() &&
                      ComparisonFamily(exprType(window.order.front().value)) == DATEOID;
  if (has(FRAMEOPTION_EXCLUDE_CURRENT_ROW)) frame.exclusion = pb::Frame::CURRENT_ROW;
  if (has(FRAMEOPTION_EXCLUDE_GROUP)) frame.exclusion = pb::Frame::GROUP;
  if (has(FRAMEOPTION_EXCLUDE_TIES)) frame.exclusion = pb::Frame::TIES;
  const auto bound = [&](Node* given, bool precedes) -> Frame::Offset {
    const std::optional<Frame::Offset> offset =
        given != nullptr ? OffsetOf(given, window) : Frame::Offset();
    if (!offset) Refuse("such a window frame");
    const auto [units, months] = offset.value_or(Frame::Offset());
    return precedes ? Frame::Offset{-units, -months} : Frame::Offset{units, months};
  };
  if (!has(FRAMEOPTION_START_UNBOUNDED_PRECEDING))
    frame.start = bound(window.clause->startOffset, has(FRAMEOPTION_START_OFFSET_PRECEDING));
  if (!has(FRAMEOPTION_END_UNBOUNDED_FOLLOWING))
    frame.end = bound(window.clause->endOffset, has(FRAMEOPTION_END_OFFSET_PRECEDING));
  return frame;
}

// Functions that sort alike share a step, and so agree on the order of tied rows.
Step* StepLowering::RowsOf(Rel& rel, const Window& window) {
  Step* rows = RowsOf(*window.input);
  for (Column* column : rel.columns) {
    const auto* rank = column->As<Windowed>();
    if (rank != nullptr && rank->most_wanted && is_exchanged_ && !plan_.failed())
      AddCutoff(*rank, rel.expected_rows, rows);
  }
  const Vector<const Step*> splits_around = std::exchange(splits_, {});
  Vector<Step*> steps;
  Vector<std::tuple<Column*, const WindowFunc*, Step*>> later;
  for (Column* column : rel.columns) {
    const auto* windowed = column->As<Windowed>();
    if (windowed == nullptr || plan_.failed()) continue;
    const Part around = std::exchange(part_, column->part);
    if (windowed->spans_entities) {
      ValueOf(*column) = AddAcross(*windowed, rows);
      part_ = around;
      continue;
    }
    Node* range = windowed->ranges != 0 ? AddRange(*windowed, rel.expected_rows, rows) : nullptr;
    Step* step = NewStep(Step::Kind::kWindow, {rows});
    step->keys = Keys(windowed->window->partition, step->inputs.front());
    if (range != nullptr) step->keys = lappend(step->keys, range);
    AddOrder(windowed->window->order, *step);
    Node* call = Value(windowed->call, step->inputs.front());
    rows = step->inputs.front();
    const auto same = std::ranges::find_if(steps, [&](const Step* other) {
      const auto sorts_alike = [](const SortGroupClause* a, const SortGroupClause* b) {
        return a->reverse_sort == b->reverse_sort && a->nulls_first == b->nulls_first;
      };
      return equal(other->keys, step->keys) && equal(other->order, step->order) &&
             std::ranges::equal(Each<SortGroupClause>(other->directions),
                                Each<SortGroupClause>(step->directions), sorts_alike);
    });
    step = same != steps.end() ? *same : steps.emplace_back(step);
    if (range != nullptr && TotalsResults(call)) {
      later.emplace_back(column, As<WindowFunc>(call), step);
    } else if (range != nullptr) {
      ValueOf(*column) = AddSplit(call, FrameOf(*windowed->window), *step, rows);
    } else {
      ValueOf(*column) = IsA(call, Aggref) ? AddAggregate(*As<Aggref>(call), *step)
                                           : AddFunction(*As<WindowFunc>(call), *step);
    }
    step->frames.resize(static_cast<std::size_t>(list_length(step->values)),
                        FrameOf(*windowed->window));
    part_ = around;
  }
  // An exchange for fewer keys may do for the others too.
  if (is_exchanged_)
    std::ranges::stable_sort(steps, {}, [](const Step* step) { return list_length(step->keys); });
  for (Step* step : steps) step->inputs.front() = std::exchange(rows, step);
  for (const auto& [column, call, step] : later)
    ValueOf(*column) = AddSplitAbove(*call, *step, rows);
  splits_ = splits_around;
  return rows;
}

}  // namespace shellcube::postgres::logical
