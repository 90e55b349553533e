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

[[noreturn]] void RaiseOutOfRange(const char* remedy = nullptr) {
  Raise(ERRCODE_DATETIME_VALUE_OUT_OF_RANGE, "interval out of range", remedy);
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

std::int64_t LengthOf(Datum interval) {
  const Interval* span = DatumGetIntervalP(interval);
  if (INTERVAL_NOT_FINITE(span)) return span->time;
  const Int128 days = (Int128{span->month} * DAYS_PER_MONTH) + span->day;
  return static_cast<std::int64_t>(
      std::clamp<Int128>((days * USECS_PER_DAY) + span->time, -kLongest, kLongest));
}

std::int64_t SpellingCode(Datum interval) { return (2 * LengthOf(interval)) + 1; }

bool AreAlike(Datum one, Datum other) { return datumIsEqual(one, other, false, sizeof(Interval)); }

// Whether a difference of two times could look so.
bool IsPlain(Datum interval) { return AreAlike(interval, DecodeSpan({}, LengthOf(interval))); }

Term UnlessInfinite(Terms& terms, const Operand& span, Term finite) {
  return span.may_be_infinite ? terms.If(IsInfinite(terms, span.term), span.term, finite) : finite;
}

Term Halved(Terms& terms, Term term) {
  return terms.Apply(Op::FLOOR_DIVIDE, {term, terms.Constant(2)});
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

Datum DecodeSpan(const Operand& span, std::int64_t value) {
  if (!span.spellings.empty() && value != kLowest && value != kHighest) {
    const auto found = std::ranges::equal_range(span.spellings, value, {}, SpellingCode);
    if (!found.empty()) return found.front();
    value >>= 1;
  }
  auto* plain = New<Interval>(
      Interval{.time = value % USECS_PER_DAY, .day = static_cast<int32>(value / USECS_PER_DAY)});
  if (value == kLowest) INTERVAL_NOBEGIN(plain);
  if (value == kHighest) INTERVAL_NOEND(plain);
  return IntervalPGetDatum(plain);
}

Term WithoutSpellings(Terms& terms, const Operand& span) {
  return UnlessInfinite(terms, span, terms.Times(Halved(terms, span.term), 2));
}

bool UnifySpans(Terms& terms, std::span<Operand> intervals) {
  auto& spellings = *New<Vector<Datum>>();
  bool may_be_infinite = false;
  for (const Operand& interval : intervals) {
    if (interval.form != Form::kSpan && interval.form != Form::kListed) return false;
    may_be_infinite |= interval.may_be_infinite;
    std::ranges::copy(interval.spellings, std::back_inserter(spellings));
    for (const Datum value : interval.listed) {
      const bool is_infinite = INTERVAL_NOT_FINITE(DatumGetIntervalP(value));
      if (!is_infinite && std::abs(LengthOf(value)) > kFarthest) return false;
      may_be_infinite |= is_infinite;
      if (!IsPlain(value)) spellings.push_back(value);
    }
  }
  std::ranges::sort(spellings, {}, SpellingCode);
  spellings.erase(std::ranges::unique(spellings, AreAlike).begin(), spellings.end());
  if (std::ranges::adjacent_find(spellings, {}, SpellingCode) != spellings.end()) return false;
  const auto code = [&](Datum value) {
    if (spellings.empty() || INTERVAL_NOT_FINITE(DatumGetIntervalP(value))) return LengthOf(value);
    return SpellingCode(value) - int{IsPlain(value)};
  };
  for (Operand& interval : intervals) {
    Term term = interval.term;
    if (interval.form == Form::kListed) {
      term = LookupIn(terms, TabulationOf(interval), false, code);
    } else if (interval.spellings.empty() && !spellings.empty()) {
      term = UnlessInfinite(terms, interval, terms.Times(term, 2));
    }
    interval = {.term = term,
                .type = INTERVALOID,
                .form = Form::kSpan,
                .may_be_infinite = may_be_infinite,
                .spellings = spellings};
  }
  return true;
}

Term LengthOf(Terms& terms, const Operand& interval) {
  if (interval.form != Form::kSpan)
    return LookupIn(terms, TabulationOf(interval), false,
                    [](Datum value) { return LengthOf(value); });
  return interval.spellings.empty() ? interval.term
                                    : UnlessInfinite(terms, interval, Halved(terms, interval.term));
}

Term FiniteLengthOf(Terms& terms, const Operand& span) {
  const Term length = LengthOf(terms, span);
  return span.may_be_infinite ? terms.CheckRange(length, -kLongest, kLongest) : length;
}

IntervalParts PartsOf(Terms& terms, const Operand& interval) {
  if (interval.form == Form::kSpan) {
    const Term length = FiniteLengthOf(terms, interval);
    const Term day = terms.Constant(USECS_PER_DAY);
    const IntervalParts plain{.days = terms.Apply(Op::DIVIDE, {length, day}),
                              .micros = terms.Apply(Op::MODULO, {length, day})};
    if (interval.spellings.empty()) return plain;
    Tabulation others{interval.term};
    for (const Datum value : interval.spellings) {
      others.from.emplace_back(SpellingCode(value));
      others.values.emplace_back(value);
    }
    const IntervalParts spelt = PartsOf(terms, {.form = Form::kListed, .source = &others});
    const auto part = [&](Term IntervalParts::* field) {
      const auto or_zero = [&](Term term) { return term != nullptr ? term : terms.Constant(0); };
      return terms.If(IsAmong(terms, interval.term, others.from), or_zero(spelt.*field),
                      or_zero(plain.*field));
    };
    return {.months = spelt.months != nullptr ? part(&IntervalParts::months) : nullptr,
            .days = part(&IntervalParts::days),
            .micros = part(&IntervalParts::micros)};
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
        const SqlValue sum = IntervalOf(sums);
        if (!sum)
          RaiseOutOfRange("Their sum is too long for an interval. Use extract(epoch FROM ...).");
        const Datum divisor = Float8GetDatum(static_cast<double>(row.IntegerAt(count)));
        return is_sum ? *sum : DirectFunctionCall2(interval_div, *sum, divisor);
      })};
}

}  // namespace shellcube::postgres
