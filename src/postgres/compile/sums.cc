// Sums and averages. A numeric sum shows as many decimals as the longest of its inputs.
#include "postgres/compile/aggregates.h"
#include "postgres/numerics.h"

namespace shellcube::postgres {
namespace {

Datum Bigint(Int128 value) {
  if (value < kLowest || value > kHighest)
    Raise(ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
  return Int64GetDatum(static_cast<std::int64_t>(value));
}

// The digits of a whole number in base 10^kMaxArithmeticScale, lowest first, each with its sign.
Vector<std::int64_t> LimbsOf(Datum whole) {
  Vector<std::int64_t> limbs;
  const Datum base = NumericOf(PowerOfTen(kMaxArithmeticScale));
  for (; Compare(whole, NumericOf(0)) != 0;
       whole = DirectFunctionCall2(numeric_div_trunc, whole, base)) {
    limbs.push_back(ScaledInteger(DirectFunctionCall2(numeric_mod, whole, base), 0).value_or(0));
  }
  return limbs;
}

}  // namespace

const Reader* Aggregates::MostDecimals(const Operand& operand, Term filter) {
  if (operand.shown_scale == nullptr) return nullptr;
  return Pick(pb::Aggregate::MAX, {.term = operand.shown_scale, .type = INT4OID},
              terms_.Both(filter, terms_.HasValue(operand.term)))
      .reader;
}

Output Aggregates::Sum(const Call& call) {
  if (const auto parts = call.distinct() ? std::nullopt : compiler_.QuotientOf(call.argument)) {
    return QuotientTotal(*parts, call.filter);
  }
  const Operand operand = compiler_.ValueOf(call.argument);
  const Output sum = SumOf(call, operand);
  if (operand.form != Form::kDouble) return sum;
  return WithSignedZero(sum, cuboid_.aggregates_size() - 1, operand.term, call.filter);
}

// An exact sum has one zero. PostgreSQL's is -0 if all its inputs are, and then so is their
// maximum.
Output Aggregates::WithSignedZero(Output sum, int position, Term argument, Term filter) {
  if (!compiler_.signs_zeros()) {
    unsigned_sums_.push_back(position);
    return sum;
  }
  sum.reader = NewReader([position, plain = sum.reader,
                          most = Add(pb::Aggregate::MAX, {argument}, filter)](const Row& row) {
    return row.ValueAt(position) == 0 && row.ValueAt(most) == EncodeDouble(-0.0)
               ? Float8GetDatum(-0.0)
               : plain->Read(row);
  });
  return sum;
}

Output Aggregates::SumOf(const Call& call, const Operand& operand) {
  if (operand.form == Form::kListed && call.distinct()) {
    compiler_.RaiseUnsupported(AsNode(Shallow(&call.node)),
                               "DISTINCT needs numerics of one scale, within 64 bits");
  }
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
    return {.reader = NewReader([sum](const Row& row) {
              return row.IsNull(sum) ? SqlValue() : Float8GetDatum(row.DoubleAt(sum));
            }),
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
  const Reader* reader =
      NewReader([sum, type, scale = operand.scale,
                 decimals = MostDecimals(operand, filter)](const Row& row) -> SqlValue {
        if (row.IsNull(sum)) return std::nullopt;
        const bool is_long = row.aggregate(sum).kind == query::AnswerColumn::Kind::kDecimal;
        if (type == INT8OID)
          return is_long ? DirectFunctionCall1(numeric_int8, row.NumericAt(sum, 0))
                         : Bigint(row.IntegerAt(sum));
        const Datum total = row.NumericAt(sum, scale);
        return decimals == nullptr ? total
                                   : Rounded(total, DatumGetInt32(decimals->Read(row).value_or(0)));
      });
  if (weight != nullptr) return {.reader = reader};
  return {.reader = reader,
          .aggregate = sum,
          .operand = {.type = type,
                      .form = type == INT8OID ? Form::kInteger : Form::kNumeric,
                      .scale = operand.scale}};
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

const Reader* Aggregates::LimbTotal(std::span<const Term> limbs, int scale, Term shown,
                                    Term filter) {
  Vector<const Reader*> sums;
  for (const Term limb : limbs)
    sums.push_back(Total({.term = limb}, filter, false, NUMERICOID).reader);
  return NewReader([sums, scale, decimals = Add(pb::Aggregate::MAX, {shown}, filter)](
                       const Row& row) -> SqlValue {
    if (row.IsNull(decimals)) return std::nullopt;
    Datum total = NumericOf(0);
    for (const Reader* sum : sums) {
      total = Plus(Shifted(total, kMaxArithmeticScale), sum->Read(row).value_or(NumericOf(0)));
    }
    return Rounded(Shifted(total, -scale), static_cast<int>(row.IntegerAt(decimals)));
  });
}

Output Aggregates::QuotientTotal(const QuotientParts& parts, Term filter) {
  return {.reader = LimbTotal(parts.limbs, 2 * kMaxArithmeticScale, parts.scale, filter)};
}

// For numerics of any length and scale.
Output Aggregates::ListedTotal(const Tabulation& table, Term filter) {
  int scale = 0;
  for (const SqlValue& value : table.values) {
    if (value && IsFinite(*value)) scale = std::max(scale, ScaleOf(*value));
  }
  Vector<Vector<Entry>> limbs;
  for (const auto& [from, value] : std::views::zip(table.from, table.values)) {
    if (!value || !IsFinite(*value)) continue;
    const Vector<std::int64_t> digits = LimbsOf(Shifted(*value, scale));
    if (digits.size() > limbs.size()) limbs.resize(digits.size());
    for (const auto& [limb, digit] : std::views::zip(limbs, digits)) limb.emplace_back(from, digit);
  }
  Vector<Term> lookups;
  for (Vector<Entry>& limb : limbs | std::views::reverse)
    lookups.push_back(terms_.Lookup(table.index, limb));
  const Term shown = LookupIn(terms_, table, false,
                              [](Datum value) { return IsFinite(value) ? ScaleOf(value) : 0; });
  const Term special = LookupIn(terms_, table, true, [](Datum value) {
    return IsFinite(value)
               ? Value()
               : EncodeDouble(DatumGetFloat8(DirectFunctionCall1(numeric_float8, value)));
  });
  return {.reader =
              NewReader([finite = LimbTotal(lookups, scale, shown, filter),
                         specials = Add(pb::Aggregate::SUM, {special}, filter)](const Row& row) {
                if (row.IsNull(specials)) return finite->Read(row);
                return SqlValue(
                    DirectFunctionCall1(float8_numeric, Float8GetDatum(row.DoubleAt(specials))));
              })};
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
  if (const auto parts = call.distinct() ? std::nullopt : compiler_.QuotientOf(call.argument)) {
    output = QuotientTotal(*parts, call.filter);
    count = AddInputCount(parts->scale, call.filter);
  } else {
    const Operand operand = compiler_.ValueOf(call.argument);
    output = SumOf(call, operand);
    if (call.distinct()) {
      count = AddCount(operand.term, call.filter, true);
    } else if (output.aggregate) {
      // A scan counts the inputs of a sum anyway.
      count = Add(pb::Aggregate::COUNT, {operand.term}, call.filter);
    } else {
      count = AddInputCount(operand.term, call.filter);
    }
  }
  output.divisor = count;
  output.reader = NewReader(
      [count, sum = output.reader, is_double = call.node.aggtype == FLOAT8OID](const Row& row) {
        return sum->Read(row).transform([&](Datum total) {
          if (is_double)
            return Float8GetDatum((DatumGetFloat8(total) + 0.0) /
                                  static_cast<double>(row.IntegerAt(count)));
          return Quotient(total, NumericOf(row.IntegerAt(count)));
        });
      });

  return output;
}

}  // namespace shellcube::postgres
