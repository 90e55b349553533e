// A window whose partitions are too large for one node is computed in ranges of its order. Each row
// then adds the totals of the ranges before its own, which a probe finds.
#include "postgres/statistic.h"
#include "postgres/steps/lowering.h"

namespace shellcube::postgres::logical {
namespace {

using enum Step::Kind;

Node* SumOfKnown(Node* a, Node* b) {
  CoalesceExpr* first = makeNode(CoalesceExpr);
  first->coalescetype = exprType(a);
  first->args = ListOf(Operator("+", a, b), a, b);
  return AsNode(first);
}

// Of the two, skipping NULL.
Node* Extreme(const Aggref& call, Node* a, Node* b) {
  MinMaxExpr* either = makeNode(MinMaxExpr);
  either->minmaxtype = call.aggtype;
  either->op = StatisticOf(call) == Statistic::kMin ? IS_LEAST : IS_GREATEST;
  either->args = ListOf(a, b);
  return AsNode(either);
}

Node* Share(Node* part, Node* whole) {
  return Operator("/", CastTo(FLOAT8OID, part), CastTo(FLOAT8OID, whole));
}

// The first tiles have one row more than the rest.
Node* TileOf(Node* rows_before, Node* rows, Node* tiles) {
  tiles = CastTo(INT8OID, tiles);
  Node* one = BigintConstant(1);
  Node* size = Operator("/", rows, tiles);
  Node* spare = Operator("%", rows, tiles);
  Node* larger = Operator("+", size, one);
  Node* before = Choice(Operator("<", rows_before, Operator("*", spare, larger)),
                        Operator("/", rows_before, larger),
                        Operator("/", Operator("-", rows_before, spare), size));
  return CastTo(INT4OID, Operator("+", before, one));
}

}  // namespace

Node* StepLowering::AddOnce(Step* step, Node* value, Step*& rows) {
  const auto is_same_way = [](const SortGroupClause* a, const SortGroupClause* b) {
    return a->reverse_sort == b->reverse_sort && a->nulls_first == b->nulls_first;
  };
  for (const Step* known : splits_) {
    if (known->kind == step->kind && equal(Nth(known->values, 0), value) &&
        equal(known->keys, step->keys) && equal(known->order, step->order) &&
        known->count == step->count &&
        std::ranges::equal(Each<SortGroupClause>(known->directions),
                           Each<SortGroupClause>(step->directions), is_same_way))
      return Nth(known->columns, 0);
  }
  splits_.push_back(step);
  step->inputs = {std::exchange(rows, step)};
  return Define(*step, value);
}

// Functions that sort alike get the same column, and so share a step.
Node* StepLowering::AddRange(const Windowed& windowed, std::int64_t expected_rows, Step*& rows) {
  Step* step = NewStep(kRanges, {rows});
  const List* partition = step->keys = Keys(windowed.window->partition, step->inputs.front());
  for (const SortKey& key : windowed.window->order) {
    Node* lowered = Value(key.value, step->inputs.front());
    if (list_member(partition, lowered) || !DependsOnFacts(lowered)) continue;
    step->order = ListOf(lowered);
    step->directions = ListOf(Shallow(key.clause));
    break;
  }
  rows = step->inputs.front();
  step->count = windowed.ranges;
  step->expected_rows = expected_rows;
  return step->order != NIL ? AddOnce(step, BigintConstant(0), rows) : nullptr;
}

Node* StepLowering::AddTotal(Aggref* call, Ranges ranges, const Step& window, Step*& rows) {
  Step* step = NewStep(kAcross);
  step->keys = list_copy_head(window.keys, list_length(window.keys) - 1);
  SortGroupClause* direction = makeNode(SortGroupClause);
  direction->reverse_sort = ranges == Ranges::kLater;
  step->order = ListOf(llast(window.keys));
  step->directions = ListOf(direction);
  return AddOnce(step, AsNode(call), rows);
}

bool StepLowering::TotalsResults(Node* call) {
  const auto* function = As<WindowFunc>(call);
  const std::string_view name = function != nullptr ? FunctionName(function->winfnoid) : "";
  return name == "dense_rank" || name == "lag" || name == "lead";
}

Node* StepLowering::AddSplitAbove(const WindowFunc& call, Step& window, Step*& rows) {
  const auto local = [&](Oid function, Node* argument) {
    WindowFunc* other = Shallow(&call);
    other->winfnoid = function;
    other->args = argument != nullptr ? ListOf(argument) : NIL;
    if (argument != nullptr) {
      other->wintype = exprType(argument);
      other->wincollid = exprCollation(argument);
    }
    Node* value = AddFunction(*other, window);
    window.frames.resize(static_cast<std::size_t>(list_length(window.values)));
    return value;
  };
  Aggref* count = AggregateCall(F_COUNT_, NIL);
  if (call.winfnoid == F_DENSE_RANK_) {
    count->aggfilter = AsExpr(Operator("=", local(F_RANK_, nullptr), local(F_ROW_NUMBER, nullptr)));
    Node* within = local(F_DENSE_RANK_, nullptr);
    return SumOfKnown(within, AddTotal(count, Ranges::kEarlier, window, rows));
  }
  // A range's first row takes the value of the last row of the range before it.
  const bool looks_back = FunctionName(call.winfnoid) == std::string_view("lag");
  const Oid same = looks_back ? F_LAG_ANYELEMENT : F_LEAD_ANYELEMENT;
  const Oid opposite = looks_back ? F_LEAD_ANYELEMENT : F_LAG_ANYELEMENT;
  const Ranges others = looks_back ? Ranges::kEarlier : Ranges::kLater;
  const auto has_none = [&](Oid function) {
    return Negation(IsNotNullTest(local(function, makeBoolConst(true, false))));
  };
  const auto choice = [&](Node* when, Node* then, Node* otherwise) {
    Node* chosen = Choice(when, then, otherwise);
    As<CaseExpr>(chosen)->casecollid = call.wincollid;
    return chosen;
  };
  Aggref* last = AnyValueOf(Nth(call.args, 0));
  last->aggfilter = AsExpr(has_none(opposite));
  Node* is_first = has_none(same);
  Node* within = local(same, Nth(call.args, 0));
  Node* beyond = AddTotal(last, others, window, rows);
  if (list_length(call.args) == 3)
    beyond =
        choice(IsNotNullTest(AddTotal(count, others, window, rows)), beyond, Nth(call.args, 2));
  return choice(is_first, beyond, within);
}

Node* StepLowering::AddSplit(Node* call, const Frame& frame, Step& window, Step*& rows) {
  const auto of_other_ranges = [&](Aggref* each, bool looks_back) {
    return AddTotal(each, looks_back ? Ranges::kEarlier : Ranges::kLater, window, rows);
  };
  const auto running = [&](Aggref* each, const Frame& own) {
    Node* within = AddAggregate(*each, window);
    window.frames.resize(static_cast<std::size_t>(list_length(window.values)), own);
    Node* others = of_other_ranges(each, /*looks_back=*/!own.start);
    const bool chooses =
        StatisticOf(*each) == Statistic::kMin || StatisticOf(*each) == Statistic::kMax;
    return chooses ? Extreme(*each, within, others) : SumOfKnown(within, others);
  };
  if (auto* aggregate = As<Aggref>(call)) {
    if (StatisticOf(*aggregate) != Statistic::kAverage) return running(aggregate, frame);
    return AverageFrom(*aggregate, [&](Aggref* each) { return running(each, frame); });
  }
  Aggref* count = AggregateCall(F_COUNT_, NIL);
  const Oid function = As<WindowFunc>(call)->winfnoid;
  const auto all_rows = [&] {
    Node* so_far = running(count, Frame());
    return SumOfKnown(so_far, of_other_ranges(count, /*looks_back=*/false));
  };
  if (function == F_CUME_DIST_) {
    Node* up_to_peers = running(count, {.end = Frame::Offset()});
    return Share(up_to_peers, all_rows());
  }
  WindowFunc* local = Shallow(As<WindowFunc>(call));
  local->winfnoid = function == F_ROW_NUMBER || function == F_NTILE ? F_ROW_NUMBER : F_RANK_;
  local->args = NIL;
  local->wintype = INT8OID;
  Node* place =
      SumOfKnown(AddFunction(*local, window), of_other_ranges(count, /*looks_back=*/true));
  if (function == F_ROW_NUMBER || function == F_RANK_) return place;
  Node* one = BigintConstant(1);
  Node* all = all_rows();
  if (function == F_NTILE)
    return TileOf(Operator("-", place, one), all, Nth(As<WindowFunc>(call)->args, 0));
  return Choice(Operator(">", all, one), Share(Operator("-", place, one), Operator("-", all, one)),
                CastTo(FLOAT8OID, BigintConstant(0)));
}

}  // namespace shellcube::postgres::logical
