// Sums and averages. A numeric sum shows as many decimals as the longest of its inputs.
#include "postgres/compile/aggregates.h"
#include "postgres/compile/long_numeric.h"
#include "postgres/numerics.h"

namespace shellcube::postgres {
namespace {

Datum Bigint(Int128 value) {
  if (value < kLowest || value > kHighest)
    Raise(ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
  return Int64GetDatum(static_cast<std::int64_t>(value));
}

}  // namespace

const Reader* Aggregates::MostDecimals(const Operand& operand, Term filter) {
  if (operand.shown_scale == nullptr) return nullptr;
  return Pick(pb::Aggregate::MAX, {.term = operand.shown_scale, .type = INT4OID},
              terms_.Both(filter, terms_.HasValue(operand.term)))
      .reader;
}

Output Aggregates::Sum(const Call& call) {
  if (const std::optional<Limbs> parts = LimbsToAdd(call)) return LimbTotal(*parts, call.filter);
  if (const auto polynomial = PolynomialOf(call)) return {.reader = PolynomialTotal(*polynomial)};
  const Operand operand = compiler_.ValueOf(call.argument);
  const Output sum = SumOf(call, operand);
  if (operand.form != Form::kDouble) return sum;
  const int position = cuboid_.aggregates_size() - 1;
  if (!IsUnrounded(call.node))
    return WithSignedZero(sum, Float8GetDatum(-0.0), position, operand.term, call.filter);
  cuboid_.mutable_aggregates(position)->set_is_unrounded(true);
  const Reader* encoded = NewReader([position](const Row& row) {
    return row.IsNull(position) ? SqlValue()
                                : TextDatum(row.aggregate(position).decimals[row.index]);
  });
  return WithSignedZero({.reader = encoded}, TextDatum(""), position, operand.term, call.filter);
}

// A product of long numbers is quicker to multiply out.
std::optional<Limbs> Aggregates::LimbsToAdd(const Call& call) {
  if (call.distinct() || exprType(call.argument) != NUMERICOID) return std::nullopt;
  std::optional<LongNumeric> number = LongNumeric::IfQuick(compiler_, call.argument);
  const auto is_polynomial = [&] { return compiler_.PolynomialOf(call.argument).has_value(); };
  if (!number &&
      (compiler_.weight() != nullptr || !compiler_.WithoutProbes(is_polynomial).value_or(false)))
    number = LongNumeric::Of(compiler_, call.argument);
  return number.transform(&LongNumeric::AsLimbs);
}

std::optional<Polynomial> Aggregates::PolynomialOf(const Call& call) {
  if (call.distinct() || compiler_.weight() != nullptr) return std::nullopt;
  std::optional<Polynomial> polynomial = compiler_.PolynomialOf(call.argument);
  if (!polynomial) return std::nullopt;
  for (const Term check : polynomial->checks) Add(pb::Aggregate::MAX, {check}, call.filter);
  polynomial->present = terms_.Both(call.filter, polynomial->present);
  return polynomial;
}

const Reader* Aggregates::PolynomialTotal(const Polynomial& polynomial) {
  const Term filter = polynomial.present;
  const int count = AddCount(nullptr, filter, false);
  Vector<std::pair<int, Datum>> sums;
  for (const Polynomial::Monomial& monomial : polynomial.monomials) {
    const Vector<Term> factors = FactorsOf(terms_, monomial);
    int sum = count;
    if (factors.size() == 1) sum = Add(pb::Aggregate::SUM, {factors[0]}, filter);
    if (factors.size() == 2)
      sum = Add(pb::Aggregate::SUM_OF_PRODUCTS, {factors[0], factors[1]}, filter);
    sums.emplace_back(sum, monomial.coefficient);
  }
  std::int64_t fewest = 0;
  Vector<std::pair<int, int>> decimals;  // A maximum, and how often it counts.
  for (const Term shown : polynomial.shown) {
    if (shown->op() == pb::Expr::CONSTANT) {
      fewest = std::max(fewest, shown->value());
    } else {
      // A scan finds a long numeric's own scale along with its sums.
      const bool is_twice =
          shown->op() == pb::Expr::ADD && query::SameExpr(shown->args(0), shown->args(1));
      decimals.emplace_back(Add(pb::Aggregate::MAX, {is_twice ? &shown->args(0) : shown}, filter),
                            is_twice ? 2 : 1);
    }
  }
  return NewReader([=](const Row& row) -> SqlValue {
    if (row.IntegerAt(count) == 0) return std::nullopt;
    Datum total = NumericOf(0);
    for (const auto& [sum, coefficient] : sums)
      total = Plus(total, Product(coefficient, row.NumericAt(sum, 0)));
    Int128 scale = fewest;
    for (const auto& [most, times] : decimals) scale = std::max(scale, times * row.IntegerAt(most));
    return Rounded(total, static_cast<int>(scale));
  });
}

// An exact sum has one zero. PostgreSQL's is -0 if all its inputs are, and then so is their
// maximum.
Output Aggregates::WithSignedZero(Output sum, Datum negative_zero, int position, Term argument,
                                  Term filter) {
  if (!compiler_.signs_zeros()) {
    unsigned_sums_.push_back(position);
    return sum;
  }
  sum.reader = NewReader([position, negative_zero, plain = sum.reader,
                          most = Add(pb::Aggregate::MAX, {argument}, filter)](const Row& row) {
    return row.ValueAt(position) == 0 && row.ValueAt(most) == EncodeDouble(-0.0) ? negative_zero
                                                                                 : plain->Read(row);
  });
  return sum;
}

Output Aggregates::SumOf(const Call& call, const Operand& operand) {
  if (operand.form == Form::kListed && call.distinct())
    return DistinctListedTotal(operand, call.filter);
  return Total(operand, call.filter, call.distinct(), call.node.aggtype);
}

Output Aggregates::Total(const Operand& operand, Term filter, bool distinct, Oid type) {
  if (operand.form == Form::kListed) return ListedTotal(TabulationOf(operand), filter);
  const Term weight = distinct ? nullptr : compiler_.weight();
  const auto function = distinct ? pb::Aggregate::SUM_DISTINCT : pb::Aggregate::SUM;
  if (operand.form == Form::kDouble) {
    const int sum = weight == nullptr ? Add(function, {operand.term}, filter)
                                      : Add(pb::Aggregate::SUM_OF_PRODUCTS,
                                            {operand.term, terms_.ToDouble(weight, 0)}, filter);
    return {.reader = NewReader(
                [sum](const Row& row) {
                  return row.IsNull(sum) ? SqlValue() : Float8GetDatum(row.DoubleAt(sum));
                },
                Stored{.position = sum, .operand = {.form = Form::kDouble}}),
            .aggregate = weight == nullptr ? std::optional(sum) : std::nullopt,
            .operand = operand};
  }
  if (operand.form == Form::kNumeric && !operand.term->args().empty() &&
      operand.shown_scale == nullptr && !distinct && weight == nullptr && !cuts_groups_) {
    if (const std::optional<LinearForm> form = AsLinear(operand.term)) {
      return LinearTotal(*form, operand.scale, terms_.Both(filter, terms_.HasValue(operand.term)));
    }
  }
  const int sum = weight == nullptr
                      ? Add(function, {operand.term}, filter)
                      : Add(pb::Aggregate::SUM_OF_PRODUCTS, {operand.term, weight}, filter);
  const Operand total{.type = type,
                      .form = type == INT8OID ? Form::kInteger : Form::kNumeric,
                      .scale = operand.scale};
  const Reader* decimals = MostDecimals(operand, filter);
  std::optional<Stored> stored;
  if (decimals == nullptr) stored = {.position = sum, .operand = total};
  const Reader* reader = NewReader(
      [sum, type, decimals, scale = operand.scale](const Row& row) -> SqlValue {
        if (row.IsNull(sum)) return std::nullopt;
        const bool is_long = row.aggregate(sum).kind == query::AnswerColumn::Kind::kDecimal;
        if (type == INT8OID)
          return is_long ? DirectFunctionCall1(numeric_int8, row.NumericAt(sum, 0))
                         : Bigint(row.IntegerAt(sum));
        const Datum whole = row.NumericAt(sum, scale);
        return decimals == nullptr ? whole
                                   : Rounded(whole, DatumGetInt32(decimals->Read(row).value_or(0)));
      },
      stored);
  if (weight != nullptr) return {.reader = reader};
  return {.reader = reader, .aggregate = sum, .operand = total};
}

// Requires: `filter` passes only the rows that have all the columns.
Output Aggregates::LinearTotal(const LinearForm& form, int scale, Term filter) {
  Vector<std::pair<int, std::int64_t>> sums;
  for (const auto& [column, factor] : form.parts())
    sums.emplace_back(Add(pb::Aggregate::SUM, {column}, filter), factor);
  return {.reader = NewReader([sums, scale](const Row& row) -> SqlValue {
            if (row.IsNull(sums.front().first)) return std::nullopt;
            Int128 total = 0;
            for (const auto& [sum, factor] : sums) total += row.IntegerAt(sum) * factor;
            return NumericOf(total, scale);
          })};
}

Output Aggregates::LimbTotal(const Limbs& limbs, Term filter) {
  Vector<const Reader*> sums;
  for (const Term limb : limbs.terms)
    sums.push_back(Total({.term = limb}, filter, false, NUMERICOID).reader);
  return JoinedLimbs(limbs, sums, filter);
}

Output Aggregates::JoinedLimbs(const Limbs& limbs, const Vector<const Reader*>& sums, Term filter) {
  const int decimals = Add(pb::Aggregate::MAX, {limbs.shown}, filter);
  std::optional<int> specials;
  if (limbs.special != nullptr) specials = Add(pb::Aggregate::SUM, {limbs.special}, filter);
  return {.reader = NewReader([=](const Row& row) -> SqlValue {
            if (row.IsNull(decimals)) return std::nullopt;
            if (const Value special = specials ? row.ValueAt(*specials) : Value())
              return SpecialNumeric(*special);
            return limbs.Join(
                [&](std::size_t i) { return sums[i]->Read(row).value_or(NumericOf(0)); },
                static_cast<int>(row.IntegerAt(decimals)));
          })};
}

// For numerics of any length and scale.
Output Aggregates::ListedTotal(const Tabulation& table, Term filter) {
  return LimbTotal(LimbsOf(terms_, table), filter);
}

// Different numbers may share a limb, so each limb is summed with its number's position below it.
Output Aggregates::DistinctListedTotal(Operand operand, Term filter) {
  constexpr int kDigits = 9;  // Leaves room for any position.
  operand.source = nullptr;
  const Term shown = LimbsOf(terms_, TabulationOf(operand), kDigits).shown;
  operand.term = ComparedTerm(terms_, operand);
  Limbs limbs = LimbsOf(terms_, TabulationOf(operand), kDigits);
  limbs.shown = shown;
  const std::int64_t room = std::ssize(operand.listed);
  const int positions = Add(pb::Aggregate::SUM_DISTINCT, {operand.term}, filter);
  Vector<const Reader*> sums;
  for (const Term limb : limbs.terms) {
    const Term tagged = terms_.Apply(pb::Expr::ADD, {terms_.Times(limb, room), operand.term});
    sums.push_back(
        NewReader([=, sum = Add(pb::Aggregate::SUM_DISTINCT, {tagged}, filter)](const Row& row) {
          return NumericOf((row.IntegerAt(sum) - row.IntegerAt(positions)) / room);
        }));
  }
  return JoinedLimbs(limbs, sums, filter);
}

// The zeros only decide whether an empty sum is 0 or NULL, so they are counted and not added.
Output Aggregates::SumWithZeros(const Call& call, const Filtered& parts) {
  const Term when = compiler_.Condition(parts.condition);
  const Term filter = terms_.Both(call.filter, when);
  const Oid type = call.node.aggtype;
  if (const auto* constant = As<Const>(parts.value);
      type == INT8OID && constant != nullptr && !constant->constisnull) {
    return {.reader = NewReader([each = compiler_.ValueOf(parts.value).term->value(),
                                 chosen = AddCount(nullptr, filter, false),
                                 all = AddCount(nullptr, call.filter, false)](const Row& row) {
              return row.IntegerAt(all) == 0 ? SqlValue() : Bigint(row.IntegerAt(chosen) * each);
            })};
  }
  const Output chosen = compiler_.Assuming(
      when, [&] { return Compile({call.node, call.statistic, parts.value, filter}); });
  const int zeros = AddCount(nullptr, terms_.Both(call.filter, terms_.Not(when)), false);
  return {.reader = NewReader([zeros, type, zero = parts.zero->constvalue,
                               sum = chosen.reader](const Row& row) -> SqlValue {
            const SqlValue total = sum->Read(row);
            if (row.IntegerAt(zeros) == 0) return total;
            if (type == FLOAT8OID)
              return Float8GetDatum(DatumGetFloat8(total.value_or(zero)) + 0.0);
            return total.value_or(type == NUMERICOID ? NumericOf(0) : zero);
          })};
}

Output Aggregates::Average(const Call& call) {
  Output output;
  int count = 0;
  if (const std::optional<Limbs> parts = LimbsToAdd(call)) {
    output = LimbTotal(*parts, call.filter);
    count = AddInputCount(parts->shown, call.filter);
  } else if (const auto polynomial = PolynomialOf(call)) {
    output.reader = PolynomialTotal(*polynomial);
    count = AddCount(nullptr, polynomial->present, false);
  } else {
    const Operand operand = compiler_.ValueOf(call.argument);
    output = SumOf(call, operand);
    if (call.distinct()) {
      count = AddCount(ComparedTerm(terms_, operand), call.filter, true);
    } else if (output.aggregate) {
      // A scan counts the inputs of a sum anyway.
      count = Add(pb::Aggregate::COUNT, {operand.term}, call.filter);
    } else {
      count = AddInputCount(operand.term, call.filter);
    }
  }
  output.divisor = count;
  std::optional<Stored> stored;
  if (output.reader->stored && output.reader->stored->operand.form == Form::kNumeric) {
    stored = output.reader->stored;
    stored->divisor = count;
  }
  output.reader = NewReader(
      [count, sum = output.reader, is_double = call.node.aggtype == FLOAT8OID](const Row& row) {
        return sum->Read(row).transform([&](Datum total) {
          if (is_double)
            return Float8GetDatum((DatumGetFloat8(total) + 0.0) /
                                  static_cast<double>(row.IntegerAt(count)));
          return Quotient(total, NumericOf(row.IntegerAt(count)));
        });
      },
      stored);
  return output;
}

}  // namespace shellcube::postgres
