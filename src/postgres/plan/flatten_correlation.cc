// Tests and counts of an entity's facts, which may compare them with one of its facts outside.
#include "postgres/compile/operand.h"
#include "postgres/plan/flattener.h"

namespace shellcube::postgres {
namespace {

constexpr const char* kCorrelated = "a subquery that is correlated by more than the entity";

bool IsUpperBound(std::string_view name) { return name == "<" || name == "<="; }
bool IsLowerBound(std::string_view name) { return name == ">" || name == ">="; }

bool IsTime(Oid type) { return type == DATEOID || type == TIMESTAMPOID; }

// Whether the engine can bring both sides to one form that sorts.
bool SuitsRangeCount(const OpExpr& test) {
  const Oid left = ComparisonFamily(exprType(Nth(test.args, 0)));
  const Oid right = ComparisonFamily(exprType(Nth(test.args, 1)));
  if (IsTime(left)) return IsTime(right);
  return left == right && (left == INT8OID || left == BOOLOID ||
                           (left == TEXTOID && SortsBytewise(test.inputcollid)));
}

// Whether any date that a table can hold may be moved by so many days.
bool IsModestDays(Node* node) {
  constexpr std::int64_t kMostDays = 1'000'000;
  const auto* days = As<Const>(node);
  return days != nullptr && days->consttype == INT4OID &&
         std::abs(std::int64_t{DatumGetInt32(days->constvalue)}) <= kMostDays;
}

const OpExpr* DateDifference(Node* node) {
  const OpExpr* difference = BinaryOperation(node);
  return difference != nullptr && difference->opfuncid == F_DATE_MI ? difference : nullptr;
}

// The same date, with the error that subtracting an infinite one raises.
Node* Subtractable(Node* date) {
  if (IsFiniteDate(date, [](const Var& var) { return !IsJoined(var.varno); })) return date;
  return Operator("+", date, Operator("-", date, date));
}

}  // namespace

// The condition as comparisons that have the scan's facts on the left only. NIL if it isn't such.
List* Flattener::AsComparisons(Node* condition, int varno) {
  const OpExpr* test = BinaryOperation(condition);
  if (test != nullptr && ReadsFactsOf(Nth(test->args, 1), varno)) test = Commuted(*test);
  if (test == nullptr || ReadsFactsOf(Nth(test->args, 1), varno)) return NIL;
  const std::string_view name = BuiltinOperatorName(test->opno);
  Node* left = Nth(test->args, 0);
  Node* right = Nth(test->args, 1);
  if (!IsUpperBound(name) && !IsLowerBound(name) && name != "=" && name != "<>") return NIL;
  if (!ReadsOtherFacts(left, varno)) return ListOf(Shallow(test));
  if (!IsModestDays(right)) return NIL;

  // a - b < days is a < b + days, and abs(a - b) < days is that both ways round.
  const auto shifted = [&](const OpExpr& difference, int a) {
    Node* later = Subtractable(Nth(difference.args, a));
    Node* earlier = Subtractable(Nth(difference.args, 1 - a));
    return AsComparisons(ReadsFactsOf(later, varno)
                             ? Operator(CString(name), later, Operator("+", earlier, right))
                             : Operator(CString(name), Operator("-", later, right), earlier),
                         varno);
  };
  if (const OpExpr* difference = DateDifference(left)) return shifted(*difference, 0);
  const auto* call = As<FuncExpr>(left);
  if (call == nullptr || call->funcid != F_ABS_INT4 || !IsUpperBound(name)) return NIL;
  const OpExpr* difference = DateDifference(Nth(call->args, 0));
  List* one_way = difference != nullptr ? shifted(*difference, 0) : NIL;
  List* other_way = one_way != NIL ? shifted(*difference, 1) : NIL;
  return other_way != NIL ? list_concat(one_way, other_way) : NIL;
}

Flattener::Correlation Flattener::Correlate(const Rows& rows) {
  Correlation correlation{.own = rows};
  correlation.own.filter = NIL;
  for (Node* condition : Each(rows.filter)) {
    if (!ReadsOtherFacts(condition, rows.varno)) {
      correlation.own.filter = lappend(correlation.own.filter, condition);
    } else if (!ReadsFactsOf(condition, rows.varno)) {
      correlation.outer = lappend(correlation.outer, condition);
    } else if (List* comparisons = AsComparisons(condition, rows.varno)) {
      correlation.comparisons = list_concat(correlation.comparisons, comparisons);
    } else {
      Refuse(kCorrelated);
    }
  }
  // A bound isn't computed for an entity that has no fact to compare with it.
  if (std::ranges::any_of(Each<OpExpr>(correlation.comparisons),
                          [](const OpExpr* test) { return MayFail(Nth(test->args, 1)); })) {
    correlation.outer = lappend(correlation.outer, Membership(correlation.own));
  }
  return correlation;
}

// Some fact has x > y exactly when the greatest x does. Null if the test is of another kind.
Node* Flattener::ExtremeTest(const Correlation& correlation) {
  if (list_length(correlation.comparisons) != 1) return nullptr;
  const auto& test = *Nth<OpExpr>(correlation.comparisons, 0);
  const std::string_view name = BuiltinOperatorName(test.opno);
  Node* own = Nth(test.args, 0);
  if (name == "=" || !OidIsValid(BuiltinFunction("min", exprType(own))) ||
      test.inputcollid != exprCollation(own)) {
    return nullptr;
  }
  List* either = NIL;
  for (const bool greatest : {false, true}) {
    if (greatest ? IsUpperBound(name) : IsLowerBound(name)) continue;
    const Oid function = BuiltinFunction(greatest ? "max" : "min", exprType(own));
    OpExpr* extreme = Shallow(&test);
    extreme->args = ListOf(EntityAggregate(AggregateCall(function, ListOf(own)), correlation.own),
                           Nth(test.args, 1));
    either = lappend(either, extreme);
  }
  Node* any = list_length(either) == 1 ? Nth(either, 0) : AsNode(make_orclause(either));
  return IsTrueTest(Conjunction(lappend(list_copy(correlation.outer), any)));
}

Node* Flattener::CorrelatedCount(const Rows& rows) {
  const Correlation correlation = Correlate(rows);
  RangeCount range;
  Node* subject = nullptr;
  for (const auto* test : Each<OpExpr>(correlation.comparisons)) {
    const std::string_view name = BuiltinOperatorName(test->opno);
    const bool sets_low = !IsUpperBound(name);
    const bool sets_high = !IsLowerBound(name);
    if (subject == nullptr) subject = Nth(test->args, 0);
    if (name == "<>" || !SuitsRangeCount(*test) || !equal(subject, Nth(test->args, 0)) ||
        (sets_low && range.low.value != nullptr) || (sets_high && range.high.value != nullptr)) {
      Refuse(kCorrelated);
    }
    const RangeCount::Bound bound{.value = Nth(test->args, 1),
                                  .is_open = name == "<" || name == ">"};
    if (sets_low) range.low = bound;
    if (sets_high) range.high = bound;
  }
  Node* count = EntityAggregate(subject != nullptr ? AggregateCall(F_COUNT_ANY, ListOf(subject))
                                                   : AggregateCall(F_COUNT_, NIL),
                                correlation.own);
  if (failed()) return BigintConstant(0);
  if (subject != nullptr) SetRange(*As<Aggref>(count), range);
  if (correlation.outer == NIL) return count;
  return Choice(Conjunction(correlation.outer), count, BigintConstant(0));
}

// NULL makes a part too.
Node* Flattener::CountOfParts(const Rows& parts) {
  Node* key = Nth(parts.part_keys, 0);
  Aggref* values = AggregateCall(F_COUNT_ANY, ListOf(key));
  values->aggdistinct = ListOf(DefaultOrder(*Nth<TargetEntry>(values->args, 0), 1));
  Node* has_null =
      Membership({.filter = lappend(list_copy(parts.part_filter), Negation(IsNotNullTest(key))),
                  .varno = parts.varno});
  return Operator("+", EntityAggregate(values, {.filter = parts.part_filter, .varno = parts.varno}),
                  Choice(has_null, BigintConstant(1), BigintConstant(0)));
}

Node* Flattener::Membership(const Rows& rows) {
  used_subqueries_ = true;
  if (rows.part_keys != NIL) {
    return rows.filter == NIL ? Membership({.filter = rows.part_filter, .varno = rows.varno})
                              : Refuse("a subquery grouped by more than the entity");
  }
  if (rows.filter == NIL) return makeBoolConst(true, false);
  if (rows.per_entity) return IsTrueTest(Conjunction(rows.filter));
  if (Node* test = ExtremeTest(Correlate(rows))) return test;
  return Operator(">", CorrelatedCount(rows), BigintConstant(0));
}

}  // namespace shellcube::postgres
