// Comparisons of numerics that are too long for one term, such as two averages or a z-score.
#include "postgres/compile/compiler.h"
#include "postgres/compile/spread.h"

namespace shellcube::postgres {
namespace {

constexpr std::array kNames{"<", "<=", "=", ">=", ">"};  // By Comparison.

bool MayBeLong(Node* value) {
  return BinaryOperation(value) != nullptr || IsQuotient(value) || UnderAbsolute(value) != nullptr;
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

// By the sign of their difference.
Term Compiler::CompareLong(Comparison comparison, Node* left, Node* right) {
  using enum Comparison;
  const auto needs_probe = [&](Node* side) {
    return !WithoutProbes([&] { return ValueOf(side); });
  };
  // Each part is compiled several times over, and so are its own parts.
  constexpr std::int64_t kMostNodes = 100;
  if (exprType(left) != NUMERICOID || options_.wide >= Wide::kProducts ||
      CountNodes(AsNode(ListOf(left, right))) > kMostNodes ||
      !(MayBeLong(left) || MayBeLong(right)) || !(needs_probe(left) || needs_probe(right)))
    return nullptr;
  const auto is_finite = [&](Node* side) {
    return WithoutProbes([&] { return PolynomialOf(side) || FromOperand(terms_, ValueOf(side)); })
        .value_or(false);
  };
  if (Node* simpler = Rearranged(comparison, left, right);
      simpler != nullptr && (UnderAbsolute(left) != nullptr || is_finite(left)) &&
      is_finite(right)) {
    if (const auto quick = WithoutProbes([&] { return Condition(simpler); })) return *quick;
  }
  const auto test = [&](Node* a, Node* b, bool is_less) -> Term {
    const auto difference =
        WithoutProbes([&] { return PolynomialOf(Operator("-", a, b)); }).value_or(std::nullopt);
    const Term floor = difference ? FloorOf(terms_, *difference) : nullptr;
    if (!difference || floor == nullptr) return nullptr;
    return terms_.Both(terms_.InSet(floor, is_less ? RangeSet(kLowest, -1) : RangeSet(0, kHighest)),
                       difference->present);
  };
  if (comparison == kLess || comparison == kGreaterOrEqual)
    return test(left, right, comparison == kLess);
  if (comparison == kGreater || comparison == kLessOrEqual)
    return test(right, left, comparison == kGreater);
  const std::array both{test(left, right, comparison == kUnequal),
                        test(right, left, comparison == kUnequal)};
  if (std::ranges::contains(both, nullptr)) return nullptr;
  return comparison == kEqual ? terms_.All(both) : terms_.Any(both);
}

}  // namespace shellcube::postgres
