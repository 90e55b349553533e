// Tests and counts of an entity's facts, which may compare them with one of its facts outside.
#include "postgres/compile/operand.h"
#include "postgres/lower/lowering.h"
#include "postgres/plan/subqueries.h"
#include "postgres/statistic.h"

namespace shellcube::postgres::logical {
namespace {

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

// Facts hold no infinite date, but an analyst's own table may.
bool IsFinite(const Request& request, Node* date) {
  return IsFiniteDate(date, [&](const Var& var) {
    const std::optional<EntityAggregate> aggregate =
        EntityAggregateOf(request, AsNode(Shallow(&var)));
    return aggregate ? IsFinite(request, ArgumentOf(*aggregate->call)) : !IsJoined(var.varno);
  });
}

}  // namespace

// The same date, with the error that subtracting an infinite one raises.
Node* Lowering::Subtractable(Node* date) {
  return IsFinite(draft_, date) ? date : Operator("+", date, Operator("-", date, date));
}

// The condition as comparisons that have the scan's facts on the left only. NIL if it isn't such.
List* Lowering::AsComparisons(Node* condition, const Rel* scan) {
  const OpExpr* test = BinaryOperation(condition);
  if (test != nullptr && ReadsFactsOf(Nth(test->args, 1), scan)) test = Commuted(*test);
  if (test == nullptr || ReadsFactsOf(Nth(test->args, 1), scan)) return NIL;
  const std::string_view name = BuiltinOperatorName(test->opno);
  Node* left = Nth(test->args, 0);
  Node* right = Nth(test->args, 1);
  if (!IsUpperBound(name) && !IsLowerBound(name) && name != "=" && name != "<>") return NIL;
  if (!ReadsOtherFacts(left, scan)) return ListOf(Shallow(test));
  if (!IsModestDays(right)) return NIL;

  // a - b < days is a < b + days, and abs(a - b) < days is that both ways round.
  const auto shifted = [&](const OpExpr& difference, int a) {
    Node* later = Subtractable(Nth(difference.args, a));
    Node* earlier = Subtractable(Nth(difference.args, 1 - a));
    return AsComparisons(ReadsFactsOf(later, scan)
                             ? Operator(CString(name), later, Operator("+", earlier, right))
                             : Operator(CString(name), Operator("-", later, right), earlier),
                         scan);
  };
  if (const OpExpr* difference = DateDifference(left)) return shifted(*difference, 0);
  const auto* call = As<FuncExpr>(left);
  if (call == nullptr || call->funcid != F_ABS_INT4 || !IsUpperBound(name)) return NIL;
  const OpExpr* difference = DateDifference(Nth(call->args, 0));
  List* one_way = difference != nullptr ? shifted(*difference, 0) : NIL;
  List* other_way = one_way != NIL ? shifted(*difference, 1) : NIL;
  return other_way != NIL ? list_concat(one_way, other_way) : NIL;
}

Lowering::Correlation Lowering::Correlate(const Rows& rows) {
  Correlation correlation{.own = rows};
  correlation.own.filter = NIL;
  for (Node* condition : Each(rows.filter)) {
    if (!ReadsOtherFacts(condition, rows.scan)) {
      correlation.own.filter = lappend(correlation.own.filter, condition);
    } else if (!ReadsFactsOf(condition, rows.scan)) {
      correlation.outer = lappend(correlation.outer, condition);
    } else if (List* comparisons = AsComparisons(condition, rows.scan)) {
      correlation.comparisons = list_concat(correlation.comparisons, comparisons);
    } else {
      Refuse(kCorrelated);
    }
  }
  // What reads only the outer fact isn't computed for an entity that has no fact to go with it.
  List* of_outer = list_copy(correlation.outer);
  for (const auto* test : Each<OpExpr>(correlation.comparisons))
    of_outer = lappend(of_outer, Nth(test->args, 1));
  if (of_outer != NIL && ArgumentMayFail(AsNode(of_outer)))
    correlation.outer = lcons(Membership(correlation.own), correlation.outer);
  return correlation;
}

// Some fact has x > y exactly when the greatest x does. Null if the test is of another kind.
Node* Lowering::ExtremeTest(const Correlation& correlation) {
  if (list_length(correlation.comparisons) != 1) return nullptr;
  const auto& test = *Nth<OpExpr>(correlation.comparisons, 0);
  const std::string_view name = BuiltinOperatorName(test.opno);
  Node* own = Nth(test.args, 0);
  // A clock time that a zone skips is a later instant than those just after the gap.
  const bool is_reordered =
      exprType(own) == TIMESTAMPOID && exprType(Nth(test.args, 1)) == TIMESTAMPTZOID;
  if (name == "=" || is_reordered || !OidIsValid(BuiltinFunction("min", exprType(own))) ||
      test.inputcollid != exprCollation(own)) {
    return nullptr;
  }
  List* either = NIL;
  for (const bool greatest : {false, true}) {
    if (greatest ? IsUpperBound(name) : IsLowerBound(name)) continue;
    const Oid function = BuiltinFunction(greatest ? "max" : "min", exprType(own));
    OpExpr* extreme = Shallow(&test);
    extreme->args = ListOf(AggregateOver(*AggregateCall(function, ListOf(own)), correlation.own),
                           Nth(test.args, 1));
    either = lappend(either, extreme);
  }
  Node* any = list_length(either) == 1 ? Nth(either, 0) : AsNode(make_orclause(either));
  return IsTrueTest(Conjunction(lappend(list_copy(correlation.outer), any)));
}

Node* Lowering::CorrelatedCount(const Correlation& correlation) {
  EntityAggregate range{};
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
    const EntityAggregate::Bound bound{.value = Nth(test->args, 1),
                                       .is_open = name == "<" || name == ">"};
    if (sets_low) range.low = bound;
    if (sets_high) range.high = bound;
  }
  if (plan_.failed()) return BigintConstant(0);
  range.call = subject != nullptr ? AggregateCall(F_COUNT_ANY, ListOf(subject))
                                  : AggregateCall(F_COUNT_, NIL);
  if (correlation.own.filter != NIL)
    range.call->aggfilter = AsExpr(Conjunction(correlation.own.filter));
  Node* count = Add(range, correlation.own.scan);
  if (correlation.outer == NIL) return count;
  return Choice(Conjunction(correlation.outer), count, BigintConstant(0));
}

Node* Lowering::Membership(const Rows& rows) {
  if (plan_.failed()) return makeBoolConst(false, true);
  if (rows.filter == NIL) return makeBoolConst(true, false);
  if (rows.per_entity) return IsTrueTest(Conjunction(rows.filter));
  const Correlation correlation = Correlate(rows);
  if (Node* test = ExtremeTest(correlation)) return test;
  return Operator(">", CorrelatedCount(correlation), BigintConstant(0));
}

}  // namespace shellcube::postgres::logical
