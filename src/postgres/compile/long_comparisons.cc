// Comparisons of numerics that are too long for one term, such as two averages or a z-score.
#include "postgres/compile/compiler.h"
#include "postgres/compile/long_numeric.h"
#include "postgres/compile/spread.h"

namespace shellcube::postgres {
namespace {

constexpr std::array kNames{"<", "<=", "=", ">=", ">"};  // By Comparison.

bool HasLongNumeric(const pb::Expr& term) {
  return term.op() == pb::Expr::DECIMAL || std::ranges::any_of(term.args(), HasLongNumeric);
}

bool HasAbsolute(Node* value) {
  const auto* call = As<FuncExpr>(value);
  return (call != nullptr && call->funcid == F_ABS_NUMERIC) || AnyChild(value, HasAbsolute);
}

// The argument of abs(), or else null. It will be tested twice, so it mustn't have another.
Node* UnderAbsolute(Node* value) {
  const auto* call = As<FuncExpr>(value);
  const bool is_one =
      call != nullptr && call->funcid == F_ABS_NUMERIC && !HasAbsolute(AsNode(call->args));
  return is_one ? Nth(call->args, 0) : nullptr;
}

// The same test with less on its left: abs(x - mean) > 2 * sd becomes two tests of x alone, against
// values of the joined row. Null if there is none. Requires: all but the argument of abs() are
// finite.
Node* Rearranged(Comparison comparison, Node* left, Node* right) {
  if (comparison == Comparison::kEqual || comparison == Comparison::kUnequal) return nullptr;
  const char* name = kNames[std::to_underlying(comparison)];
  if (Node* inner = UnderAbsolute(left)) {
    List* both = ListOf(Operator(name, inner, right),
                        Operator(kNames.rbegin()[std::to_underlying(comparison)], inner,
                                 Operator("-", ConstantLike(left, NumericOf(0)), right)));
    return comparison < Comparison::kEqual ? Conjunction(both) : AsNode(make_orclause(both));
  }
  const OpExpr* difference = BinaryOperation(left);
  if (difference == nullptr || difference->opfuncid != F_NUMERIC_SUB) return nullptr;
  return Operator(name, Nth(difference->args, 0), Operator("+", right, Nth(difference->args, 1)));
}

}  // namespace

// PostgreSQL rounds a quotient by less than a part in 10^15. So if exact tests against a bound just
// above and just below choose the same rows, those are the answer. Requires: `bound` is a constant.
Term Compiler::CompareRatio(Comparison comparison, Node* quotient, Node* bound) {
  const OpExpr* division = BinaryOperation(quotient);
  const SqlValue value = ConstantValue(bound);
  if (division == nullptr || division->opfuncid != F_NUMERIC_DIV || !value || !IsFinite(*value) ||
      comparison == Comparison::kEqual || comparison == Comparison::kUnequal)
    return nullptr;
  Node* dividend = Nth(division->args, 0);
  Node* divisor = Nth(division->args, 1);
  const JoinPass* table = OnlyTable(divisor);
  if (table == nullptr ? DependsOnFacts(divisor) || WithoutProbes([&] { return ValueOf(dividend); })
                       : OnlyTable(quotient) != nullptr)
    return nullptr;
  const Vector<SqlValue>* divisors =
      table != nullptr ? TryEvaluateRows(divisor, table->fields, table->codes.size())
                       : TryEvaluateRows(divisor, {}, 1);
  const auto suits = [](SqlValue each) {
    return !each || (IsFinite(*each) && postgres::Compare(*each, NumericOf(0)) > 0);
  };
  if (divisors == nullptr || !std::ranges::all_of(*divisors, suits)) return nullptr;
  const auto test = [&](int step) {
    constexpr int kDigits = 15;
    Node* near =
        ConstantLike(bound, Product(*value, NumericOf(PowerOfTen(kDigits) + step, kDigits)));
    Node* exact =
        Operator(kNames[std::to_underlying(comparison)], dividend, Operator("*", near, divisor));
    return WithoutProbes([&] { return Condition(exact); }).value_or(nullptr);
  };
  const Term above = test(1);
  const Term below = above != nullptr ? test(-1) : nullptr;
  return below != nullptr && query::SameExpr(*above, *below) ? above : nullptr;
}

Term Compiler::CompareLong(Comparison comparison, Node* left, Node* right) {
  using enum Comparison;
  const auto needs_probe = [&](Node* side) {
    return !WithoutProbes([&] { return ValueOf(side); });
  };
  // Each part is compiled several times over, and so are its own parts.
  constexpr std::int64_t kMostNodes = 100;
  if (exprType(left) != NUMERICOID || CountNodes(AsNode(ListOf(left, right))) > kMostNodes ||
      !(needs_probe(left) || needs_probe(right)))
    return nullptr;
  const auto is_finite = [&](Node* side) {
    return WithoutProbes([&] { return PolynomialOf(side) || FromOperand(terms_, ValueOf(side)); })
        .value_or(false);
  };
  if (Node* simpler = Rearranged(comparison, left, right);
      simpler != nullptr && !has_overflowed() &&
      (UnderAbsolute(left) != nullptr || is_finite(left)) && is_finite(right)) {
    const Term quick = WithoutProbes([&] { return Condition(simpler); }).value_or(nullptr);
    if (quick != nullptr && !HasLongNumeric(*quick)) return quick;
  }
  const Term sign = LongNumeric::Order(*this, left, right);
  if (sign == nullptr) return nullptr;
  if (comparison == kUnequal) return terms_.InSet(sign, Union(RangeSet(-1, -1), RangeSet(1, 1)));
  return terms_.InSet(sign, RangeSet(comparison < kEqual ? -1 : int{comparison == kGreater},
                                     comparison > kEqual ? 1 : -int{comparison == kLess}));
}

}  // namespace shellcube::postgres
