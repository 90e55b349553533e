#include "postgres/compile/spans.h"

#include "postgres/compile/aggregates.h"

namespace shellcube::postgres {
namespace {

using Op = pb::Expr;

// Times within 36,000 years of 2000 are subtracted, so no difference comes near kLongest.
constexpr std::int64_t kFarthest = std::int64_t{1} << 60;
constexpr std::int64_t kLongest = std::int64_t{1} << 62;

Term Equals(Terms& terms, Term term, std::int64_t value) {
  return terms.InSet(term, RangeSet(value, value));
}

[[noreturn]] void RaiseOutOfRange() {
  Raise(ERRCODE_DATETIME_VALUE_OUT_OF_RANGE, "interval out of range");
}

// From three numerics. Nothing if one doesn't fit.
SqlValue IntervalOf(const std::array<Datum, 3>& parts) {
  const Value months = ScaledInteger(parts[0], 0);
  const Value days = ScaledInteger(parts[1], 0);
  const Value micros = ScaledInteger(parts[2], 0);
  if (!months || !days || !micros || !std::in_range<int32>(*months) || !std::in_range<int32>(*days))
    return std::nullopt;
  return IntervalPGetDatum(New<Interval>(Interval{
      .time = *micros, .day = static_cast<int32>(*days), .month = static_cast<int32>(*months)}));
}

// PostgreSQL fails where the sum overflows, as that of 200 million stays does. Their mean needn't.
Datum MeanOf(const std::array<Datum, 3>& sums, Int128 count) {
  if (const SqlValue sum = IntervalOf(sums))
    return DirectFunctionCall2(interval_div, *sum, Float8GetDatum(static_cast<double>(count)));
  const Datum days = Plus(Product(sums[0], NumericOf(DAYS_PER_MONTH)), sums[1]);
  const Datum micros = Plus(Product(days, NumericOf(USECS_PER_DAY)), sums[2]);
  const Value mean = ScaledInteger(Quotient(micros, NumericOf(count)), 0);
  if (!mean) RaiseOutOfRange();
  return Decode({.form = Form::kSpan}, *mean);
}

}  // namespace

Term IsInfinite(Terms& terms, Term term) {
  return terms.InSet(term, Union(RangeSet(kLowest, kLowest), RangeSet(kHighest, kHighest)));
}

Operand Difference(Terms& terms, Term later, Term earlier, bool may_be_infinite) {
  Term span = terms.Apply(Op::SUBTRACT, {terms.CheckRange(later, -kFarthest, kFarthest),
                                         terms.CheckRange(earlier, -kFarthest, kFarthest)});
  if (may_be_infinite) {
    // An infinity less itself is left to overflow, so that PostgreSQL reports it.
    const auto exceeds = [&](Term high, Term low) {
      return terms.Both(terms.Either(Equals(terms, high, kHighest), Equals(terms, low, kLowest)),
                        terms.Apply(Op::LESS, {low, high}));
    };
    const std::array branches{
        Branch{terms.Either(terms.IsNull(later), terms.IsNull(earlier)), terms.Constant(Value())},
        Branch{exceeds(later, earlier), terms.Constant(kHighest)},
        Branch{exceeds(earlier, later), terms.Constant(kLowest)}};
    span = terms.Case(branches, span);
  }
  return {
      .term = span, .type = INTERVALOID, .form = Form::kSpan, .may_be_infinite = may_be_infinite};
}

Term LengthOf(Terms& terms, const Operand& interval) {
  if (interval.form == Form::kSpan) return interval.term;
  return LookupIn(terms, TabulationOf(interval), false, [](Datum value) -> std::int64_t {
    const Interval* span = DatumGetIntervalP(value);
    if (INTERVAL_NOT_FINITE(span)) return span->time;
    const Int128 days = (Int128{span->month} * DAYS_PER_MONTH) + span->day;
    return static_cast<std::int64_t>(
        std::clamp<Int128>((days * USECS_PER_DAY) + span->time, -kLongest, kLongest));
  });
}

IntervalParts PartsOf(Terms& terms, const Operand& interval) {
  if (interval.form == Form::kSpan) {
    const Term span = interval.may_be_infinite
                          ? terms.CheckRange(interval.term, -kLongest, kLongest)
                          : interval.term;
    const Term day = terms.Constant(USECS_PER_DAY);
    return {.days = terms.Apply(Op::DIVIDE, {span, day}),
            .micros = terms.Apply(Op::MODULO, {span, day})};
  }
  const Tabulation& spans = TabulationOf(interval);
  const auto part = [&](auto Interval::* field, bool is_needed) -> Term {
    const auto of = [&](Datum span) { return std::int64_t{DatumGetIntervalP(span)->*field}; };
    const auto is_zero = [&](SqlValue span) { return !span || of(*span) == 0; };
    return !is_needed && std::ranges::all_of(spans.values, is_zero)
               ? nullptr
               : LookupIn(terms, spans, false, of);
  };
  IntervalParts parts{.months = part(&Interval::month, false),
                      .micros = part(&Interval::time, false)};
  parts.days = part(&Interval::day, parts.months == nullptr && parts.micros == nullptr);
  return parts;
}

// PostgreSQL adds up months, days and microseconds apart, and counts the infinities.
Output Aggregates::IntervalTotal(const Call& call) {
  const Operand interval = compiler_.ValueOf(call.argument);
  const Term length = LengthOf(terms_, interval);
  Term finite = call.filter;
  std::optional<std::pair<int, int>> infinities;
  if (interval.form != Form::kSpan || interval.may_be_infinite) {
    const auto count = [&](std::int64_t end) {
      return AddCount(nullptr, terms_.Both(call.filter, Equals(terms_, length, end)), false);
    };
    infinities = {count(kLowest), count(kHighest)};
    finite = terms_.Both(finite, terms_.Not(IsInfinite(terms_, length)));
  }
  const auto total = [&](Term part) -> const Reader* {
    return part != nullptr ? Total({.term = part}, finite, false, NUMERICOID).reader : nullptr;
  };
  const IntervalParts parts = PartsOf(terms_, interval);
  const std::array totals{total(parts.months), total(parts.days), total(parts.micros)};
  return {
      .reader = NewReader([totals, infinities, count = AddInputCount(length, finite),
                           is_sum = call.statistic == Statistic::kSum](const Row& row) -> SqlValue {
        const bool has_lowest = infinities && row.IntegerAt(infinities->first) > 0;
        const bool has_highest = infinities && row.IntegerAt(infinities->second) > 0;
        if (has_lowest && has_highest) RaiseOutOfRange();
        if (has_lowest || has_highest)
          return Decode({.form = Form::kSpan}, has_lowest ? kLowest : kHighest);
        if (row.IntegerAt(count) == 0) return std::nullopt;
        std::array<Datum, 3> sums{};
        std::ranges::transform(totals, sums.begin(), [&](const Reader* reader) {
          return (reader != nullptr ? reader->Read(row) : SqlValue()).value_or(NumericOf(0));
        });
        if (!is_sum) return MeanOf(sums, row.IntegerAt(count));
        const SqlValue sum = IntervalOf(sums);
        if (!sum) RaiseOutOfRange();
        return sum;
      })};
}

}  // namespace shellcube::postgres
