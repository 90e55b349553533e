#include "postgres/compile/powers.h"

#include <cmath>

#include "postgres/compile/compiler.h"
#include "postgres/numerics.h"

namespace shellcube::postgres {
namespace {

using Op = pb::Expr;

constexpr int kMostFactors = 4;

// From `least` on, in magnitude, a base's power shows that many decimals.
struct Step {
  std::int64_t least;
  int decimals;
};

// Ascending. PostgreSQL is asked for each, and only the lowest, of 0, breaks their descent.
Vector<Step> StepsOf(int scale, Datum exponent, int factors) {
  const auto decimals = [&](std::int64_t base) {
    return ScaleOf(DirectFunctionCall2(numeric_power, NumericOf(base, scale), exponent));
  };
  const auto overflowing = static_cast<std::int64_t>(std::exp2(63.0 / factors)) + 2;
  Vector<Step> steps{{.least = 0, .decimals = decimals(0)}};
  for (std::int64_t least = 1; least < overflowing;) {
    const Step step = steps.emplace_back(least, decimals(least));
    const auto rest = std::views::iota(least, overflowing);
    least += std::ranges::partition_point(
                 rest, [&](std::int64_t base) { return decimals(base) == step.decimals; }) -
             rest.begin();
  }
  return steps;
}

// To a multiple of `unit`, which is even. Halves go away from zero.
Term RoundedTo(Terms& terms, Term term, std::int64_t unit) {
  const Term halves = terms.Apply(Op::DIVIDE, {term, terms.Constant(unit / 2)});
  const Term odd = terms.Apply(Op::MODULO, {halves, terms.Constant(2)});
  return terms.Times(terms.Apply(Op::ADD, {halves, odd}), unit / 2);
}

}  // namespace

const List* PowerArguments(Node* node) {
  if (const auto* operation = As<OpExpr>(node))
    return operation->opfuncid == F_NUMERIC_POWER ? operation->args : nullptr;
  const auto* call = As<FuncExpr>(node);
  const bool is_one = call != nullptr && (call->funcid == F_POWER_NUMERIC_NUMERIC ||
                                          call->funcid == F_POW_NUMERIC_NUMERIC);
  return is_one ? call->args : nullptr;
}

std::optional<Polynomial> PowerOf(Terms& terms, const Operand& base, Node* exponent) {
  const auto* constant = As<Const>(exponent);
  if (constant == nullptr || constant->constisnull || base.form != Form::kNumeric ||
      base.shown_scale != nullptr)
    return std::nullopt;
  int factors = 2;
  while (factors <= kMostFactors && Compare(constant->constvalue, NumericOf(factors)) != 0)
    ++factors;
  const int scale = factors * base.scale;
  if (factors > kMostFactors || scale > kMaxArithmeticScale) return std::nullopt;

  Term exact = base.term;
  for (int i = 1; i < factors; ++i) exact = terms.Apply(Op::MULTIPLY, {exact, base.term});
  const Term magnitude = terms.Apply(Op::ABS, {base.term});
  const Vector<Step> steps = StepsOf(base.scale, constant->constvalue, factors);
  Vector<Branch> shown;
  Vector<Branch> rounded;
  for (const Step& step : steps | std::views::drop(1) | std::views::reverse) {
    const Term reaches = terms.InSet(magnitude, RangeSet(step.least, kHighest));
    shown.emplace_back(reaches, terms.Constant(step.decimals));
    if (step.decimals < scale)
      rounded.emplace_back(reaches, RoundedTo(terms, exact, PowerOfTen(scale - step.decimals)));
  }
  return Polynomial{
      .monomials = {{.coefficient = NumericOf(1, scale), .limbs = {terms.Case(rounded, exact)}}},
      .shown = {terms.Case(shown, terms.Constant(steps.front().decimals))},
      .present = terms.HasValue(base.term),
      .checks = query::CanFail(*base.term) ? Vector<Term>{base.term} : Vector<Term>()};
}

}  // namespace shellcube::postgres
