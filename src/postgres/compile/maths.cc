#include "postgres/compile/maths.h"

#include <numbers>

namespace shellcube::postgres {
namespace {

using Op = pb::Expr;

constexpr auto kOperators = std::to_array<std::pair<Oid, Op::Op>>({
    {F_LN_FLOAT8, Op::LN},
    {F_DLOG1, Op::LN},
    {F_LOG_FLOAT8, Op::LOG10},
    {F_LOG10_FLOAT8, Op::LOG10},
    {F_DLOG10, Op::LOG10},
    {F_SQRT_FLOAT8, Op::SQRT},
    {F_DSQRT, Op::SQRT},
    {F_EXP_FLOAT8, Op::EXP},
    {F_DEXP, Op::EXP},
    {F_POWER_FLOAT8_FLOAT8, Op::POWER},
    {F_POW_FLOAT8_FLOAT8, Op::POWER},
    {F_DPOW, Op::POWER},
    {F_INT2AND, Op::BIT_AND},
    {F_INT4AND, Op::BIT_AND},
    {F_INT8AND, Op::BIT_AND},
    {F_INT2OR, Op::BIT_OR},
    {F_INT4OR, Op::BIT_OR},
    {F_INT8OR, Op::BIT_OR},
    {F_INT2XOR, Op::BIT_XOR},
    {F_INT4XOR, Op::BIT_XOR},
    {F_INT8XOR, Op::BIT_XOR},
    {F_INT2SHL, Op::SHIFT_LEFT},
    {F_INT4SHL, Op::SHIFT_LEFT},
    {F_INT8SHL, Op::SHIFT_LEFT},
    {F_INT2SHR, Op::SHIFT_RIGHT},
    {F_INT4SHR, Op::SHIFT_RIGHT},
    {F_INT8SHR, Op::SHIFT_RIGHT},
});

constexpr auto kFunctions = std::to_array<std::pair<Oid, Op::Math>>({
    {F_SIGN_FLOAT8, Op::SIGN}, {F_CBRT, Op::CBRT},   {F_DCBRT, Op::CBRT},  {F_SIN, Op::SIN},
    {F_COS, Op::COS},          {F_TAN, Op::TAN},     {F_COT, Op::COT},     {F_ASIN, Op::ASIN},
    {F_ACOS, Op::ACOS},        {F_ATAN, Op::ATAN},   {F_SINH, Op::SINH},   {F_COSH, Op::COSH},
    {F_TANH, Op::TANH},        {F_ASINH, Op::ASINH}, {F_ACOSH, Op::ACOSH}, {F_ATANH, Op::ATANH},
    {F_ERF, Op::ERF},          {F_ERFC, Op::ERFC},   {F_GAMMA, Op::GAMMA}, {F_LGAMMA, Op::LGAMMA},
    {F_ATAN2, Op::ATAN2},
});

// A double has over twice the digits, so rounding its result gives a real's.
constexpr auto kOfReals = std::to_array<std::pair<Oid, Op::Op>>({
    {F_FLOAT4PL, Op::ADD},
    {F_FLOAT4MI, Op::SUBTRACT},
    {F_FLOAT4MUL, Op::MULTIPLY},
    {F_FLOAT4DIV, Op::DIVIDE},
});

// The real as a double. Null unless it is made of constants and casts.
Term RealValue(Compiler& compiler, Node* real) {
  Terms& terms = compiler.terms();
  if (!DependsOnFacts(real)) return compiler.ValueOf(CastTo(FLOAT8OID, real)).term;
  if (const List* args = ArgumentsOf(real, {F_FLOAT4_FLOAT8}))
    return terms.Math(Op::TO_REAL, {compiler.ValueOf(Nth(args, 0)).term});
  if (const List* args =
          ArgumentsOf(real, {F_FLOAT4_INT2, F_FLOAT4_INT4, F_FLOAT4_INT8, F_FLOAT4_NUMERIC})) {
    // Within these, no number's double lies half-way between two reals unless the number does.
    constexpr int kMostScale = 12;
    constexpr std::int64_t kMostDigits = std::int64_t{1} << 52;
    const auto exact = compiler.WithoutProbes([&] { return compiler.ValueOf(Nth(args, 0)); });
    if (!exact || exact->form == Form::kListed || exact->scale > kMostScale) return nullptr;
    const Term digits = terms.CheckRange(exact->term, -kMostDigits, kMostDigits);
    return terms.Math(Op::TO_REAL, {terms.ToDouble(digits, exact->scale)});
  }
  for (const auto& [function, op] : kOfReals) {
    const List* args = ArgumentsOf(real, {function});
    if (args == NIL) continue;
    const auto side = [&](int position) {
      return compiler.ValueOf(CastTo(FLOAT8OID, Nth(args, position))).term;
    };
    return terms.Math(Op::TO_REAL, {terms.Apply(op, {side(0), side(1)})});
  }
  return nullptr;
}

Term MathTerm(Compiler& compiler, Node* node) {
  Terms& terms = compiler.terms();
  const auto term_of = [&](const List* args, int position) {
    return compiler.ValueOf(Nth(args, position)).term;
  };
  for (const auto& [function, op] : kOperators) {
    const List* args = ArgumentsOf(node, {function});
    if (args == NIL) continue;
    if (list_length(args) == 1) return terms.Apply(op, {term_of(args, 0)});
    if (op == Op::SHIFT_LEFT || op == Op::SHIFT_RIGHT)
      return terms.Shifted(op, term_of(args, 0), term_of(args, 1), 8 * get_typlen(exprType(node)));
    return terms.Apply(op, {term_of(args, 0), term_of(args, 1)});
  }
  for (const auto& [function, math] : kFunctions) {
    const List* args = ArgumentsOf(node, {function});
    if (args == NIL) continue;
    return math == Op::ATAN2 ? terms.Math(math, {term_of(args, 0), term_of(args, 1)})
                             : terms.Math(math, {term_of(args, 0)});
  }
  const Term degree = terms.Double(std::numbers::pi / 180);
  if (const List* args = ArgumentsOf(node, {F_RADIANS}))
    return terms.Apply(Op::MULTIPLY, {term_of(args, 0), degree});
  if (const List* args = ArgumentsOf(node, {F_DEGREES}))
    return terms.Apply(Op::DIVIDE, {term_of(args, 0), degree});
  if (const List* args = ArgumentsOf(node, {F_INT2NOT, F_INT4NOT, F_INT8NOT}))
    return terms.Apply(Op::BIT_XOR, {term_of(args, 0), terms.Constant(-1)});
  const List* real = ArgumentsOf(node, {F_FLOAT8_FLOAT4});
  return real != NIL ? RealValue(compiler, Nth(real, 0)) : nullptr;
}

}  // namespace

std::optional<Operand> MathValue(Compiler& compiler, Node* node) {
  const Term term = MathTerm(compiler, node);
  if (term == nullptr) return std::nullopt;
  return term->is_double() ? DoubleOperand(term) : Operand{.term = term, .type = exprType(node)};
}

}  // namespace shellcube::postgres
