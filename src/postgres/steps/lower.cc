// Expressions, and the request as a whole.
#include "postgres/logical/estimates.h"
#include "postgres/plan/switches.h"
#include "postgres/settings.h"
#include "postgres/statistic.h"
#include "postgres/steps/lowering.h"
#include "postgres/steps/semi_joins.h"

namespace shellcube::postgres::logical {
namespace {

using enum Step::Kind;

List* TupleOf(const Aggref& call) {
  Node* argument =
      call.aggfnoid == F_COUNT_ANY && call.aggdistinct != NIL ? ArgumentOf(call) : nullptr;
  return argument != nullptr && IsA(argument, RowExpr) ? castNode(RowExpr, argument)->args : NIL;
}

}  // namespace

Step* StepLowering::NewStep(Step::Kind kind, std::initializer_list<Step*> inputs) {
  return New<Step>(kind, Vector<Step*>(inputs));
}

Node* StepLowering::Refuse(const char* obstacle, Node* expression) {
  plan_.Refuse(obstacle, part_);
  return expression != nullptr ? NullLike(expression) : makeBoolConst(false, true);
}

Node* StepLowering::Define(Step& step, Node* value, Node* like) {
  if (like == nullptr) like = value;
  if (last_column_ == PG_INT16_MAX) return Refuse("so many columns for each entity", like);
  Var* column =
      makeVar(kStepVarno, ++last_column_, exprType(like), exprTypmod(like), exprCollation(like), 0);
  step.columns = lappend(step.columns, column);
  step.values = lappend(step.values, value);
  return AsNode(column);
}

Node* StepLowering::Value(Node* expression, Step*& rows) {
  if (expression == nullptr || IsA(expression, Const)) return expression;
  Column* column = plan_.ColumnOf(expression);
  if (column == nullptr) {
    const bool around = may_be_skipped_;
    Node* first = nullptr;
    if (const auto* coalesce = As<CoalesceExpr>(expression)) first = Nth(coalesce->args, 0);
    const bool is_lazy = first != nullptr || IsA(expression, CaseExpr) || IsA(expression, BoolExpr);
    if (first != nullptr) Value(first, rows);
    may_be_skipped_ = around || is_lazy;
    Node* lowered = MapChildren(expression, [&](Node* child) { return Value(child, rows); });
    may_be_skipped_ = around;
    return WithoutArray(lowered);
  }
  if (const auto* outer = column->As<Outer>()) return Value(outer->value, rows);
  if (ValueOf(*column) == nullptr && !plan_.failed()) {
    const Part around = std::exchange(part_, column->part);
    const auto* subquery = column->As<Subquery>();
    const auto* passed = column->As<Passed>();
    Node* value = nullptr;
    if (subquery != nullptr) {
      value = SubqueryValue(*subquery, rows);
    } else if (passed != nullptr) {
      value = Value(passed->value, rows);
    } else {
      value = column->As<Drawn>() != nullptr ? AddWindow(F_RANDOM_, NIL, rows)
                                             : Refuse("such a column", expression);
    }
    ValueOf(*column) = value;
    part_ = around;
  }
  return plan_.failed() ? NullLike(expression) : ValueOf(*column);
}

Node* StepLowering::SubqueryValue(const Subquery& subquery, Step*& rows) {
  const bool may_be_skipped = std::exchange(may_be_skipped_, false);
  Step* inner = RowsOf(*subquery.rows);
  Node* value = Value(subquery.value, inner);
  may_be_skipped_ = may_be_skipped;
  if (value == nullptr) {
    rows = JoinOf(pb::Step::Join::MARK, rows, inner);
    return Define(*rows, makeBoolConst(true, false));
  }
  if (is_exchanged_) {
    if (Node* joined = JoinToGroups(*inner, value, rows)) return joined;
  }
  const bool is_single = HasAtMostOneRow(*inner);
  // The nodes would run it for every row, and fail where PostgreSQL doesn't.
  if (!is_single && may_be_skipped) Refuse("a conditional subquery that may return several rows");
  if (inner->kind != kGroup || !inner->keeps_more) value = WhereFound(value, inner);
  rows = JoinOf(is_single ? pb::Step::Join::LEFT : pb::Step::Join::SINGLE, rows, inner);
  return value;
}

Node* StepLowering::WhereFound(Node* value, Step*& side) {
  if (ReadsAny(value, *side) && !contain_nonstrict_functions(value)) return value;
  // Conditions stay on top, where the join can take them.
  Step*& marked = side->kind == kFilter ? side->inputs.front() : side;
  Node* mark = makeBoolConst(true, false);
  if (marked->kind != kCompute || !equal(Nth(marked->values, 0), mark)) {
    marked = NewStep(kCompute, {marked});
    Define(*marked, mark);
  }
  return Choice(IsNotNullTest(Nth(marked->columns, 0)), value, NullLike(value));
}

// The cluster counts and groups entities best if it knows them as such.
Node* StepLowering::Result(Node* expression, Step*& rows) {
  if (expression == nullptr) return nullptr;
  if (!IsA(expression, Var)) {
    if (IsA(expression, CoalesceExpr) || IsA(expression, CaseExpr) || IsA(expression, BoolExpr))
      Value(expression, rows);
    return WithoutArray(MapChildren(expression, [&](Node* child) { return Result(child, rows); }));
  }
  Node* value = Value(expression, rows);
  const std::optional<EntityValue> entity = AsEntity(plan_, expression);
  if (!entity || is_exchanged_) return value;
  Var* own = WithVarno(*As<Var>(expression), kStepVarno);
  own->varattno = own->varattnosyn = kEntityOfSteps;
  return entity->nulls == EntityValue::Nulls::kNever
             ? AsNode(own)
             : Choice(IsNotNullTest(value), AsNode(own), NullLike(value));
}

// Each tuple is counted at its first row in its group.
Node* StepLowering::CountOfTuples(const Aggref& call, const Request& results, Step*& rows) {
  List* keys = list_concat_copy(TupleOf(call), results.keys);
  if (call.aggfilter != nullptr) keys = lappend(keys, call.aggfilter);
  List* partition = Keys(keys, rows);
  Node* is_first = Operator("=", AddWindow(F_ROW_NUMBER, partition, rows), BigintConstant(1));
  Aggref* count = AggregateCall(F_COUNT_, NIL);
  count->aggfilter = AsExpr(make_and_qual(Value(AsNode(call.aggfilter), rows), is_first));
  return AsNode(count);
}

void StepLowering::Check(const Step& step, Vector<const Step*>& outer) {
  const auto is_hidden = [&](const Var& column) {
    const auto shows = [&](const Step* other) { return other->Shows(column); };
    return !std::ranges::any_of(step.inputs, shows) && !(step.inputs.empty() && shows(&step)) &&
           !std::ranges::any_of(outer, shows);
  };
  if (AnyColumn(AsNode(step.Expressions()), is_hidden)) Refuse("a column that is not a key");
  Vector<const Step*> none;
  Vector<const Step*>& seen =
      step.join == pb::Step::Join::FULL || step.kind == kAcross || step.kind == kExchange ? none
                                                                                          : outer;
  for (const Step* input : step.inputs) {
    const bool is_lateral = step.kind == kJoin && &seen == &outer && input != step.inputs.front();
    if (is_lateral) seen.push_back(step.inputs.front());
    Check(*input, seen);
    if (is_lateral) seen.pop_back();
  }
  if (&seen != &outer && !ReadsOnly(AsNode(step.Expressions()), step)) Refuse(kCorrelated);
}

Request StepLowering::Finish(Request results) {
  Step* rows = RowsOf(*plan_.root);
  List* outputs = NIL;
  for (Node* output : Each(results.outputs)) {
    const auto* call = As<Aggref>(output);
    if (call != nullptr && !SuitsGroups(*call))
      Refuse(psprintf("%s over several entities", get_func_name(call->aggfnoid)));
    const bool counts_tuples =
        call != nullptr && list_length(results.sets) == 1 && CountsEntityTuples(plan_, *call);
    outputs = lappend(outputs,
                      counts_tuples ? CountOfTuples(*call, results, rows) : Result(output, rows));
  }
  results.outputs = outputs;
  results.keys = AsList(Result(AsNode(results.keys), rows));
  if (!OidIsValid(plan_.table) || (!plan_.repartitions && !rows->HasSource()))
    Refuse("a query of no facts");
  if (!plan_.failed() && plan_.Entity() == InvalidAttrNumber)
    Refuse("steps for a table with no entity");
  if (plan_.failed()) return results;
  OrderListsByPosition();
  if (IsEnabled(PlannerPass::kSemiJoins) &&
      std::ranges::none_of(plan_.columns(), &Column::As<Drawn>))
    MakeSemiJoins(*rows, ListOf(results.keys, results.outputs), repeating_joins_,
                  !plan_.has_copies);
  if (const char* obstacle = plan_.repartitions ? exchanges_.Place(rows) : nullptr)
    Refuse(obstacle);
  Vector<const Step*> outer;
  Check(*rows, outer);
  if (AnyColumn(AsNode(ListOf(results.keys, results.outputs)), [&](const Var& column) {
        return column.varattno != kEntityOfSteps && !rows->Shows(column);
      })) {
    Refuse("a column that is not a key");
  }
  results.table = plan_.table;
  results.entity = plan_.Entity();
  results.steps = Pack(*rows);
  results.supplied = supplied_;
  return results;
}

bool CountsEntityTuples(Plan& plan, const Aggref& call) {
  if (plan.repartitions) return plan.reader.counts_wide_tuples && TupleOf(call) != NIL;
  return std::ranges::any_of(Each(TupleOf(call)),
                             [&](Node* field) { return EntityOf(plan, field) != nullptr; });
}

// Any other tuple's fields are the digits of one integer.
bool CountsWideTuples(Plan& plan, const Aggref& call) {
  // A field's range may have several times as many values as occur.
  constexpr double kMostCombinations = 0x1p48;
  // A probe can list so many times the rows that are worth an exchange.
  constexpr double kProbedRows = 10;
  const List* fields = TupleOf(call);
  const double least_rows = CurrentSettings().repartition_rows;
  if (fields == NIL || CountsEntityTuples(plan, call)) return false;
  if (least_rows == 0) return true;
  const bool has_double = std::ranges::contains(Each(fields), FLOAT8OID, exprType);
  if (!has_double && list_length(fields) < 3) return false;
  const Estimates estimates(plan, /*are_shown=*/false);
  const double rows = estimates.SizeOf(*plan.root).rows();
  double combinations = 1;
  for (Node* field : Each(fields)) combinations *= estimates.GroupsOf(ListOf(field), rows);
  return (has_double || combinations > kMostCombinations) &&
         std::min(combinations, rows) >= kProbedRows * least_rows;
}

std::optional<Request> LowerToSteps(Plan& plan, const Request& results) {
  if (plan.failed()) return std::nullopt;
  const Request request = StepLowering(plan).Finish(results);
  return plan.failed() ? std::nullopt : std::optional(request);
}

}  // namespace shellcube::postgres::logical
