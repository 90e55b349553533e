#include "postgres/compile/spread.h"

#include "postgres/numerics.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

Node* Function(Oid function, List* arguments) {
  return AsNode(makeFuncExpr(function, get_func_rettype(function), arguments, InvalidOid,
                             InvalidOid, COERCE_EXPLICIT_CALL));
}

Node* NumericConstant(int value) {
  return ConstantLike(AsNode(makeNullConst(NUMERICOID, -1, InvalidOid)), NumericOf(value));
}

// PostgreSQL's deviation has the scale of its variance. The extra digits rule out double rounding.
Node* SpreadOf(const Division& division) {
  constexpr int kExtraDigits = 100;
  Node* value = Operator("/", division.dividend, division.divisor);
  if (division.is_root) {
    Node* digits =
        ConstantLike(AsNode(makeNullConst(INT4OID, -1, InvalidOid)), Int32GetDatum(kExtraDigits));
    Node* one = ConstantLike(value, Rounded(NumericOf(1), kExtraDigits));
    Node* root = Function(F_SQRT_NUMERIC, ListOf(Operator("*", value, one)));
    CoalesceExpr* scale = makeNode(CoalesceExpr);  // NaN has none.
    scale->coalescetype = INT4OID;
    scale->args = ListOf(Function(F_SCALE, ListOf(value)), digits);
    value = Function(F_ROUND_NUMERIC_INT4, ListOf(root, AsNode(scale)));
  }
  Node* zero = NumericConstant(0);
  return Choice(Conjunction(ListOf(Operator("=", division.dividend, zero),
                                   Operator("<>", division.divisor, zero))),
                zero, value);
}

}  // namespace

Node* SpreadFrom(const Aggref& call, absl::FunctionRef<Node*(Aggref*)> value_of) {
  const auto of = [&](Oid function, Node* argument) {
    Aggref* other = AggregateCall(function, ListOf(argument));
    other->aggfilter = call.aggfilter;
    return value_of(other);
  };
  const std::optional<Statistic> statistic = StatisticOf(call);
  const int lost = statistic == Statistic::kVariance || statistic == Statistic::kDeviation ? 1 : 0;
  Node* x = CastTo(NUMERICOID, ArgumentOf(call));
  Node* count = of(F_COUNT_ANY, x);
  Node* n = CastTo(NUMERICOID, count);
  Node* sum = of(F_SUM_NUMERIC, x);
  Node* spread =
      SpreadOf({.dividend = Operator("-", Operator("*", n, of(F_SUM_NUMERIC, Operator("*", x, x))),
                                     Operator("*", sum, sum)),
                .divisor = Operator("*", n, Operator("-", n, NumericConstant(lost))),
                .is_root = statistic >= Statistic::kDeviation});
  return Choice(Operator(">", count, BigintConstant(lost)), spread, NullLike(spread));
}

std::optional<Division> AsDivision(Node* node) {
  const auto* choice = As<CaseExpr>(node);
  Node* value = choice != nullptr ? AsNode(choice->defresult) : node;
  const auto* rounded = choice != nullptr ? As<FuncExpr>(value) : nullptr;
  if (rounded != nullptr && rounded->funcid == F_ROUND_NUMERIC_INT4) {
    const auto* digits = As<CoalesceExpr>(Nth(rounded->args, 1));
    const auto* scale = digits != nullptr ? As<FuncExpr>(Nth(digits->args, 0)) : nullptr;
    if (scale != nullptr && scale->funcid == F_SCALE) value = Nth(scale->args, 0);
  }
  const OpExpr* quotient = BinaryOperation(value);
  if (quotient == nullptr || quotient->opfuncid != F_NUMERIC_DIV) return std::nullopt;
  const Division division{.dividend = Nth(quotient->args, 0),
                          .divisor = Nth(quotient->args, 1),
                          .is_spread = choice != nullptr,
                          .is_root = rounded != nullptr};
  return choice == nullptr || equal(node, SpreadOf(division)) ? std::optional(division)
                                                              : std::nullopt;
}

bool IsQuotient(Node* node) {
  const std::optional<Filtered> guarded = AsFiltered(node);
  return guarded && guarded->zero == nullptr ? IsQuotient(guarded->value)
                                             : AsDivision(node).has_value();
}

}  // namespace shellcube::postgres
