#include "postgres/compile/calendar.h"

extern "C" {
#include <pgtime.h>
#include <utils/datetime.h>
}
// PostgreSQL has macros with the names of these operators.
#undef YEAR
#undef MONTH
#undef DAY

namespace shellcube::postgres {
namespace {

using Op = pb::Expr;

constexpr int kEpochYear = 1970;
constexpr int kLastYear = 294'276;  // Of a timestamp.

struct Call {
  std::string_view name;
  const List* args = NIL;
};

// Of a built-in function or operator.
Call CallOf(Node* node) {
  if (const auto* operation = As<OpExpr>(node))
    return {BuiltinOperatorName(operation->opno), operation->args};
  const auto* call = As<FuncExpr>(node);
  if (call == nullptr || call->funcid >= FirstGenbkiObjectId) return {};
  return {get_func_name(call->funcid), call->args};
}

std::string_view UnitOf(Node* node) {
  const auto* unit = As<Const>(node);
  if (unit == nullptr || unit->constisnull) return {};
  char* name = CString(TextOf(unit->constvalue));
  for (char& letter : std::span(name, strlen(name)))
    letter = static_cast<char>(pg_ascii_tolower(letter));
  const std::string_view lower = name;
  return lower == "years" || lower == "months" || lower == "days"
             ? lower.substr(0, lower.size() - 1)
             : lower;
}

}  // namespace

Calendar::Calendar(Compiler& compiler) : compiler_(compiler), terms_(compiler.terms()) {
  if (long seconds = 0; pg_get_timezone_offset(session_timezone, &seconds))
    zone_offset_ = seconds * USECS_PER_SEC;
}

bool Calendar::IsTime(Node* node) const {
  const Oid type = exprType(node);
  return type == DATEOID || type == TIMESTAMPOID || (type == TIMESTAMPTZOID && zone_offset_);
}

Term Calendar::Plus(Term term, std::int64_t number) {
  return number == 0 ? term : terms_.Apply(Op::ADD, {term, terms_.Constant(number)});
}

Term Calendar::Over(Term term, std::int64_t divisor) {
  return terms_.Apply(Op::FLOOR_DIVIDE, {term, terms_.Constant(divisor)});
}

Term Calendar::Remainder(Term term, std::int64_t divisor) {
  return terms_.Apply(Op::SUBTRACT, {term, terms_.Times(Over(term, divisor), divisor)});
}

// Years before the first have other numbers in PostgreSQL, and infinity has none.
Calendar::Instant Calendar::Split(Term days, Term micros) {
  if (micros != nullptr) days = terms_.Apply(Op::ADD, {days, Over(micros, USECS_PER_DAY)});
  return {.days = terms_.CheckRange(days, date2j(1, 1, 1) - UNIX_EPOCH_JDATE,
                                    date2j(kLastYear, 1, 1) - UNIX_EPOCH_JDATE),
          .micros = micros != nullptr ? Remainder(micros, USECS_PER_DAY) : nullptr};
}

Term Calendar::Micros(Instant instant) {
  const Term midnight = terms_.Times(Plus(instant.days, -kDaysBefore2000), USECS_PER_DAY);
  return instant.micros != nullptr ? terms_.Apply(Op::ADD, {midnight, instant.micros}) : midnight;
}

Calendar::Instant Calendar::InstantOf(Node* node) {
  if (const auto computed = DependsOnFacts(node) ? Computed(node) : std::nullopt) return *computed;
  const Term term = compiler_.ValueOf(node).term;
  if (exprType(node) == DATEOID) return Split(term, nullptr);
  const std::int64_t offset = exprType(node) == TIMESTAMPTZOID ? zone_offset_.value_or(0) : 0;
  if (term->op() == Op::CONSTANT && !TIMESTAMP_NOT_FINITE(term->value()) &&
      (term->value() + offset) % USECS_PER_DAY == 0)
    return Split(terms_.Constant(((term->value() + offset) / USECS_PER_DAY) + kDaysBefore2000),
                 nullptr);
  return Split(terms_.Constant(kDaysBefore2000), Plus(term, offset));
}

// Months are added first, then days, and then the time.
Calendar::Instant Calendar::Shifted(Instant from, Node* interval, int sign) {
  const Tabulation& spans = TabulationOf(compiler_.ValueOf(interval));
  const auto part = [&](auto Interval::* field) -> Term {
    const auto of = [&](Datum span) { return std::int64_t{DatumGetIntervalP(span)->*field}; };
    const bool is_zero =
        std::ranges::all_of(spans.values, [&](SqlValue span) { return !span || of(*span) == 0; });
    return is_zero ? nullptr : terms_.Times(LookupIn(terms_, spans, false, of), sign);
  };
  if (const Term months = part(&Interval::month))
    from.days = terms_.Apply(Op::ADD_MONTHS, {from.days, months});
  const Term days = part(&Interval::day);
  from.days = terms_.Apply(
      Op::ADD, {from.days,
                days != nullptr ? days : LookupIn(terms_, spans, false, [](Datum) { return 0; })});
  if (const Term time = part(&Interval::time))
    from.micros = from.micros != nullptr ? terms_.Apply(Op::ADD, {from.micros, time}) : time;
  return Split(from.days, from.micros);
}

std::optional<Calendar::Instant> Calendar::Truncated(std::string_view unit, Node* time) {
  if (unit != "day" && unit != "week" && unit != "month" && unit != "quarter" && unit != "year")
    return std::nullopt;
  const Term days = InstantOf(time).days;
  if (unit == "day") return Instant{days};
  // 1970 began on a Thursday.
  if (unit == "week") return Split(Plus(terms_.Times(Over(Plus(days, 3), 7), 7), -3), nullptr);
  const Term first = terms_.Apply(Op::SUBTRACT, {Plus(days, 1), terms_.Apply(Op::DAY, {days})});
  if (unit == "month") return Instant{first};
  const Term months = terms_.Apply(Op::MODULO, {Plus(terms_.Apply(Op::MONTH, {days}), -1),
                                                terms_.Constant(unit == "year" ? 12 : 3)});
  return Instant{terms_.Apply(Op::ADD_MONTHS, {first, terms_.Times(months, -1)})};
}

std::optional<Calendar::Instant> Calendar::Computed(Node* node) {
  const auto [name, args] = CallOf(node);
  if (args == NIL || !IsTime(node)) return std::nullopt;
  Node* first = Nth(args, 0);
  Node* last = AsNode(llast(args));
  if (list_length(args) == 1 && IsTime(first) &&
      (name == "date" || name == "timestamp" || name == "timestamptz")) {
    const Instant instant = InstantOf(first);
    return name == "date" ? Instant{instant.days} : instant;
  }
  if (list_length(args) != 2) return std::nullopt;
  if (name == "date_trunc") return Truncated(UnitOf(first), last);
  if ((name == "+" || name == "-") && IsTime(first) && exprType(last) == INTERVALOID)
    return Shifted(InstantOf(first), last, name == "+" ? 1 : -1);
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

Term Calendar::Field(std::string_view field, Node* time) {
  const auto of = [&](Op::Op op) { return terms_.Apply(op, {InstantOf(time).days}); };
  if (field == "year") return of(Op::YEAR);
  if (field == "month") return of(Op::MONTH);
  if (field == "day") return of(Op::DAY);
  if (field == "quarter") return Over(Plus(of(Op::MONTH), 2), 3);
  if (field == "dow") return Remainder(Plus(InstantOf(time).days, 4), 7);
  return field == "isodow" ? Plus(Remainder(Plus(InstantOf(time).days, 3), 7), 1) : nullptr;
}

Term Calendar::FieldOfSpan(std::string_view field, Node* interval) {
  const auto [name, args] = CallOf(interval);
  const bool suits = name == "age" ? field == "year" || field == "month"
                                   : name == "-" && (field == "day" || field == "epoch");
  if (!suits || list_length(args) != 2 || !IsTime(Nth(args, 0)) || !IsTime(Nth(args, 1)))
    return nullptr;
  const Instant later = InstantOf(Nth(args, 0));
  const Instant earlier = InstantOf(Nth(args, 1));
  if (name == "-") {
    const Term micros = terms_.Apply(Op::SUBTRACT, {Micros(later), Micros(earlier)});
    return field == "epoch" ? micros
                            : terms_.Apply(Op::DIVIDE, {micros, terms_.Constant(USECS_PER_DAY)});
  }
  // Each month is given 32 days, so that the whole months between the two are a quotient.
  const auto stretched = [&](const Instant& instant, bool has_time) {
    const auto of = [&](Op::Op op) { return terms_.Apply(op, {instant.days}); };
    const Term months =
        terms_.Apply(Op::ADD, {terms_.Times(of(Op::YEAR), MONTHS_PER_YEAR), of(Op::MONTH)});
    const Term days = terms_.Apply(Op::ADD, {terms_.Times(months, 32), of(Op::DAY)});
    if (!has_time) return days;
    const Term midnight = terms_.Times(days, USECS_PER_DAY);
    return instant.micros != nullptr ? terms_.Apply(Op::ADD, {midnight, instant.micros}) : midnight;
  };
  const bool has_time = later.micros != nullptr || earlier.micros != nullptr;
  const Term months = terms_.Apply(
      Op::DIVIDE,
      {terms_.Apply(Op::SUBTRACT, {stretched(later, has_time), stretched(earlier, has_time)}),
       terms_.Constant(32 * (has_time ? USECS_PER_DAY : 1))});
  return terms_.Apply(field == "year" ? Op::DIVIDE : Op::MODULO,
                      {months, terms_.Constant(MONTHS_PER_YEAR)});
}

std::optional<Operand> Calendar::Extracted(const List* args, Oid type) {
  constexpr int kMicroDigits = 6;
  const std::string_view field = UnitOf(Nth(args, 0));
  Node* from = Nth(args, 1);
  Term term = IsTime(from) ? Field(field, from) : nullptr;
  if (exprType(from) == INTERVALOID) term = FieldOfSpan(field, from);
  if (term == nullptr) return std::nullopt;
  const int scale = field == "epoch" ? kMicroDigits : 0;
  if (type == NUMERICOID)
    return Operand{.term = term, .type = type, .form = Form::kNumeric, .scale = scale};
  // PostgreSQL adds up the seconds of an interval as doubles, which is exact only for whole ones.
  if (scale != 0 && !(WholeDay(Nth(CallOf(from).args, 0)) && WholeDay(Nth(CallOf(from).args, 1))))
    return std::nullopt;
  return Operand{.term = terms_.ToDouble(term, scale), .type = type, .form = Form::kDouble};
}

std::optional<Operand> Calendar::ValueOf(Node* node) {
  const auto [name, args] = CallOf(node);
  const Oid type = exprType(node);
  if (name == "make_date") return MadeDate(args);
  if (name == "extract" || name == "date_part") return Extracted(args, type);
  return Computed(node).transform([&](const Instant& instant) -> Operand {
    if (type == DATEOID) return {.term = instant.days, .type = type, .form = Form::kDate};
    return {.term = Plus(Micros(instant), type == TIMESTAMPTZOID ? -zone_offset_.value_or(0) : 0),
            .type = type};
  });
}

std::optional<Operand> Calendar::WholeDay(Node* node) {
  if (exprType(node) == DATEOID) return compiler_.ValueOf(node);
  if (!IsTime(node)) return std::nullopt;
  const std::optional<Instant> instant = DependsOnFacts(node) ? Computed(node) : InstantOf(node);
  if (!instant || instant->micros != nullptr) return std::nullopt;
  return Operand{.term = instant->days, .type = DATEOID, .form = Form::kDate};
}

}  // namespace shellcube::postgres
