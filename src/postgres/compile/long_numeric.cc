#include "postgres/compile/long_numeric.h"

#include "postgres/compile/choices.h"
#include "postgres/compile/compiler.h"
#include "postgres/compile/spread.h"
#include "postgres/numerics.h"

#undef LOG  // PostgreSQL's level of a message.

namespace shellcube::postgres {
namespace {

using Step = pb::DecimalStep;

struct Operation {
  Step::Op op;
  List* operands;
  int value = 0;
  bool takes_root = false;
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

std::optional<Operation> AsOperation(Node* node) {
  constexpr int kMostFactors = 8;  // Multiplying more takes longer than a logarithm.
  if (const std::optional<Division> division = AsDivision(node)) {
    return Operation{.op = division->is_spread ? Step::VARIANCE : Step::DIVIDE,
                     .operands = ListOf(division->dividend, division->divisor),
                     .takes_root = division->is_root};
  }
  const auto* call = As<FuncExpr>(node);
  const auto* infix = As<OpExpr>(node);
  if (call == nullptr && infix == nullptr) return std::nullopt;
  List* args = call != nullptr ? call->args : infix->args;
  const auto to_scale = [&](Step::Op op) {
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
    default:
      return std::nullopt;
  }
}

// Whether its result is about as long as its operands are.
bool IsExact(Step::Op op) { return op <= Step::MULTIPLY || op == Step::ABS; }

bool HasSteps(const Compiler& compiler, Node* node) {
  return DependsOnFacts(node) && !compiler.IsLookedUp(node) &&
         (AsOperation(node) || AsChoices(node));
}

}  // namespace

std::optional<LongNumeric> LongNumeric::Of(Compiler& compiler, Node* node) {
  constexpr std::int64_t kMostNodes = 1000;
  LongNumeric number(compiler);
  if (exprType(node) != NUMERICOID || compiler.is_cautious() || !HasSteps(compiler, node) ||
      CountNodes(node) > kMostNodes || number.AsOperand(node))
    return std::nullopt;
  const Length length = number.AddOperation(node);
  // Past 30 digits, each row takes as long as PostgreSQL does for each different one.
  if (length == Length::kImpossible || !query::decimal::IsValid(*number.Part(0)) ||
      !(length == Length::kVeryLong ? compiler.TakesSlowWay() : compiler.TakesLongNumeric()))
    return std::nullopt;
  return number;
}

bool LongNumeric::IsPlainlyLong(Node* node) const {
  if (!HasSteps(*compiler_, node)) return false;
  const std::optional<Operation> operation = AsOperation(node);
  if (operation && !IsExact(operation->op)) return operation->op < Step::ROUND;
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
  if (!HasSteps(*compiler_, node)) return AddOperand(compiler_->ValueOf(node));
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
  steps_.emplace_back(Step::NUMBER, digits.terms.size());
  args_.push_back(digits.shown);
  std::ranges::copy(digits.terms, std::back_inserter(args_));
  return operand.form == Form::kListed || operand.scale > kMostShortScale ? Length::kLong
                                                                          : Length::kShort;
}

LongNumeric::Length LongNumeric::AddOperation(Node* node) {
  const std::optional<Operation> operation = AsOperation(node);
  if (!operation) {
    const Choices choices = AsChoices(node).value_or(Choices());
    return AddChoice(choices.conditions, choices.results);
  }
  const Length first = Add(Nth(operation->operands, 0));
  const Length last =
      list_length(operation->operands) > 1 ? Add(Nth(operation->operands, 1)) : first;
  steps_.emplace_back(operation->op, operation->value);
  if (operation->takes_root) steps_.emplace_back(Step::DEVIATION, 0);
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
    if (arg->op() != pb::Expr::CONSTANT) arg = terms.If(guard, arg, terms.Constant(1));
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

// Few numbers need the outer two, and each costs an aggregate or a sort key.
Limbs LongNumeric::AsLimbs() const {
  using namespace query::decimal;
  const int spared = compiler_->has_overflowed() ? 0 : 1;
  const std::int64_t form = spared * kIsNarrow;
  Limbs limbs{.scale = kLimbsScale - (spared * kLimbDigits), .shown = Part(form | kScale)};
  for (int limb = kHigh + spared; limb <= kLastDecimals - spared; ++limb)
    limbs.terms.push_back(Part(form | limb));
  return limbs;
}

std::optional<Limbs> Compiler::LongLimbs(Node* node) {
  return LongNumeric::Of(*this, node).transform(&LongNumeric::AsLimbs);
}

}  // namespace shellcube::postgres
