// Arithmetic, casts and bins that the engine computes itself, exactly as PostgreSQL would. Where 64
// bits aren't enough it reports an overflow, and the request is compiled again cautiously.
#include "postgres/compile/compiler.h"
#include "postgres/compile/long_numeric.h"
#include "postgres/compile/maths.h"
#include "postgres/compile/spread.h"
#include "postgres/numerics.h"

namespace shellcube::postgres {
namespace {

using Op = pb::Expr;

// PostgreSQL rounds a quotient to at least 16 digits. Below this numerator, that can't move it
// across a boundary of the rounding that follows.
constexpr std::int64_t kMaxNumerator = 1'000'000'000'000'000;

std::optional<Op::Op> OpNamed(std::string_view name) {
  if (name == "+") return Op::ADD;
  if (name == "-") return Op::SUBTRACT;
  if (name == "*") return Op::MULTIPLY;
  if (name == "/") return Op::DIVIDE;
  if (name == "%" || name == "mod") return Op::MODULO;
  return std::nullopt;
}

std::optional<Rounding> RoundingNamed(std::string_view name) {
  if (name == "floor") return Rounding::kDown;
  if (name == "ceil" || name == "ceiling") return Rounding::kUp;
  if (name == "trunc") return Rounding::kTowardsZero;
  if (name == "round") return Rounding::kNearest;
  return std::nullopt;
}

Oid FamilyOf(const List* args, int index) { return ComparisonFamily(exprType(Nth(args, index))); }

bool AreAll(const List* args, std::initializer_list<Oid> families) {
  return std::ranges::all_of(Each(args), [&](Node* arg) {
    return std::ranges::contains(families, ComparisonFamily(exprType(arg)));
  });
}

Term Negated(Terms& terms, Term term) {
  return terms.Apply(Op::MULTIPLY,
                     {term, term->is_double() ? terms.Double(-1) : terms.Constant(-1)});
}

Term IsNegative(Terms& terms, Term term) { return terms.InSet(term, RangeSet(kLowest, -1)); }

Term Divided(Terms& terms, Term numerator, Term denominator, Rounding rounding) {
  if (denominator->op() == Op::CONSTANT && denominator->value() == 1) return numerator;
  switch (rounding) {
    case Rounding::kDown:
      return terms.Apply(Op::FLOOR_DIVIDE, {numerator, denominator});
    case Rounding::kUp:
      return Negated(terms,
                     terms.Apply(Op::FLOOR_DIVIDE, {Negated(terms, numerator), denominator}));
    case Rounding::kTowardsZero:
      return terms.Apply(Op::DIVIDE, {numerator, denominator});
    case Rounding::kNearest:
      break;
  }
  // Halves go away from zero.
  const Term halves = terms.Apply(Op::DIVIDE, {terms.Times(numerator, 2), denominator});
  return terms.Apply(Op::SUBTRACT, {halves, terms.Apply(Op::DIVIDE, {halves, terms.Constant(2)})});
}

Term RoundedDouble(Terms& terms, Term term, Rounding rounding) {
  switch (rounding) {
    case Rounding::kDown:
      return terms.Apply(Op::FLOOR, {term});
    case Rounding::kUp:
      return terms.Apply(Op::CEILING, {term});
    case Rounding::kNearest:
      return terms.Apply(Op::ROUND, {term});
    case Rounding::kTowardsZero:
      break;
  }
  return terms.If(IsNegative(terms, term), terms.Apply(Op::CEILING, {term}),
                  terms.Apply(Op::FLOOR, {term}));
}

Operand NumericOperand(Term term, int scale) {
  return {.term = term, .type = NUMERICOID, .form = Form::kNumeric, .scale = scale};
}

// `below` counts the buckets under x, for x from `low` up to `high`. Past `last`, it must fail.
Operand Bucketed(Terms& terms, Term x, std::int64_t low, std::int64_t high, std::int64_t last,
                 std::int64_t count, Term below) {
  const std::array branches{
      Branch{terms.InSet(x, RangeSet(kLowest, Int128{low} - 1)), terms.Constant(0)},
      Branch{terms.InSet(x, RangeSet(high, last)), terms.Constant(count + 1)}};
  return {.term = terms.Case(branches, terms.Apply(Op::ADD, {below, terms.Constant(1)})),
          .type = INT4OID};
}

std::optional<Operand> DoubleBucket(Terms& terms, Term x, double low, double high,
                                    std::int64_t count) {
  const double width = high - low;
  if (!std::isfinite(width) || width == 0) return std::nullopt;
  const Term share = terms.Apply(
      Op::DIVIDE, {terms.Apply(Op::SUBTRACT, {x, terms.Double(low)}), terms.Double(width)});
  const Term scaled = terms.Apply(Op::MULTIPLY, {terms.Double(static_cast<double>(count)), share});
  Term below = terms.Apply(Op::TO_INTEGER, {terms.Apply(Op::FLOOR, {scaled})});
  // Just under `high`, the share may round up to 1. PostgreSQL keeps those in the last bucket.
  const auto first_equal = [](double bound) { return EncodeDouble(bound == 0 ? -0.0 : bound); };
  const auto values = std::views::iota(Int128{first_equal(low)}, Int128{first_equal(high)});
  const auto rounds_up = std::ranges::partition_point(values, [&](Int128 value) {
    return static_cast<double>(count) *
               ((DecodeDouble(static_cast<std::int64_t>(value)) - low) / width) <
           static_cast<double>(count);
  });
  if (rounds_up != values.end()) {
    below = terms.If(terms.InSet(x, RangeSet(*rounds_up, first_equal(high))),
                     terms.Constant(count - 1), below);
  }
  return Bucketed(terms, x, first_equal(low), first_equal(high),
                  EncodeDouble(get_float8_infinity()), count, below);
}

}  // namespace

Operand Compiler::Integer(Term term, Oid type) {
  if (type == INT2OID) term = terms_.CheckRange(term, PG_INT16_MIN, PG_INT16_MAX);
  if (type == INT4OID) term = terms_.CheckRange(term, PG_INT32_MIN, PG_INT32_MAX);
  if (type != DATEOID) return {.term = term, .type = type};
  constexpr std::int64_t kDates = DATE_END_JULIAN - UNIX_EPOCH_JDATE;
  return {.term = terms_.CheckRange(term, -UNIX_EPOCH_JDATE, kDates - 1),
          .type = type,
          .form = Form::kDate};
}

Term Compiler::Finite(Node* node) {
  const Operand operand = ValueOf(node);
  return operand.may_be_infinite ? Integer(operand.term, DATEOID).term : operand.term;
}

std::optional<Operand> Compiler::Arithmetic(Node* node) {
  if (const auto* call = As<FuncExpr>(node)) return Function(*call);
  const auto* operation = As<OpExpr>(node);
  if (operation == nullptr) return std::nullopt;
  return Operation(BuiltinOperatorName(operation->opno), operation->args, exprType(node));
}

std::optional<Operand> Compiler::Operation(std::string_view name, const List* args, Oid type) {
  const Oid family = ComparisonFamily(type);
  const bool is_integral =
      (family == INT8OID || family == DATEOID) && AreAll(args, {INT8OID, DATEOID});
  if (!is_integral && !((family == FLOAT8OID || family == NUMERICOID) && AreAll(args, {family}))) {
    return std::nullopt;
  }
  if (list_length(args) == 1) {
    if (name != "-" && name != "@" && name != "abs") return std::nullopt;
    Operand operand = ValueOf(Nth(args, 0));
    if (operand.form == Form::kListed) return std::nullopt;
    operand.term =
        name == "-" ? Negated(terms_, operand.term) : terms_.Apply(Op::ABS, {operand.term});
    return is_integral ? Integer(operand.term, type) : operand;
  }
  const std::optional<Op::Op> op = OpNamed(name);
  if (!op) return std::nullopt;
  if (family == NUMERICOID) return NumericOperation(name, args);
  const Term term = terms_.Apply(*op, {Finite(Nth(args, 0)), Finite(Nth(args, 1))});
  return is_integral ? Integer(term, type) : DoubleOperand(term);
}

std::optional<Operand> Compiler::NumericOperation(std::string_view name, const List* args) {
  const Op::Op op = OpNamed(name).value_or(Op::DIVIDE);
  if (op == Op::DIVIDE) return std::nullopt;  // Its scale depends on the values.
  const bool is_product =
      op == Op::MULTIPLY && !IsA(Nth(args, 0), Const) && !IsA(Nth(args, 1), Const);
  if (options_.wide >= (is_product ? Wide::kProducts : Wide::kNumerics)) return std::nullopt;
  std::array sides{ValueOf(Nth(args, 0)), ValueOf(Nth(args, 1))};
  const bool varies = sides[0].shown_scale != nullptr || sides[1].shown_scale != nullptr;
  const Term left_shown = ShownScale(terms_, sides[0]);
  const Term right_shown = ShownScale(terms_, sides[1]);
  if (sides[0].form != Form::kNumeric || sides[1].form != Form::kNumeric ||
      sides[0].scale + sides[1].scale > kMaxArithmeticScale ||
      (op != Op::MULTIPLY && !Unify(terms_, sides, InvalidOid))) {
    return std::nullopt;
  }
  Operand result = NumericOperand(terms_.Apply(op, {sides[0].term, sides[1].term}),
                                  sides[0].scale + (op == Op::MULTIPLY ? sides[1].scale : 0));
  if (options_.wide == Wide::kWhatOverflows && Overflows(args, result.term)) return std::nullopt;
  if (varies) {
    result.shown_scale =
        op == Op::MULTIPLY
            ? terms_.Apply(Op::ADD, {left_shown, right_shown})
            : terms_.If(terms_.Apply(Op::LESS, {left_shown, right_shown}), right_shown, left_shown);
  }
  return result;
}

bool Compiler::Overflows(const List* args, Term term) {
  for (const auto& [known, overflows] : known_overflows_) {
    if (known == args) return overflows;
  }
  blocked_ = blocked_ || !may_probe();
  if (retry_ || !may_probe()) return false;
  pb::Cuboid& cuboid = NewCuboid();
  cuboid.mutable_aggregates()->UnsafeArenaAddAllocated(
      NewAggregate(arena_, pb::Aggregate::MAX, {term}, terms_.Truth(true)));
  cuboid.add_sets()->add_aggregates(0);
  const Outcome outcome = Send(cuboid);
  const bool overflows = outcome.reply->failure().sqlstate() == code::kOverflow;
  if (!overflows) Accept(outcome);
  return known_overflows_.emplace_back(args, overflows).second;
}

// The casts that change only the type.
std::optional<Operand> Compiler::Cast(const FuncExpr& call) {
  switch (call.funcid) {
    case F_INT4_INT2:
    case F_INT8_INT2:
    case F_INT8_INT4:
    case F_INT4_BOOL:
      return Operand{.term = ValueOf(Nth(call.args, 0)).term, .type = call.funcresulttype};
    case F_NUMERIC_INT2:
    case F_NUMERIC_INT4:
      return NumericOperand(ValueOf(Nth(call.args, 0)).term, 0);
    case F_NUMERIC_INT8: {
      // A sum may regroup the arithmetic of numerics, but that of bigints must still overflow.
      const Term term = ValueOf(Nth(call.args, 0)).term;
      const bool is_linear = !term->args().empty() && AsLinear(term);
      return NumericOperand(is_linear ? terms_.CheckRange(term, kLowest, kHighest) : term, 0);
    }
    default:
      return std::nullopt;
  }
}

std::optional<Operand> Compiler::Function(const FuncExpr& call) {
  if (call.funcid >= FirstGenbkiObjectId) return std::nullopt;
  const std::string_view name = get_func_name(call.funcid);
  const Oid type = call.funcresulttype;
  const Oid from = FamilyOf(call.args, 0);
  Node* first = Nth(call.args, 0);
  if (name == "abs" || name == "mod") return Operation(name, call.args, type);
  if (call.funcid == F_SIGN_NUMERIC || call.funcid == F_DIV) {
    if (options_.wide >= Wide::kProducts) return std::nullopt;
    return LongNumeric::OfOperation(*this, AsNode(Shallow(&call)))
        .transform([](const LongNumeric& whole) {
          return NumericOperand(whole.Part(query::decimal::kDigits), 0);
        });
  }
  if (name == "width_bucket") return Bucket(call.args);

  if (const std::optional<Rounding> rounding = RoundingNamed(name)) {
    if (from == FLOAT8OID)
      return DoubleOperand(RoundedDouble(terms_, ValueOf(first).term, *rounding));
    if (list_length(call.args) == 1) return Round(first, *rounding, 0);
    const auto* scale = As<Const>(Nth(call.args, 1));
    if (scale == nullptr || scale->constisnull) return std::nullopt;
    return Round(first, *rounding, DatumGetInt32(scale->constvalue));
  }
  if (const auto number = name == "float8" ? LongNumeric::Of(*this, first) : std::nullopt)
    return DoubleOperand(number->Part(query::decimal::kDouble));
  if (call.funcid == F_NUMERIC_NUMERIC_INT4) return WithModifier(first, Nth(call.args, 1));
  if (name == "float8" && (from == INT8OID || from == NUMERICOID)) {
    const Operand exact = ValueOf(first);
    if (exact.form == Form::kListed) return std::nullopt;
    return DoubleOperand(terms_.ToDouble(exact.term, exact.scale));
  }
  if (name != "int2" && name != "int4" && name != "int8") return std::nullopt;
  if (from == INT8OID) return Integer(ValueOf(first).term, type);
  if (from == FLOAT8OID) return Integer(terms_.Apply(Op::TO_INTEGER, {ValueOf(first).term}), type);
  return Round(first, Rounding::kNearest, 0).transform([&](const Operand& whole) {
    return Integer(whole.term, type);
  });
}

// A cast to numeric(p, s).
std::optional<Operand> Compiler::WithModifier(Node* numeric, Node* modifier) {
  const std::optional<NumericType> type = NumericTypeOf(modifier);
  if (!type || type->scale < 0) return std::nullopt;
  std::optional<Operand> rounded = Round(numeric, Rounding::kNearest, type->scale);
  if (!rounded || type->precision > kMaxArithmeticScale) return rounded;
  const std::int64_t most = PowerOfTen(type->precision) - 1;
  rounded->term = terms_.CheckRange(rounded->term, -most, most);
  return rounded;
}

std::optional<Operand> Compiler::WhereGuarded(
    Node* node, absl::FunctionRef<std::optional<Operand>(Node*)> of_quotient) {
  const std::optional<Filtered> guarded = AsFiltered(node);
  if (!guarded || guarded->zero != nullptr || !IsQuotient(guarded->value)) return std::nullopt;
  const Term when = Condition(guarded->condition);
  std::optional<Operand> result = Assuming(when, [&] { return of_quotient(guarded->value); });
  if (result)
    result->term =
        terms_.If(when, result->term, terms_.Constant(std::nullopt, result->term->is_double()));
  return result;
}

// The numeric times 10^scale. It may be a quotient, which has no fixed scale of its own.
std::optional<Compiler::Fraction> Compiler::FractionOf(Node* numeric, int scale) {
  const OpExpr* division = BinaryOperation(numeric);
  const bool is_quotient = division != nullptr && division->opfuncid == F_NUMERIC_DIV;
  const Operand top = ValueOf(is_quotient ? Nth(division->args, 0) : numeric);
  const Operand bottom =
      is_quotient ? ValueOf(Nth(division->args, 1)) : NumericOperand(terms_.Constant(1), 0);
  const int exponent = scale - top.scale + bottom.scale;
  if (top.form != Form::kNumeric || bottom.form != Form::kNumeric ||
      std::abs(exponent) > kMaxArithmeticScale) {
    return std::nullopt;
  }
  const Term numerator = terms_.Times(top.term, PowerOfTen(std::max(exponent, 0)));
  return Fraction{.numerator = is_quotient
                                   ? terms_.CheckRange(numerator, -kMaxNumerator, kMaxNumerator)
                                   : numerator,
                  .denominator = terms_.Times(bottom.term, PowerOfTen(std::max(-exponent, 0)))};
}

std::optional<Operand> Compiler::Round(Node* numeric, Rounding rounding, int scale) {
  if (const auto rounded =
          WhereGuarded(numeric, [&](Node* value) { return Round(value, rounding, scale); }))
    return rounded;
  // Many decimals are a likely cause of an overflow.
  constexpr int kSafeScale = 6;
  if (exprType(numeric) != NUMERICOID || options_.cautious || scale < -kMaxArithmeticScale ||
      scale > (options_.wide < Wide::kProducts ? kMaxArithmeticScale : kSafeScale))
    return std::nullopt;
  auto quick = WithoutProbes([&] { return FractionOf(numeric, scale); }).value_or(std::nullopt);
  if (!quick && scale < 0) {
    Node* units = Operator("*", numeric, ConstantLike(numeric, NumericOf(1, -scale)));
    return Round(units, rounding, 0).transform([&](const Operand& whole) {
      return NumericOperand(terms_.Times(whole.term, PowerOfTen(-scale)), 0);
    });
  }
  const bool may_fit = scale >= 0 && options_.wide < Wide::kProducts;
  if (const auto number = may_fit && (!quick || has_overflowed()) ? LongNumeric::Of(*this, numeric)
                                                                  : std::nullopt) {
    using Step = pb::DecimalStep;
    constexpr std::array kSteps{Step::FLOOR, Step::CEILING, Step::TRUNCATE, Step::ROUND};
    return NumericOperand(
        number->Then(kSteps[std::to_underlying(rounding)], scale).Part(query::decimal::kDigits),
        scale);
  }
  if (!quick) quick = FractionOf(numeric, scale);
  return quick.transform([&](const Fraction& fraction) {
    const Term rounded = Divided(terms_, fraction.numerator, fraction.denominator, rounding);
    return NumericOperand(terms_.Times(rounded, PowerOfTen(std::max(-scale, 0))),
                          std::max(scale, 0));
  });
}

// A long numeric and its bounds, times the number of buckets. Every edge then has the bounds'
// scale, so the numeric can be rounded down to that.
std::optional<std::array<Operand, 3>> Compiler::Stretched(const List* args) {
  if (!LongNumeric::Of(*this, Nth(args, 0))) return std::nullopt;
  const auto stretched = [&](int position) {
    return Operator("*", Nth(args, position), CastTo(NUMERICOID, Nth(args, 3)));
  };
  const Operand low = ValueOf(stretched(1));
  const Operand high = ValueOf(stretched(2));
  return Round(stretched(0), Rounding::kDown, std::max(low.scale, high.scale))
      .transform([&](const Operand& x) { return std::array{x, low, high}; });
}

// width_bucket(x, low, high, count), for constant bounds that ascend.
std::optional<Operand> Compiler::Bucket(const List* args) {
  if (list_length(args) != 4 || DependsOnFacts(AsNode(list_copy_tail(args, 1))))
    return std::nullopt;
  const std::optional<std::array<Operand, 3>> stretched = Stretched(args);
  std::array sides =
      stretched ? *stretched
                : std::array{ValueOf(Nth(args, 0)), ValueOf(Nth(args, 1)), ValueOf(Nth(args, 2))};
  const Term count = ValueOf(Nth(args, 3)).term;
  if (!Unify(terms_, sides, InvalidOid)) return std::nullopt;
  const Term x = sides[0].term;
  const Term low = sides[1].term;
  const Term high = sides[2].term;
  const auto is_constant = [](Term term) { return term->op() == Op::CONSTANT; };
  if (!is_constant(low) || !is_constant(high) || !is_constant(count) || count->value() <= 0 ||
      count->value() == PG_INT32_MAX || low->value() >= high->value()) {
    return std::nullopt;
  }
  std::int64_t width = 0;
  if (!x->is_double() && __builtin_sub_overflow(high->value(), low->value(), &width))
    return std::nullopt;
  if (x->is_double())
    return DoubleBucket(terms_, x, DecodeDouble(low->value()), DecodeDouble(high->value()),
                        count->value());
  const std::int64_t common = std::gcd(width, count->value());
  const Term above = low->value() == 0 ? x : terms_.Apply(Op::SUBTRACT, {x, low});
  const Term below = Divided(terms_, terms_.Times(above, count->value() / common),
                             terms_.Constant(width / common), Rounding::kDown);
  return Bucketed(terms_, x, low->value(), high->value(), kHighest, count->value(), below);
}

}  // namespace shellcube::postgres
