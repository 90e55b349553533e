#include "postgres/compile/polynomial.h"

#include "postgres/compile/compiler.h"
#include "postgres/compile/long_numeric.h"

namespace shellcube::postgres {
namespace {

using Monomial = Polynomial::Monomial;

// Each is an aggregate. The variance of a difference of two quotients has 21.
constexpr std::size_t kMostMonomials = 64;

template <class T>
Vector<T> Joined(Vector<T> first, const Vector<T>& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

Polynomial SumOf(Terms& terms, const Polynomial& a, const Polynomial& b) {
  return {.monomials = Joined(a.monomials, b.monomials),
          .shown = Joined(a.shown, b.shown),
          .present = terms.Both(a.present, b.present),
          .checks = Joined(a.checks, b.checks)};
}

Polynomial FromLimbs(Terms& terms, const Limbs& limbs) {
  Polynomial sum{.shown = {limbs.shown}, .present = terms.HasValue(limbs.shown)};
  // A long numeric itself fails only where it is present.
  for (const pb::Expr& part : limbs.shown->args()) {
    if (query::CanFail(part)) sum.checks.push_back(&part);
  }
  for (int exponent = -limbs.scale; const Term limb : limbs.terms | std::views::reverse) {
    sum.monomials.push_back({.coefficient = Shifted(NumericOf(1), exponent), .limbs = {limb}});
    exponent += limbs.digits;
  }
  return sum;
}

}  // namespace

std::optional<Polynomial> FromOperand(Terms& terms, const Operand& operand) {
  if (operand.form == Form::kListed && !std::ranges::all_of(operand.listed, IsFinite))
    return std::nullopt;
  if (operand.term->op() == pb::Expr::CONSTANT && operand.shown_scale == nullptr) {
    const Datum value = Decode(operand, operand.term->value());
    return Polynomial{.monomials = {{.coefficient = value}},
                      .shown = {terms.Constant(ScaleOf(value))},
                      .present = terms.Truth(true)};
  }
  if (operand.form == Form::kListed) return FromLimbs(terms, LimbsOf(terms, TabulationOf(operand)));
  if (operand.form != Form::kNumeric) return std::nullopt;
  Polynomial one{
      .monomials = {{.coefficient = NumericOf(1, operand.scale), .numbers = {operand.term}}},
      .shown = {ShownScale(terms, operand)},
      .present = terms.HasValue(operand.term)};
  if (query::CanFail(*operand.term)) one.checks = {operand.term};
  return one;
}

std::optional<Polynomial> ProductOf(Terms& terms, const Polynomial& a, const Polynomial& b,
                                    bool may_overflow) {
  if (a.monomials.size() * b.monomials.size() > kMostMonomials ||
      a.shown.size() * b.shown.size() > kMostMonomials)
    return std::nullopt;
  Polynomial product{.present = terms.Both(a.present, b.present),
                     .checks = Joined(a.checks, b.checks)};
  for (const auto& [x, y] : std::views::cartesian_product(a.shown, b.shown)) {
    const bool are_fixed = x->op() == pb::Expr::CONSTANT && y->op() == pb::Expr::CONSTANT;
    product.shown.push_back(are_fixed ? terms.Constant(x->value() + y->value())
                                      : terms.Apply(pb::Expr::ADD, {x, y}));
  }
  const auto is_same = [](Term x, Term y) { return query::SameExpr(*x, *y); };
  for (const auto& [x, y] : std::views::cartesian_product(a.monomials, b.monomials)) {
    const Monomial both{.coefficient = Product(x.coefficient, y.coefficient),
                        .numbers = Joined(x.numbers, y.numbers),
                        .limbs = Joined(x.limbs, y.limbs)};
    if (both.limbs.size() + std::min<std::size_t>(both.numbers.size(), may_overflow ? 3 : 1) > 2)
      return std::nullopt;
    const auto alike = std::ranges::find_if(product.monomials, [&](const Monomial& known) {
      return std::ranges::is_permutation(known.numbers, both.numbers, is_same) &&
             std::ranges::is_permutation(known.limbs, both.limbs, is_same);
    });
    if (alike == product.monomials.end()) {
      product.monomials.push_back(both);
    } else {
      alike->coefficient = Plus(alike->coefficient, both.coefficient);
    }
  }
  return product;
}

Vector<Term> FactorsOf(Terms& terms, const Monomial& monomial) {
  Vector<Term> factors;
  const std::size_t room = 2 - monomial.limbs.size();
  for (std::size_t i = 0; i < monomial.numbers.size(); ++i) {
    const Term number = monomial.numbers[i];
    if (i < room) {
      factors.push_back(number);
    } else {
      factors[i % room] = terms.Apply(pb::Expr::MULTIPLY, {factors[i % room], number});
    }
  }
  return Joined(factors, monomial.limbs);
}

std::optional<Polynomial> Compiler::PolynomialOf(Node* node) {
  if (const auto number = LongNumeric::IfQuick(*this, node)) {
    const Limbs limbs = number->AsLimbs();
    return limbs.special == nullptr ? std::optional(FromLimbs(terms_, limbs)) : std::nullopt;
  }
  const OpExpr* operation = BinaryOperation(node);
  const Oid function = operation != nullptr ? operation->opfuncid : InvalidOid;
  if (function != F_NUMERIC_ADD && function != F_NUMERIC_SUB && function != F_NUMERIC_MUL)
    return std::nullopt;
  if (options_.cautious || std::cmp_greater(CountNodes(node), 8 * kMostMonomials) ||
      WithoutProbes([&] { return ValueOf(node); }))
    return std::nullopt;
  const auto side = [&](int number) {
    Node* part = Nth(operation->args, number);
    return PolynomialOf(part).or_else([&] { return FromOperand(terms_, ValueOf(part)); });
  };
  const std::optional<Polynomial> left = side(0);
  std::optional<Polynomial> right = left ? side(1) : std::nullopt;
  if (!left || !right) return std::nullopt;
  if (function == F_NUMERIC_MUL) return ProductOf(terms_, *left, *right, has_overflowed());
  for (Monomial& monomial : right->monomials) {
    if (function == F_NUMERIC_SUB) monomial.coefficient = Minus(NumericOf(0), monomial.coefficient);
  }
  return SumOf(terms_, *left, *right);
}

}  // namespace shellcube::postgres
