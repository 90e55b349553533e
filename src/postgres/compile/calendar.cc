#include "postgres/compile/calendar.h"

#include "postgres/compile/choices.h"
#include "postgres/compile/spans.h"

extern "C" {
#include <pgtime.h>
#include <utils/datetime.h>
}

namespace shellcube::postgres {
namespace {

using Op = pb::Expr;

constexpr int kEpochYear = 1970;
constexpr int kLastYear = 294'276;  // Of a timestamp.
constexpr std::int64_t kLowestDay = std::int64_t{DATEVAL_NOBEGIN} + kDaysBefore2000;
constexpr std::int64_t kHighestDay = std::int64_t{DATEVAL_NOEND} + kDaysBefore2000;

constexpr auto kClockUnits =
    std::to_array<std::pair<std::string_view, std::int64_t>>({{"hour", USECS_PER_HOUR},
                                                              {"minute", USECS_PER_MINUTE},
                                                              {"second", USECS_PER_SEC},
                                                              {"millisecond", 1000},
                                                              {"microsecond", 1}});
constexpr auto kMonthsInUnits = std::to_array<std::pair<std::string_view, int>>(
    {{"day", 0}, {"week", 0}, {"month", 1}, {"quarter", 3}, {"year", MONTHS_PER_YEAR}});

bool IsStamp(Oid type) { return type == TIMESTAMPOID || type == TIMESTAMPTZOID; }
bool IsTime(Node* node) { return exprType(node) == DATEOID || IsStamp(exprType(node)); }
bool IsZoned(Node* node) { return exprType(node) == TIMESTAMPTZOID; }

bool ReadsTimes(Node* node) {
  return IsA(node, Var) ? IsStamp(exprType(node)) || exprType(node) == INTERVALOID
                        : AnyChild(node, ReadsTimes);
}

// A date or a timestamp as a wider type's value. Nothing if it is beyond that type's range.
std::optional<Value> Widened(Node* constant, Oid type) {
  const SqlValue value = ConstantValue(constant);
  if (!value || exprType(constant) == type) return value.transform(DatumGetInt64);
  int overflow = 0;
  std::int64_t time = 0;
  if (exprType(constant) == TIMESTAMPOID) {
    time = timestamp2timestamptz_opt_overflow(DatumGetTimestamp(*value), &overflow);
  } else {
    time = (type == TIMESTAMPOID ? date2timestamp_opt_overflow : date2timestamptz_opt_overflow)(
        DatumGetDateADT(*value), &overflow);
  }
  if (overflow != 0) return std::nullopt;
  return Value(time);
}

}  // namespace

Calendar::Calendar(Compiler& compiler)
    : compiler_(compiler),
      terms_(compiler.terms()),
      session_(terms_, session_timezone, compiler.has_overflowed()) {}

Calendar::Call Calendar::CallOf(Node* node) {
  if (const auto* operation = As<OpExpr>(node))
    return {BuiltinOperatorName(operation->opno), operation->args};
  const auto* call = As<FuncExpr>(node);
  if (call == nullptr || call->funcid >= FirstGenbkiObjectId) return {};
  return {get_func_name(call->funcid), call->args};
}

std::string_view Calendar::UnitOf(Node* node) {
  static constexpr auto kPlurals =
      std::to_array<std::string_view>({"years", "months", "weeks", "days", "hours", "minutes",
                                       "seconds", "milliseconds", "microseconds"});
  const auto* unit = As<Const>(node);
  if (unit == nullptr || unit->constisnull) return {};
  char* name = CString(TextOf(unit->constvalue));
  for (char& letter : std::span(name, strlen(name)))
    letter = static_cast<char>(pg_ascii_tolower(letter));
  const std::string_view lower = name;
  return std::ranges::contains(kPlurals, lower) ? lower.substr(0, lower.size() - 1) : lower;
}

bool Calendar::HasEvenDays(Node* node) const {
  return IsTime(node) && (!IsZoned(node) || session_.offset());
}

// Only a column of timestamps can hold an infinity.
bool Calendar::MindsInfinities(Node* node) const {
  return compiler_.has_overflowed() && ReadsTimes(node);
}

Term Calendar::UnlessInfinite(Term finite, Value lowest, Value highest) {
  if (!source_ || !minds_infinities_) return finite;
  const auto when = [&](std::int64_t end, Value result) {
    return Branch{terms_.InSet(source_->term, RangeSet(end, end)),
                  terms_.Constant(result, finite->is_double())};
  };
  const bool is_date = source_->form == Form::kDate;
  return terms_.Case({{when(is_date ? kLowestDay : kLowest, lowest),
                       when(is_date ? kHighestDay : kHighest, highest)}},
                     finite);
}

Term Calendar::Plus(Term term, std::int64_t number) {
  return number == 0 ? term : terms_.Apply(Op::ADD, {term, terms_.Constant(number)});
}

Term Calendar::Over(Term term, std::int64_t divisor) {
  return divisor == 1 ? term : terms_.Apply(Op::FLOOR_DIVIDE, {term, terms_.Constant(divisor)});
}

Term Calendar::Remainder(Term term, std::int64_t divisor) {
  pb::Expr* rest = Shared(terms_.Apply(Op::FLOOR_MODULO, {term}));
  rest->set_value(divisor);
  return rest;
}

Term Calendar::FirstDay(Term days, int months) {
  pb::Expr* first = Shared(terms_.Apply(Op::FIRST_DAY, {days}));
  first->set_value(months);
  return first;
}

// Years before the first have other numbers in PostgreSQL, and infinity has none.
Calendar::Instant Calendar::OnDay(Term days, Term micros) {
  return {.days = terms_.CheckRange(days, date2j(1, 1, 1) - UNIX_EPOCH_JDATE,
                                    date2j(kLastYear, 1, 1) - UNIX_EPOCH_JDATE - 1),
          .micros = micros};
}

Calendar::Instant Calendar::FromLocal(Term whole) {
  whole = CheckTime(terms_, whole);
  return {.days = Plus(Over(whole, USECS_PER_DAY), kDaysBefore2000),
          .micros = Remainder(whole, USECS_PER_DAY),
          .whole = whole};
}

Calendar::Instant Calendar::FromUtc(Term utc, Zone& zone) {
  Instant instant = FromLocal(zone.offset() == 0 ? utc : zone.ToLocal(utc));
  instant.utc = CheckTime(terms_, utc);
  return instant;
}

// A clock may skip the time, and then shows another.
Calendar::Instant Calendar::InZone(const Instant& shown, Zone& zone) {
  if (!zone.offset()) return FromUtc(zone.ToUtc(Whole(shown)), zone);
  return {.days = shown.days, .micros = shown.micros, .whole = shown.whole};
}

Term Calendar::Whole(const Instant& instant) {
  if (instant.whole != nullptr) return instant.whole;
  const Term midnight = terms_.Times(Plus(instant.days, -kDaysBefore2000), USECS_PER_DAY);
  return instant.micros != nullptr ? terms_.Apply(Op::ADD, {midnight, instant.micros}) : midnight;
}

Term Calendar::Utc(const Instant& instant, Zone& zone) {
  return instant.utc != nullptr ? instant.utc : Plus(Whole(instant), -zone.offset().value_or(0));
}

Calendar::Instant Calendar::InstantOf(Node* node) {
  if (const auto computed = DependsOnFacts(node) ? Computed(node) : std::nullopt) return *computed;
  source_ = compiler_.ValueOf(node);
  const Term term = source_->term;
  if (exprType(node) == DATEOID) return OnDay(term, nullptr);
  if (term->op() == Op::CONSTANT && !TIMESTAMP_NOT_FINITE(term->value()) && HasEvenDays(node)) {
    const std::int64_t shown = term->value() + (IsZoned(node) ? session_.offset().value_or(0) : 0);
    if (shown % USECS_PER_DAY == 0)
      return OnDay(terms_.Constant((shown / USECS_PER_DAY) + kDaysBefore2000), nullptr);
  }
  return IsZoned(node) ? FromUtc(term, session_) : FromLocal(term);
}

// Months are added first, then days, and then the time. In a zone, each of the first two moves the
// clock and finds its instant again, unless it is 0.
Calendar::Instant Calendar::Shifted(Node* time, Node* interval, int sign) {
  Instant at = InstantOf(time);
  const Operand span = compiler_.ValueOf(interval);
  if (span.term->op() != Op::CONSTANT || span.form != Form::kListed ||
      INTERVAL_NOT_FINITE(DatumGetIntervalP(Decode(span, span.term->value())))) {
    source_.reset();
  }
  const IntervalParts parts = PartsOf(terms_, span);
  for (const auto& [op, part] : {std::pair(Op::ADD_MONTHS, parts.months), {Op::ADD, parts.days}}) {
    if (part == nullptr) continue;
    const Instant moved =
        op == Op::ADD && at.whole != nullptr
            ? FromLocal(terms_.Apply(op, {at.whole, terms_.Times(part, sign * USECS_PER_DAY)}))
            : OnDay(terms_.Apply(op, {at.days, terms_.Times(part, sign)}), at.micros);
    at = HasEvenDays(time) ? moved
                           : FromUtc(terms_.If(terms_.InSet(part, RangeSet(0, 0)), at.utc,
                                               session_.ToUtc(Whole(moved))),
                                     session_);
  }
  if (parts.micros == nullptr) return at;
  const Term micros = terms_.Times(parts.micros, sign);
  return HasEvenDays(time) ? FromLocal(terms_.Apply(Op::ADD, {Whole(at), micros}))
                           : FromUtc(terms_.Apply(Op::ADD, {at.utc, micros}), session_);
}

// Within a day PostgreSQL keeps the instant's offset, and otherwise it finds that of the result.
std::optional<Calendar::Instant> Calendar::Truncated(std::string_view unit, Node* time,
                                                     Zone* other_zone) {
  const auto* clock = std::ranges::find(kClockUnits, unit, [](auto entry) { return entry.first; });
  const auto* period =
      std::ranges::find(kMonthsInUnits, unit, [](auto entry) { return entry.first; });
  if (clock == kClockUnits.end() && period == kMonthsInUnits.end()) return std::nullopt;
  Zone& zone = other_zone != nullptr ? *other_zone : session_;
  Instant at = InstantOf(time);
  if (other_zone != nullptr) at = FromUtc(Utc(at, session_), zone);
  if (period != kMonthsInUnits.end()) {
    // 1970 began on a Thursday.
    if (unit == "week") at = OnDay(Plus(terms_.Times(Over(Plus(at.days, 3), 7), 7), -3), nullptr);
    at = {period->second > 0 ? FirstDay(at.days, period->second) : at.days};
    if (IsZoned(time)) at = InZone(at, zone);
  } else if (IsZoned(time) && !zone.offset()) {
    at = FromUtc(terms_.Apply(Op::SUBTRACT, {at.utc, Remainder(at.whole, clock->second)}), zone);
  } else if (at.micros != nullptr) {
    at = FromLocal(terms_.Times(Over(Whole(at), clock->second), clock->second));
  }
  return other_zone != nullptr ? FromUtc(Utc(at, zone), session_) : at;
}

// date_bin(stride, time, origin)
std::optional<Calendar::Instant> Calendar::Binned(const List* args) {
  const auto* stride = As<Const>(Nth(args, 0));
  const auto* origin = As<Const>(Nth(args, 2));
  if (stride == nullptr || origin == nullptr || stride->constisnull || origin->constisnull)
    return std::nullopt;
  const Interval& span = *DatumGetIntervalP(stride->constvalue);
  const Int128 length = (Int128{span.day} * USECS_PER_DAY) + span.time;
  const std::int64_t start = DatumGetTimestamp(origin->constvalue);
  if (span.month != 0 || length <= 0 || length > kHighest || TIMESTAMP_NOT_FINITE(start) ||
      std::abs(span.day) > kHighest / USECS_PER_DAY) {
    return std::nullopt;
  }
  const auto width = static_cast<std::int64_t>(length);
  const bool is_zoned = IsZoned(Nth(args, 1));
  const Instant at = InstantOf(Nth(args, 1));
  const Term since = Plus(is_zoned ? Utc(at, session_) : Whole(at), -start);
  const Term binned = Plus(terms_.Times(Over(since, width), width), start);
  return is_zoned ? FromUtc(binned, session_) : FromLocal(binned);
}

std::optional<Calendar::Instant> Calendar::InNamedZone(Node* name, Node* time) {
  std::optional<Zone> zone = Zone::Named(terms_, name, compiler_.has_overflowed());
  if (!zone) return std::nullopt;
  const Instant at = InstantOf(time);
  return IsZoned(time) ? FromLocal(zone->ToLocal(Utc(at, session_)))
                       : FromUtc(zone->ToUtc(Whole(at)), session_);
}

std::optional<Calendar::Instant> Calendar::Computed(Node* node) {
  const auto [name, args] = CallOf(node);
  if (args == NIL || !IsTime(node)) return std::nullopt;
  Node* first = Nth(args, 0);
  if (list_length(args) == 1) {
    if (!IsTime(first) || (name != "date" && name != "timestamp" && name != "timestamptz"))
      return std::nullopt;
    const Instant at = InstantOf(first);
    if (name == "date") return Instant{at.days};
    return name == "timestamp" ? Instant{at.days, at.micros, at.whole} : InZone(at, session_);
  }
  Node* second = Nth(args, 1);
  if (list_length(args) == 3) {
    if (name == "date_bin") return Binned(args);
    std::optional<Zone> zone =
        name == "date_trunc"
            ? Zone::NamedForTruncating(terms_, Nth(args, 2), compiler_.has_overflowed())
            : std::nullopt;
    return zone ? Truncated(UnitOf(first), second, &*zone) : std::nullopt;
  }
  if (name == "date_trunc") return Truncated(UnitOf(first), second, nullptr);
  if (name == "timezone") return InNamedZone(first, second);
  if ((name == "+" || name == "-") && IsTime(first) && exprType(second) == INTERVALOID)
    return Shifted(first, second, name == "+" ? 1 : -1);
  return std::nullopt;
}

// For a day that the month has in every year.
std::optional<Operand> Calendar::MadeDate(const List* args) {
  const Term month = compiler_.ValueOf(Nth(args, 1)).term;
  const Term day = compiler_.ValueOf(Nth(args, 2)).term;
  const bool has_month =
      month->op() == Op::CONSTANT && month->value() >= 1 && month->value() <= MONTHS_PER_YEAR;
  const int base = has_month ? static_cast<int>(month->value()) : 1;
  if (day->op() != Op::CONSTANT || day->value() < 1 ||
      day->value() > day_tab[0][has_month ? base - 1 : 1])
    return std::nullopt;
  const Term year = terms_.CheckRange(compiler_.ValueOf(Nth(args, 0)).term, 1, kLastYear);
  Term months = terms_.Times(Plus(year, -kEpochYear), MONTHS_PER_YEAR);
  if (!has_month)
    months =
        terms_.Apply(Op::ADD, {months, Plus(terms_.CheckRange(month, 1, MONTHS_PER_YEAR), -1)});
  const Term start =
      terms_.Constant(date2j(kEpochYear, base, static_cast<int>(day->value())) - UNIX_EPOCH_JDATE);
  return Operand{
      .term = terms_.Apply(Op::ADD_MONTHS, {start, months}), .type = DATEOID, .form = Form::kDate};
}

Operand Calendar::AsValue(const Instant& instant, Oid type) {
  if (type == DATEOID) {
    return {.term = UnlessInfinite(instant.days, kLowestDay, kHighestDay),
            .type = type,
            .form = Form::kDate,
            .may_be_infinite = minds_infinities_};
  }
  const Term time = type == TIMESTAMPOID ? Whole(instant) : Utc(instant, session_);
  return {.term = UnlessInfinite(time, kLowest, kHighest), .type = type};
}

std::optional<Operand> Calendar::SpanOf(Node* node) {
  if (exprType(node) != INTERVALOID || !DependsOnFacts(node)) return std::nullopt;
  const auto [name, args] = CallOf(node);
  if (name == "-" && list_length(args) == 2 && IsStamp(exprType(Nth(args, 0)))) {
    const Term later = compiler_.ValueOf(Nth(args, 0)).term;
    return Difference(terms_, later, compiler_.ValueOf(Nth(args, 1)).term, MindsInfinities(node));
  }
  const auto* column = As<Var>(node);
  const bool may_be_span = column != nullptr
                               ? column->varno == kStepVarno
                               : (IsA(node, MinMaxExpr) || AsChoices(node)) && ReadsTimes(node);
  if (!may_be_span) return std::nullopt;
  const Operand operand = compiler_.ValueOf(node);
  return operand.form == Form::kSpan ? std::optional(operand) : std::nullopt;
}

std::optional<Operand> Calendar::ValueOf(Node* node) {
  const auto [name, args] = CallOf(node);
  if (args == NIL) return std::nullopt;
  const Oid type = exprType(node);
  minds_infinities_ = MindsInfinities(node);
  if (name == "make_date") return MadeDate(args);
  if (name == "extract" || name == "date_part") return Extracted(args, type);
  if (type == INTERVALOID) return SpanOf(node);
  if (list_length(args) == 1 && IsStamp(exprType(Nth(args, 0)))) {
    if (name == "isfinite") {
      const Term time = compiler_.ValueOf(Nth(args, 0)).term;
      const Term is_finite = terms_.InSet(time, RangeSet(kLowest + 1, kHighest - 1));
      return Operand{.term = terms_.Boolean(is_finite, IsInfinite(terms_, time)), .type = type};
    }
    if (name == "time") {
      const Term clock = Remainder(Whole(InstantOf(Nth(args, 0))), USECS_PER_DAY);
      return Operand{.term = UnlessInfinite(clock, Value(), Value()), .type = type};
    }
  }
  return Computed(node).transform([&](const Instant& instant) { return AsValue(instant, type); });
}

std::optional<Operand> Calendar::WholeDay(Node* node) {
  if (exprType(node) == DATEOID) return compiler_.ValueOf(node);
  if (!HasEvenDays(node) || MindsInfinities(node)) return std::nullopt;
  const std::optional<Instant> instant = DependsOnFacts(node) ? Computed(node) : InstantOf(node);
  if (!instant || instant->micros != nullptr) return std::nullopt;
  return Operand{.term = instant->days, .type = DATEOID, .form = Form::kDate};
}

// PostgreSQL compares times as the wider type. A date and a timestamp are left to AsTimestamp.
std::optional<std::pair<Term, Term>> Calendar::Compared(Node* left, Node* right) {
  if (exprType(left) == INTERVALOID && exprType(right) == INTERVALOID) {
    const std::optional<Operand> first = SpanOf(left);
    const std::optional<Operand> second = SpanOf(right);
    if (!first && !second) return std::nullopt;
    return std::pair{LengthOf(terms_, first ? *first : compiler_.ValueOf(left)),
                     LengthOf(terms_, second ? *second : compiler_.ValueOf(right))};
  }
  if (!IsTime(left) || !IsTime(right) || exprType(left) == exprType(right)) return std::nullopt;
  const Oid type = IsZoned(left) || IsZoned(right) ? TIMESTAMPTZOID : TIMESTAMPOID;
  if (type == TIMESTAMPOID && (DependsOnFacts(right) || exprType(left) != type))
    return std::nullopt;
  const auto widened = [&](Node* side) -> Term {
    if (!DependsOnFacts(side)) {
      const std::optional<Value> time = Widened(side, type);
      return time ? terms_.Constant(*time) : nullptr;
    }
    if (exprType(side) == type) return compiler_.ValueOf(side).term;
    minds_infinities_ = MindsInfinities(side);
    return AsValue(InZone(InstantOf(side), session_), type).term;
  };
  const Term second = widened(right);
  return second != nullptr ? std::optional(std::pair(widened(left), second)) : std::nullopt;
}

}  // namespace shellcube::postgres
