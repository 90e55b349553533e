#include "postgres/compile/polynomial.h"

#include "postgres/compile/compiler.h"
#include "postgres/compile/powers.h"
#include "postgres/compile/spread.h"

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
  if (query::CanFail(*limbs.shown)) sum.checks = sum.shown;
  for (int exponent = -limbs.scale; const Term limb : limbs.terms | std::views::reverse) {
    sum.monomials.push_back({.coefficient = Shifted(NumericOf(1), exponent), .limbs = {limb}});
    exponent += limbs.digits;
  }
  return sum;
}

// A sum in three places: the whole, the first 18 decimals and the next 18. Carries are made last.
class Places {
 public:
  static constexpr std::size_t kMostAddends = 9;  // Each adds less than 10^18 to a place.

  explicit Places(Terms& terms) : terms_(terms) {}

  bool Add(const Monomial& monomial) {
    const Vector<Term> factors = Joined(monomial.numbers, monomial.limbs);
    const int scale = ScaleOf(monomial.coefficient);
    if (factors.size() > 1 || scale > 2 * kDigits) return false;
    if (factors.empty()) return AddConstant(monomial.coefficient);
    const std::int64_t sign = ScaledInteger(monomial.coefficient, scale).value_or(0);
    if (sign != 1 && sign != -1) return false;
    const Term term = terms_.Times(factors.front(), sign);
    if (scale % kDigits == 0) {
      AddAt(scale / kDigits, term);
      return true;
    }
    const Term unit = terms_.Constant(PowerOfTen(scale % kDigits));
    AddAt(scale / kDigits, terms_.Apply(pb::Expr::DIVIDE, {term, unit}));
    AddAt((scale / kDigits) + 1, terms_.Times(terms_.Apply(pb::Expr::MODULO, {term, unit}),
                                              PowerOfTen(kDigits - (scale % kDigits))));
    return true;
  }

  Term Floor() {
    const Term unit = terms_.Constant(PowerOfTen(kDigits));
    for (const int place : {2, 1}) {
      if (const Term sum = sums_[static_cast<std::size_t>(place)])
        AddAt(place - 1, terms_.Apply(pb::Expr::FLOOR_DIVIDE, {sum, unit}));
    }
    return sums_.front();
  }

 private:
  static constexpr int kDigits = kMaxArithmeticScale;

  void AddAt(int place, Term term) {
    Term& sum = sums_[static_cast<std::size_t>(place)];
    sum = sum == nullptr ? term : terms_.Apply(pb::Expr::ADD, {sum, term});
  }

  bool AddConstant(Datum rest) {
    for (const int place : {0, 1, 2}) {
      const Value digits = ScaledInteger(rest, 0);
      if (!digits) return false;
      AddAt(place, terms_.Constant(digits));
      rest = Shifted(Minus(rest, NumericOf(*digits)), kDigits);
    }
    return true;
  }

  Terms& terms_;
  std::array<Term, 3> sums_{};
};

// Each repeats its argument several times, so one inside another would multiply the work.
bool HasAbsolute(Node* value) {
  const auto* call = As<FuncExpr>(value);
  return (call != nullptr && call->funcid == F_ABS_NUMERIC) || AnyChild(value, HasAbsolute);
}

Polynomial Absolute(Terms& terms, Polynomial value, Term is_negative) {
  const Term sign = terms.If(is_negative, terms.Constant(-1), terms.Constant(1));
  for (Monomial& monomial : value.monomials) {
    Vector<Term>& own = monomial.limbs.empty() ? monomial.numbers : monomial.limbs;
    own = {own.empty() ? sign : terms.Apply(pb::Expr::MULTIPLY, {own.front(), sign})};
  }
  return value;
}

}  // namespace

Node* UnderAbsolute(Node* value) {
  const auto* call = As<FuncExpr>(value);
  const bool is_one =
      call != nullptr && call->funcid == F_ABS_NUMERIC && !HasAbsolute(AsNode(call->args));
  return is_one ? Nth(call->args, 0) : nullptr;
}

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

Term FloorOf(Terms& terms, const Polynomial& polynomial) {
  Places places(terms);
  const bool fits = polynomial.monomials.size() <= Places::kMostAddends &&
                    std::ranges::all_of(polynomial.monomials,
                                        [&](const Monomial& each) { return places.Add(each); });
  return fits ? places.Floor() : nullptr;
}

std::optional<Polynomial> Compiler::PolynomialOf(Node* node) {
  if (Node* inner = UnderAbsolute(node)) {
    const std::optional<Polynomial> value = PolynomialOf(inner);
    const auto is_negative = value ? WithoutProbes([&] {
      return Condition(Operator("<", inner, ConstantLike(inner, NumericOf(0))));
    })
                                   : std::nullopt;
    if (!value || !is_negative) return std::nullopt;
    return Absolute(terms_, *value, *is_negative);
  }
  if (const List* args = PowerArguments(node)) {
    if (options_.cautious || has_overflowed() || OnlyLevel(node) != nullptr) return std::nullopt;
    const std::optional<Operand> base = WithoutProbes([&] { return ValueOf(Nth(args, 0)); });
    return base ? PowerOf(terms_, *base, Nth(args, 1)) : std::nullopt;
  }
  const OpExpr* operation = BinaryOperation(node);
  const Oid function = operation != nullptr ? operation->opfuncid : InvalidOid;
  if (function != F_NUMERIC_ADD && function != F_NUMERIC_SUB && function != F_NUMERIC_MUL) {
    if (const std::optional<Limbs> limbs = QuotientOf(node)) return FromLimbs(terms_, *limbs);
    const std::optional<Filtered> guarded = IsQuotient(node) ? AsFiltered(node) : std::nullopt;
    if (!guarded || guarded->zero != nullptr) return std::nullopt;
    const Term when = Condition(guarded->condition);
    std::optional<Polynomial> value = Assuming(when, [&] { return PolynomialOf(guarded->value); });
    if (!value) return std::nullopt;
    value->present = terms_.Both(when, value->present);
    const auto guard = [&](Term& term) {
      term = terms_.If(when, term, terms_.Constant(std::nullopt));
    };
    std::ranges::for_each(value->checks, guard);
    for (Monomial& monomial : value->monomials) std::ranges::for_each(monomial.limbs, guard);
    return value;
  }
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
