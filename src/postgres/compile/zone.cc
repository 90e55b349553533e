#include "postgres/compile/zone.h"

#include "postgres/compile/evaluate.h"
#include "postgres/compile/operand.h"

extern "C" {
#include <pgtime.h>
#include <utils/datetime.h>
}

namespace shellcube::postgres {
namespace {

// Most facts lie within these years, whose table is a tenth of the whole.
constexpr int kFirstUsualYear = 1970;
constexpr int kEndOfUsualYears = 2040;
// Every zone follows one rule from 2100 on, so by this year it has been through a whole cycle.
constexpr int kEndOfFirstCycle = 2500;
constexpr int kEndOfYears = 294'276;

std::int64_t StartOf(int year) {
  return (date2j(year, 1, 1) - POSTGRES_EPOCH_JDATE) * USECS_PER_DAY;
}

pg_time_t SecondsOf(std::int64_t time) {
  return (time / USECS_PER_SEC) + (std::int64_t{kDaysBefore2000} * SECS_PER_DAY);
}

std::int64_t TimeAt(pg_time_t seconds) {
  return (seconds - (std::int64_t{kDaysBefore2000} * SECS_PER_DAY)) * USECS_PER_SEC;
}

// The seconds that PostgreSQL adds to convert that time.
std::int64_t ShiftAt(pg_time_t seconds, pg_tz* rules, const char* abbreviation, bool to_local) {
  if (int is_summer = 0; to_local) {
    return abbreviation != nullptr
               ? -DetermineTimeZoneAbbrevOffsetTS(TimeAt(seconds), abbreviation, rules, &is_summer)
               : pg_localtime(&seconds, rules)->tm_gmtoff;
  }
  pg_tm shown{};
  fsec_t fraction = 0;
  timestamp2tm(TimeAt(seconds), nullptr, &shown, &fraction, nullptr, nullptr);
  return abbreviation != nullptr ? DetermineTimeZoneAbbrevOffset(&shown, abbreviation, rules)
                                 : DetermineTimeZoneOffset(&shown, rules);
}

}  // namespace

Term CheckTime(Terms& terms, Term time) {
  return terms.CheckRange(time, StartOf(1), StartOf(kEndOfYears) - 1);
}

Zone::Zone(Terms& terms, pg_tz* rules, bool is_whole)
    : terms_(&terms), rules_(rules), is_whole_(is_whole) {
  if (long seconds = 0; pg_get_timezone_offset(rules, &seconds)) offset_ = seconds * USECS_PER_SEC;
}

std::optional<Zone> Zone::Named(Terms& terms, Node* name, bool is_whole) {
  const auto* given = As<Const>(name);
  if (given == nullptr || given->constisnull) return std::nullopt;
  if (given->consttype == INTERVALOID) {
    const Interval& east = *DatumGetIntervalP(given->constvalue);
    if (east.month != 0 || east.day != 0 || east.time / USECS_PER_DAY != 0) return std::nullopt;
    return Zone(terms, pg_tzset_offset(-east.time / USECS_PER_SEC), is_whole);
  }
  if (given->consttype != TEXTOID || TextOf(given->constvalue).size() > TZ_STRLEN_MAX)
    return std::nullopt;
  int kind = TZNAME_DYNTZ;
  int seconds = 0;
  pg_tz* rules = nullptr;
  const char* text = CString(TextOf(given->constvalue));
  if (!Succeeds([&] { kind = DecodeTimezoneName(text, &seconds, &rules); })) return std::nullopt;
  Zone zone(terms, kind == TZNAME_FIXED_OFFSET ? pg_tzset_offset(-seconds) : rules, is_whole);
  if (kind == TZNAME_DYNTZ) zone.abbreviation_ = text;
  return zone;
}

std::optional<Zone> Zone::NamedForTruncating(Terms& terms, Node* name, bool is_whole) {
  std::optional<Zone> zone = Named(terms, name, is_whole);
  if (zone) zone->abbreviation_ = nullptr;
  return zone;
}

Term Zone::ToLocal(Term utc) { return Shift(utc, true); }

Term Zone::ToUtc(Term local) { return Shift(local, false); }

Term Zone::Shift(Term time, bool to_local) {
  time = offset_ || is_whole_
             ? CheckTime(*terms_, time)
             : terms_->CheckRange(time, StartOf(kFirstUsualYear), StartOf(kEndOfUsualYears) - 1);
  if (offset_ == 0) return time;
  if (offset_)
    return terms_->Apply(pb::Expr::ADD, {time, terms_->Constant(to_local ? *offset_ : -*offset_)});
  pb::Expr* shift = Shared(terms_->Apply(pb::Expr::SHIFT_ZONE, {time}));
  shift->unsafe_arena_set_allocated_map(Changes(to_local, shift->GetArena()));
  if (is_whole_) shift->set_value(StartOf(kEndOfFirstCycle));
  return shift;
}

// PostgreSQL is asked at each time at which its answer can change. To convert a local time, it
// finds the first change after the day before, and compares both readings with that.
pb::ValueMap* Zone::Changes(bool to_local, google::protobuf::Arena* arena) const {
  const pg_time_t start = SecondsOf(StartOf(is_whole_ ? 1 : kFirstUsualYear)) - (3L * SECS_PER_DAY);
  const pg_time_t end =
      SecondsOf(StartOf(is_whole_ ? kEndOfFirstCycle : kEndOfUsualYears)) + (3L * SECS_PER_DAY);
  Vector<pg_time_t> times{start};
  long before = 0;
  long after = 0;
  int is_summer = 0;
  for (pg_time_t now = start, next = 0;
       now < end &&
       pg_next_dst_boundary(&now, &before, &is_summer, &next, &after, &is_summer, rules_) == 1 &&
       next > now;
       now = next) {
    if (to_local) {
      // An abbreviation that the zone's data lacks goes by the local time, which may be repeated.
      times.insert(times.end(), {next, next + after - before, next + before - after,
                                 next + SECS_PER_DAY - after});
    } else {
      times.insert(times.end(), {next + before, next + after, next + SECS_PER_DAY});
    }
  }
  std::ranges::sort(times);
  auto& changes = *google::protobuf::Arena::Create<pb::ValueMap>(arena);
  for (const pg_time_t time : times) {
    const std::int64_t shift = ShiftAt(time, rules_, abbreviation_, to_local) * USECS_PER_SEC;
    if (!changes.to().empty() && shift == *changes.to().rbegin()) continue;
    changes.add_from(TimeAt(time));
    changes.add_to(shift);
  }
  return &changes;
}

}  // namespace shellcube::postgres
