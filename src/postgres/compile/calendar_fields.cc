// extract and date_part. A double is computed by the same steps as in PostgreSQL.
#include "postgres/compile/calendar.h"
#include "postgres/compile/spans.h"
#include "postgres/numerics.h"

namespace shellcube::postgres {
namespace {

using Op = pb::Expr;

constexpr int kMicroDigits = 6;

// No scale holds an infinite numeric, so the years that facts can hold are listed beside those.
constexpr std::int64_t kBeforeYears = -1;
constexpr std::int64_t kPastYears = 10'001;

Operand ListedYears(Terms& terms, Term year) {
  auto& table = *New<Tabulation>(year);
  for (std::int64_t number = kBeforeYears; number <= kPastYears; ++number) {
    table.from.emplace_back(number);
    table.values.emplace_back(NumericOf(number));
  }
  table.values.front() = ParseNumeric("-Infinity");
  table.values.back() = ParseNumeric("Infinity");
  return ListedTabulation(terms, NUMERICOID, InvalidOid, table);
}

}  // namespace

Calendar::Field Calendar::FieldOfDay(std::string_view field, absl::FunctionRef<Term()> days) {
  const auto of = [&](Op::Op op) { return terms_.Apply(op, {days()}); };
  const auto days_into_year = [&](Term day) {
    return terms_.Apply(Op::SUBTRACT, {day, FirstDay(day, MONTHS_PER_YEAR)});
  };
  // 1970 began on one. A week belongs to the year of its Thursday.
  const auto thursday = [&] { return terms_.Times(Over(Plus(days(), 3), 7), 7); };
  if (field == "year") return {.term = of(Op::YEAR), .grows = true};
  if (field == "isoyear") return {.term = terms_.Apply(Op::YEAR, {thursday()}), .grows = true};
  if (field == "decade") return {.term = Over(of(Op::YEAR), 10), .grows = true};
  if (field == "century") return {.term = Over(Plus(of(Op::YEAR), 99), 100), .grows = true};
  if (field == "quarter") return {Over(Plus(of(Op::MONTH), 2), 3)};
  if (field == "month") return {of(Op::MONTH)};
  if (field == "week") return {Plus(Over(days_into_year(thursday()), 7), 1)};
  if (field == "day") return {of(Op::DAY)};
  if (field == "doy") return {Plus(days_into_year(days()), 1)};
  if (field == "dow") return {Remainder(Plus(days(), 4), 7)};
  return {field == "isodow" ? Plus(Remainder(Plus(days(), 3), 7), 1) : nullptr};
}

// `micros` are less than a day's, of either sign.
Calendar::Field Calendar::FieldOfClock(std::string_view field, absl::FunctionRef<Term()> micros) {
  const auto by = [&](Op::Op op, Term term, std::int64_t unit) {
    return terms_.Apply(op, {term, terms_.Constant(unit)});
  };
  if (field == "hour") return {by(Op::DIVIDE, micros(), USECS_PER_HOUR)};
  if (field == "minute")
    return {by(Op::DIVIDE, by(Op::MODULO, micros(), USECS_PER_HOUR), USECS_PER_MINUTE)};
  if (field != "second" && field != "millisecond" && field != "microsecond") return {};
  const Term all = by(Op::MODULO, micros(), USECS_PER_MINUTE);
  if (field == "microsecond") return {all};
  const int scale = field == "second" ? kMicroDigits : kMicroDigits / 2;
  const Term whole =
      terms_.Times(by(Op::DIVIDE, all, USECS_PER_SEC), PowerOfTen(kMicroDigits - scale));
  return {
      .term = all,
      .scale = scale,
      .real = terms_.Apply(Op::ADD, {terms_.ToDouble(whole, 0),
                                     terms_.ToDouble(by(Op::MODULO, all, USECS_PER_SEC), scale)})};
}

Calendar::Field Calendar::FieldOfTime(std::string_view field, Node* time) {
  const Field of_day = FieldOfDay(field, [&] { return InstantOf(time).days; });
  if (of_day.term != nullptr || exprType(time) == DATEOID) return of_day;
  if (field != "epoch") {
    return FieldOfClock(field, [&] {
      const Instant at = InstantOf(time);
      return at.micros != nullptr ? at.micros : terms_.Times(at.days, 0);
    });
  }
  const Instant at = InstantOf(time);
  const Term micros = Plus(exprType(time) == TIMESTAMPOID ? Whole(at) : Utc(at, session_),
                           kDaysBefore2000 * USECS_PER_DAY);
  return {
      .term = micros,
      .scale = kMicroDigits,
      .real = terms_.Apply(Op::DIVIDE, {terms_.ToDouble(micros, 0), terms_.Double(USECS_PER_SEC)}),
      .grows = true};
}

// Each month is given 32 days, so that the whole months between the two are a quotient.
Calendar::Field Calendar::FieldOfAge(std::string_view field, Node* later, Node* earlier) {
  if ((field != "year" && field != "month") || !HasEvenDays(later) || !HasEvenDays(earlier))
    return {};
  const std::array sides{InstantOf(later), InstantOf(earlier)};
  source_.reset();
  const bool has_time = sides[0].micros != nullptr || sides[1].micros != nullptr;
  const auto stretched = [&](const Instant& instant) {
    const auto of = [&](Op::Op op) { return terms_.Apply(op, {instant.days}); };
    const Term months =
        terms_.Apply(Op::ADD, {terms_.Times(of(Op::YEAR), MONTHS_PER_YEAR), of(Op::MONTH)});
    const Term days = terms_.Apply(Op::ADD, {terms_.Times(months, 32), of(Op::DAY)});
    if (!has_time) return days;
    const Term midnight = terms_.Times(days, USECS_PER_DAY);
    return instant.micros != nullptr ? terms_.Apply(Op::ADD, {midnight, instant.micros}) : midnight;
  };
  const Term months = terms_.Apply(
      Op::DIVIDE, {terms_.Apply(Op::SUBTRACT, {stretched(sides[0]), stretched(sides[1])}),
                   terms_.Constant(32 * (has_time ? USECS_PER_DAY : 1))});
  return {terms_.Apply(field == "year" ? Op::DIVIDE : Op::MODULO,
                       {months, terms_.Constant(MONTHS_PER_YEAR)})};
}

Calendar::Field Calendar::FieldOfSpan(std::string_view field, Node* interval) {
  if (const auto [name, args] = CallOf(interval); name == "age" && list_length(args) == 2)
    return FieldOfAge(field, Nth(args, 0), Nth(args, 1));
  source_ = SpanOf(interval);
  if (!source_) return {};
  const IntervalParts parts = PartsOf(terms_, *source_);
  if (parts.months != nullptr) return {};
  if (field == "day") return {.term = parts.days, .grows = true};
  if (field != "epoch") {
    Field of_clock = FieldOfClock(field, [&] { return parts.micros; });
    of_clock.grows = field == "hour";
    return of_clock;
  }
  return {
      .term = FiniteLengthOf(terms_, *source_),
      .scale = kMicroDigits,
      .real = terms_.Apply(Op::ADD, {terms_.ToDouble(parts.micros, kMicroDigits),
                                     terms_.ToDouble(terms_.Times(parts.days, SECS_PER_DAY), 0)}),
      .grows = true};
}

std::optional<Operand> Calendar::Extracted(const List* args, Oid type) {
  const std::string_view name = UnitOf(Nth(args, 0));
  Node* from = Nth(args, 1);
  const Oid of = exprType(from);
  Field field;
  if (of == DATEOID || of == TIMESTAMPOID || of == TIMESTAMPTZOID) field = FieldOfTime(name, from);
  if (of == INTERVALOID) field = FieldOfSpan(name, from);
  if (field.term == nullptr) return std::nullopt;
  if (type == FLOAT8OID) {
    const Term real = field.real != nullptr ? field.real : terms_.ToDouble(field.term, 0);
    const double infinity = get_float8_infinity();
    return Operand{
        .term = field.grows ? UnlessInfinite(real, EncodeDouble(-infinity), EncodeDouble(infinity))
                            : UnlessInfinite(real, Value(), Value()),
        .type = type,
        .form = Form::kDouble};
  }
  if (field.grows && minds_infinities_ && source_ && of != INTERVALOID && field.scale == 0) {
    const Term year = terms_.CheckRange(field.term, kBeforeYears + 1, kPastYears - 1);
    return ListedYears(terms_, UnlessInfinite(year, kBeforeYears, kPastYears));
  }
  return Operand{.term = field.grows ? field.term : UnlessInfinite(field.term, Value(), Value()),
                 .type = type,
                 .form = Form::kNumeric,
                 .scale = field.scale};
}

}  // namespace shellcube::postgres
