#include "postgres/compile/long_numeric.h"

#include "postgres/compile/choices.h"
#include "postgres/compile/compiler.h"
#include "postgres/compile/spread.h"
#include "postgres/numerics.h"

#undef LOG  // PostgreSQL's level of a message.

namespace shellcube::postgres {
namespace {

using Step = pb::DecimalStep;

constexpr std::int64_t kMostNodes = 1000;

struct Operation {
  Step::Op op;
  List* operands;
  int value = 0;
  std::optional<std::pair<Step::Op, int>> then;  // A further step, of one number.
};

// A constant integer from 0 to `most`.
std::optional<int> SmallConstant(Node* node, int most) {
  const auto* constant = As<Const>(node);
  if (constant == nullptr || constant->constisnull) return std::nullopt;
  const Datum number = constant->consttype == INT4OID
                           ? NumericOf(DatumGetInt32(constant->constvalue))
                           : constant->constvalue;
  const std::int64_t whole = ScaledInteger(number, 0).value_or(-1);
  if (whole < 0 || whole > most || Compare(number, NumericOf(whole)) != 0) return std::nullopt;
  return static_cast<int>(whole);
}

// A cast to numeric(p, s).
std::optional<Operation> WithModifier(List* args) {
  using query::decimal::kLimbsScale;
  const std::optional<NumericType> type = NumericTypeOf(Nth(args, 1));
  if (!type || type->scale < 0 || type->scale > std::min(type->precision, kLimbsScale))
    return std::nullopt;
  return Operation{Step::ROUND, list_copy_head(args, 1), type->scale,
                   std::pair(Step::FIT, std::min(type->precision - type->scale, kLimbsScale))};
}

std::optional<Operation> AsOperation(Node* node) {
  constexpr int kMostFactors = 8;  // Multiplying more takes longer than a logarithm.
  if (const std::optional<Division> division = AsDivision(node)) {
    return Operation{
        .op = division->is_spread ? Step::VARIANCE : Step::DIVIDE,
        .operands = ListOf(division->dividend, division->divisor),
        .then = division->is_root ? std::optional(std::pair(Step::DEVIATION, 0)) : std::nullopt};
  }
  const auto* call = As<FuncExpr>(node);
  const auto* infix = As<OpExpr>(node);
  if (call == nullptr && infix == nullptr) return std::nullopt;
  List* args = call != nullptr ? call->args : infix->args;
  const auto to_scale = [&](Step::Op op) -> std::optional<Operation> {
    const auto* places = As<Const>(Nth(args, 1));
    if (const int zeros =
            places != nullptr && !places->constisnull ? -DatumGetInt32(places->constvalue) : 0;
        zeros > 0 && zeros <= kMaxArithmeticScale) {
      FuncExpr* whole = Shallow(call);
      whole->args = ListOf(Operator("*", Nth(args, 0), ConstantLike(node, NumericOf(1, zeros))),
                           ConstantLike(Nth(args, 1), Int32GetDatum(0)));
      return Operation{Step::MULTIPLY,
                       ListOf(AsNode(whole), ConstantLike(node, NumericOf(PowerOfTen(zeros))))};
    }
    return SmallConstant(Nth(args, 1), query::decimal::kLimbsScale).transform([&](int scale) {
      return Operation{op, list_copy_head(args, 1), scale};
    });
  };
  switch (call != nullptr ? call->funcid : infix->opfuncid) {
    case F_NUMERIC_ADD:
      return Operation{Step::ADD, args};
    case F_NUMERIC_SUB:
      return Operation{Step::SUBTRACT, args};
    case F_NUMERIC_UMINUS:
      return Operation{Step::SUBTRACT, ListOf(ConstantLike(node, NumericOf(0)), Nth(args, 0))};
    case F_NUMERIC_MUL:
      return Operation{Step::MULTIPLY, args};
    case F_LOG_NUMERIC_NUMERIC:
      return Operation{Step::LOG, args};
    case F_NUMERIC_POWER:
    case F_POWER_NUMERIC_NUMERIC:
    case F_POW_NUMERIC_NUMERIC:
      return Operation{Step::POWER, args, SmallConstant(Nth(args, 1), kMostFactors).value_or(0)};
    case F_NUMERIC_ABS:
    case F_ABS_NUMERIC:
      return Operation{Step::ABS, args};
    case F_SQRT_NUMERIC:
      return Operation{Step::SQRT, args};
    case F_LN_NUMERIC:
      return Operation{Step::LN, args};
    case F_EXP_NUMERIC:
      return Operation{Step::EXP, args};
    case F_FLOOR_NUMERIC:
      return Operation{Step::FLOOR, args};
    case F_CEIL_NUMERIC:
    case F_CEILING_NUMERIC:
      return Operation{Step::CEILING, args};
    case F_ROUND_NUMERIC_INT4:
      return to_scale(Step::ROUND);
    case F_TRUNC_NUMERIC_INT4:
      return to_scale(Step::TRUNCATE);
    case F_NUMERIC_NUMERIC_INT4:
      return WithModifier(args);
    case F_SIGN_NUMERIC:
      return Operation{Step::SIGN, args};
    case F_DIV:
      return Operation{Step::WHOLE_QUOTIENT, args};
    case F_NUMERIC_MOD:
    case F_MOD_NUMERIC_NUMERIC:
      return Operation{Step::MODULO, args};
    case F_NUMERIC_FLOAT8:
      return Operation{Step::DOUBLE, args};
    default:
      return std::nullopt;
  }
}

// Whether its result is about as long as its operands are.
bool IsExact(Step::Op op) { return op <= Step::MULTIPLY || op == Step::ABS || op == Step::MODULO; }

Node* WithoutIdleCasts(Node* numeric) {
  Node* inner = WithoutRelabel(numeric);
  return exprType(inner) == NUMERICOID ? inner : numeric;
}

}  // namespace

std::optional<LongNumeric> LongNumeric::Of(Compiler& compiler, Node* node) {
  return Of(compiler, node, true);
}

std::optional<LongNumeric> LongNumeric::IfQuick(Compiler& compiler, Node* node) {
  return Of(compiler, node, false);
}

std::optional<LongNumeric> LongNumeric::Of(Compiler& compiler, Node* node, bool may_be_slow) {
  LongNumeric number(compiler);
  if (exprType(node) != NUMERICOID || compiler.is_cautious()) return std::nullopt;
  node = WithoutIdleCasts(node);
  if (!number.HasSteps(node) || CountNodes(node) > kMostNodes || number.AsOperand(node) ||
      !number.Suits(number.AddOperation(node), may_be_slow))
    return std::nullopt;
  return number;
}

std::optional<LongNumeric> LongNumeric::OfOperation(Compiler& compiler, Node* node) {
  LongNumeric number(compiler);
  if (compiler.is_cautious() || !AsOperation(node) || CountNodes(node) > kMostNodes ||
      !number.Suits(number.AddOperation(node), true))
    return std::nullopt;
  return number;
}

Term LongNumeric::Order(Compiler& compiler, Node* left, Node* right) {
  LongNumeric order(compiler);
  Node* both = AsNode(ListOf(left, right));
  if (compiler.is_cautious() || compiler.IsLookedUp(both)) return nullptr;
  const Length first = order.Add(left);
  const Length length = std::max(first, order.Add(right));
  order.steps_.emplace_back(Step::COMPARE, 0);
  return order.Suits(length, true) ? order.Part(query::decimal::kDigits) : nullptr;
}

// Past 30 digits, each row takes as long as PostgreSQL does for each different one. Facts may have
// few different ones, but what is computed for each entity has many.
bool LongNumeric::Suits(Length length, bool may_be_slow) const {
  if (length == Length::kImpossible || !query::decimal::IsValid(*Part(0))) return false;
  if (length != Length::kVeryLong) return compiler_->TakesLongNumeric();
  if (!may_be_slow) return false;
  return compiler_->has_entity_values() ? compiler_->TakesLongNumeric() : compiler_->TakesSlowWay();
}

bool LongNumeric::HasSteps(Node* node) const {
  return DependsOnFacts(node) && !compiler_->IsLookedUp(node) &&
         (AsOperation(node) || AsChoices(node) || compiler_->StoredCompound(node) != nullptr);
}

bool LongNumeric::IsPlainlyLong(Node* node) const {
  node = WithoutIdleCasts(node);
  if (!HasSteps(node)) return false;
  if (IsA(node, Var)) return true;
  const std::optional<Operation> operation = AsOperation(node);
  if (operation && !IsExact(operation->op))
    return operation->op < Step::ROUND || operation->op == Step::DOUBLE;
  return std::ranges::any_of(
      Each(operation ? operation->operands : AsChoices(node).value_or(Choices()).results),
      [&](Node* part) { return IsPlainlyLong(part); });
}

std::optional<Operand> LongNumeric::AsOperand(Node* node) const {
  if (IsPlainlyLong(node)) return std::nullopt;
  return compiler_->WithoutProbes([&] { return compiler_->ValueOf(node); });
}

LongNumeric::Length LongNumeric::Add(Node* node) {
  check_stack_depth();
  node = WithoutIdleCasts(node);
  if (!HasSteps(node)) return AddOperand(compiler_->ValueOf(node));
  const std::optional<Operand> operand = AsOperand(node);
  return operand ? AddOperand(*operand) : AddOperation(node);
}

LongNumeric::Length LongNumeric::AddOperand(const Operand& operand) {
  constexpr int kMostShortScale = 10;
  Terms& terms = compiler_->terms();
  Limbs digits{.terms = {operand.term}, .shown = ShownScale(terms, operand)};
  if (operand.form == Form::kListed) {
    digits = DigitsOf(terms, TabulationOf(operand));
  } else if (operand.shown_scale != nullptr) {
    Vector<Entry> units;
    for (int shown = 0; shown <= operand.scale; ++shown)
      units.emplace_back(shown, PowerOfTen(operand.scale - shown));
    digits.terms = {
        terms.Apply(pb::Expr::DIVIDE, {operand.term, terms.Lookup(digits.shown, units)})};
  }
  if (digits.special != nullptr || operand.form == Form::kPackedNumeric) return Length::kImpossible;
  AddNumber(digits.shown, digits.terms);
  return operand.form == Form::kListed || operand.scale > kMostShortScale ? Length::kLong
                                                                          : Length::kShort;
}

void LongNumeric::AddNumber(Term scale, std::span<const Term> pieces) {
  steps_.emplace_back(Step::NUMBER, pieces.size());
  args_.push_back(scale);
  std::ranges::copy(pieces, std::back_inserter(args_));
}

// The product of two has 30 digits, which the kernels still take.
LongNumeric::Length LongNumeric::AddDouble(Term value) {
  steps_.emplace_back(Step::DOUBLE, 0);
  args_.push_back(value);
  return Length::kShort;
}

// Each limb is a number of its own, less the zeros that lie past the decimals shown.
LongNumeric::Length LongNumeric::AddLimbs(const Limbs& limbs) {
  using query::decimal::kLimbDigits;
  Terms& terms = compiler_->terms();
  const Term zero = terms.Constant(0);
  AddNumber(limbs.shown, {});
  const Term held = terms.If(terms.InSet(limbs.shown, RangeSet(limbs.scale, kHighest)),
                             terms.Constant(limbs.scale), limbs.shown);
  for (int scale = limbs.scale; Term limb : limbs.terms | std::views::reverse) {
    if (limbs.special != nullptr) limb = terms.OrElse(limb, zero);
    if (scale > 0) {
      Vector<Entry> scales;
      Vector<Entry> units;
      for (int shown = 0; shown <= limbs.scale; ++shown) {
        scales.emplace_back(shown, std::min(shown, scale));
        units.emplace_back(shown, PowerOfTen(std::clamp(scale - shown, 0, kLimbDigits)));
      }
      AddNumber(terms.Lookup(held, scales),
                {{terms.Apply(pb::Expr::DIVIDE, {limb, terms.Lookup(held, units)})}});
    } else {
      AddNumber(zero, {{limb}});
    }
    if (scale < 0) {
      Vector<Term> unit(static_cast<std::size_t>(1 - (scale / kLimbDigits)), zero);
      unit.front() = terms.Constant(PowerOfTen(-scale % kLimbDigits));
      AddNumber(zero, unit);
      steps_.emplace_back(Step::MULTIPLY, 0);
    }
    steps_.emplace_back(Step::ADD, 0);
    scale -= limbs.digits;
  }
  if (limbs.special != nullptr) {
    AddDouble(terms.OrElse(limbs.special, terms.Double(0)));
    steps_.emplace_back(Step::ADD, 0);
  }
  return Length::kLong;
}

LongNumeric::Length LongNumeric::AddOperation(Node* node) {
  if (const Compound* stored = compiler_->StoredCompound(node))
    return AddLimbs(LimbsIn(compiler_->terms(), *stored));
  const std::optional<Operation> operation = AsOperation(node);
  if (!operation) {
    const Choices choices = AsChoices(node).value_or(Choices());
    return AddChoice(choices.conditions, choices.results);
  }
  if (operation->op == Step::DOUBLE)
    return AddDouble(compiler_->ValueOf(Nth(operation->operands, 0)).term);
  const Length first = Add(Nth(operation->operands, 0));
  const Length last =
      list_length(operation->operands) > 1 ? Add(Nth(operation->operands, 1)) : first;
  steps_.emplace_back(operation->op, operation->value);
  if (operation->then) steps_.push_back(*operation->then);
  if (operation->op == Step::MULTIPLY && first == Length::kLong && last == Length::kLong)
    return Length::kVeryLong;
  return std::max({first, last, IsExact(operation->op) ? Length::kShort : Length::kLong});
}

LongNumeric::Length LongNumeric::AddChoice(const List* conditions, const List* results) {
  if (conditions == NIL) return Add(Nth(results, 0));
  const Term when = compiler_->Condition(Nth(conditions, 0));
  const Length first = AddWhere(when, [&] { return Add(Nth(results, 0)); });
  const Length rest = AddWhere(compiler_->terms().Not(when), [&] {
    return AddChoice(list_copy_tail(conditions, 1), list_copy_tail(results, 1));
  });
  steps_.emplace_back(Step::CHOOSE, 0);
  args_.push_back(when);
  return std::max(first, rest);
}

// Elsewhere its arguments mustn't fail, nor make the whole NULL.
LongNumeric::Length LongNumeric::AddWhere(Term guard, absl::FunctionRef<Length()> add) {
  // Each argument repeats the guard, so choices within choices multiply.
  constexpr std::int64_t kMostTerms = 2000;
  Terms& terms = compiler_->terms();
  if (SizeOf(*guard, kMostTerms) > kMostTerms) return Length::kImpossible;
  const std::size_t first = args_.size();
  const Length length = compiler_->Assuming(guard, add);
  for (Term& arg : std::span(args_).subspan(first)) {
    if (arg->op() != pb::Expr::CONSTANT)
      arg = terms.If(guard, arg, arg->is_double() ? terms.Double(1) : terms.Constant(1));
  }
  return length;
}

LongNumeric LongNumeric::Then(Step::Op op, int value) const {
  LongNumeric longer = *this;
  longer.steps_.emplace_back(op, value);
  return longer;
}

Term LongNumeric::Part(std::int64_t part) const {
  pb::Expr* term =
      Shared(compiler_->terms().Leaf(pb::Expr::DECIMAL, part, part == query::decimal::kDouble));
  for (const Term arg : args_) term->mutable_args()->UnsafeArenaAddAllocated(Shared(arg));
  for (const auto& [op, value] : steps_) {
    Step& step = *term->add_steps();
    step.set_op(op);
    step.set_value(static_cast<std::uint32_t>(value));
  }
  return term;
}

// Few numbers need the outer two limbs, or aren't finite, and each term costs an aggregate or a
// sort key.
Compound LongNumeric::AsCompound() const {
  using namespace query::decimal;
  const int spared = compiler_->has_overflowed() ? 0 : 1;
  const std::int64_t form = spared * kIsNarrow;
  Limbs limbs{.scale = kLimbsScale - (spared * kLimbDigits), .shown = Part(form | kScale)};
  for (int limb = kHigh + spared; limb <= kLastDecimals - spared; ++limb)
    limbs.terms.push_back(Part(form | limb));
  if (spared == 0 && std::ranges::contains(steps_ | std::views::keys, Step::DOUBLE))
    limbs.special = Part(kDouble);
  Compound number = CompoundOf(limbs);
  number.suits = Use::kOrder;
  number.compared = number.witness;
  number.rough = Part(kDouble);
  return number;
}

Limbs LongNumeric::AsLimbs() const { return LimbsIn(compiler_->terms(), AsCompound()); }

}  // namespace shellcube::postgres
