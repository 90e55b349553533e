#include "load/timestamps.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <format>
#include <limits>

#include "cluster/runtime/process.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

constexpr std::int64_t kMicrosInSecond = 1'000'000;
constexpr std::int64_t kMicrosBefore2000 = 10'957 * kMicrosInDay;
constexpr std::int64_t kInfinity = std::numeric_limits<std::int64_t>::max();
constexpr std::int64_t kMinusInfinity = std::numeric_limits<std::int64_t>::min();

constexpr Problem kNotTime{
    .what = "is not a time",
    .remedy = "Write times as 2026-01-31 09:30:00, and any zone as an offset such as +01:00."};

constexpr Problem kSlot{.what = "has an offset that no zone has, and could be a range of times",
                        .remedy = "Declare the column text, or export its start and end apart."};
constexpr Problem kClockOrUtc{
    .what = "could be in UTC or in the column's zone, since its file doesn't say",
    .remedy =
        "If it is in UTC, make that the column's zone under [zones]. Otherwise export the times as "
        "text, or in Parquet's 64-bit form."};

struct Clock {
  std::int64_t micros = 0;  // Since midnight.
  std::optional<std::int64_t> offset_s;
};

// Takes a number of one or two digits from the front. Gives -1 if there are fewer than `least`.
int TakeDigits(std::string_view& text, std::size_t least) {
  int number = 0;
  std::size_t size = 0;
  for (; size < 2 && size < text.size() && absl::ascii_isdigit(text[size]); ++size)
    number = (10 * number) + (text[size] - '0');
  text.remove_prefix(size);
  return size < least ? -1 : number;
}

// Such as Z, UTC, +01, +0100, GMT-03:30 or +00:53:28.
std::optional<std::int64_t> ParseOffset(std::string_view text) {
  if (text == "Z" || text == "z") return 0;
  if (!absl::ConsumePrefix(&text, "UTC")) absl::ConsumePrefix(&text, "GMT");
  if (text.empty()) return 0;
  const bool is_west = absl::ConsumePrefix(&text, "-");
  if (!is_west && !absl::ConsumePrefix(&text, "+")) return std::nullopt;
  constexpr int kMostHours = 15;
  const int hours = TakeDigits(text, 1);
  if (hours < 0 || hours > kMostHours) return std::nullopt;
  std::int64_t seconds = std::int64_t{3600} * hours;
  for (const std::int64_t unit : {60, 1}) {
    if (text.empty()) break;
    absl::ConsumePrefix(&text, ":");
    const int part = TakeDigits(text, 2);
    if (part < 0 || part >= 60) return std::nullopt;
    seconds += unit * part;
  }
  return text.empty() ? std::optional(is_west ? -seconds : seconds) : std::nullopt;
}

Parsed<std::int64_t> TakeFraction(std::string_view& text) {
  std::int64_t micros = 0;
  if (!absl::ConsumePrefix(&text, ".") && !absl::ConsumePrefix(&text, ",")) return micros;
  for (std::int64_t unit = kMicrosInSecond; !text.empty() && absl::ascii_isdigit(text[0]);
       text.remove_prefix(1)) {
    unit /= 10;
    if (unit == 0 && text[0] != '0') return std::unexpected(kPastMicroseconds);
    micros += unit * (text[0] - '0');
  }
  return micros;
}

Parsed<Clock> ParseClock(std::string_view text) {
  if (text.empty()) return Clock();
  std::int64_t hour = TakeDigits(text, 1);
  const std::int64_t minute = absl::ConsumePrefix(&text, ":") ? TakeDigits(text, 2) : -1;
  const bool has_seconds = absl::ConsumePrefix(&text, ":");
  const std::int64_t second = has_seconds ? TakeDigits(text, 2) : 0;
  const Parsed<std::int64_t> fraction = has_seconds ? TakeFraction(text) : 0;
  if (!fraction) return std::unexpected(fraction.error());
  // Some locales put a narrow space before AM.
  if (!absl::ConsumePrefix(&text, " ")) absl::ConsumePrefix(&text, "\u202f");
  if (text.size() >= 2 && absl::ascii_tolower(text[1]) == 'm' &&
      std::string_view("AaPp").contains(text[0])) {
    if (hour < 1 || hour > 12) return std::unexpected(kNotTime);
    hour = (hour % 12) + (absl::ascii_tolower(text[0]) == 'p' ? 12 : 0);
    text = absl::StripLeadingAsciiWhitespace(text.substr(2));
  }
  const Clock clock{
      .micros = (((((hour * 60) + minute) * 60) + second) * kMicrosInSecond) + *fraction,
      .offset_s = text.empty() ? std::nullopt : ParseOffset(text)};
  if (hour < 0 || minute < 0 || minute >= 60 || second < 0 || second >= 60 ||
      clock.micros > kMicrosInDay || (!text.empty() && !clock.offset_s)) {
    return std::unexpected(kNotTime);
  }
  return clock;
}

// Since 1980, every zone in the west has been whole or half hours behind. A program may be set to
// any of those, but a time that could be a slot needs one that a place has had.
bool MayBeBehindBy(std::int64_t seconds, std::string_view clock) {
  if (seconds % 1800 != 0) return false;
  constexpr std::int64_t kHoursWithAHalf[] = {1, 2, 3, 4, 8, 9};
  const std::int64_t hours = seconds / 3600;
  const bool is_real =
      seconds % 3600 == 0 ? hours <= 12 : std::ranges::contains(kHoursWithAHalf, hours);
  return is_real || !MayBeSlot(clock);
}

// Finding one takes a lock, and a thread converts one column at a time.
std::optional<absl::TimeZone> ZoneOf(const pb::ColumnSchema& column) {
  thread_local std::string name;
  thread_local std::optional<absl::TimeZone> zone;
  if (name != column.zone()) zone = FindZone(name = column.zone());
  return name.empty() ? std::nullopt : zone;
}

// The instant at which the column's zone shows a time. Both count from 1970.
Parsed<absl::Time> InstantAt(absl::Time shown, const pb::ColumnSchema& column) {
  const std::optional<absl::TimeZone> zone = ZoneOf(column);
  if (!zone) return std::unexpected(kLacksZone);
  const std::int64_t seconds = absl::ToUnixSeconds(shown);
  const absl::TimeZone::TimeInfo found = zone->At(absl::CivilSecond() + seconds);
  if (found.kind == absl::TimeZone::TimeInfo::UNIQUE)
    return found.pre + (shown - absl::FromUnixSeconds(seconds));
  return std::unexpected(
      Problem{.what = found.kind == absl::TimeZone::TimeInfo::SKIPPED
                          ? "was skipped when the clocks of the column's zone went forward"
                          : "came twice when the clocks of the column's zone went back",
              .remedy = "Export the times with their offsets, or in UTC."});
}

// `micros` count from 1970, in UTC if the time is an instant, and otherwise on its own clock.
Parsed<Value> Stored(std::int64_t micros, bool is_instant, const pb::ColumnSchema& column) {
  // The years 1 to 9999, in any zone.
  constexpr std::int64_t kFirst = -719'163 * kMicrosInDay;
  constexpr std::int64_t kEnd = 2'932'898 * kMicrosInDay;
  if (micros < kFirst || micros >= kEnd) {
    return std::unexpected(Problem{.what = "is not within the years 1 to 9999"});
  }
  if (is_instant == (column.type() == pb::TYPE_TIMESTAMPTZ)) return micros - kMicrosBefore2000;
  if (is_instant) return std::unexpected(kHasZone);
  return InstantAt(absl::FromUnixMicros(micros), column).transform([](absl::Time instant) -> Value {
    return absl::ToUnixMicros(instant) - kMicrosBefore2000;
  });
}

std::string RenderTime(absl::Time time, const std::optional<absl::TimeZone>& zone) {
  return absl::FormatTime(zone ? "%E4Y-%m-%d %H:%M:%E*S%Ez" : "%E4Y-%m-%d %H:%M:%E*S", time,
                          zone.value_or(absl::UTCTimeZone()));
}

}  // namespace

absl::Time TimeOf(std::string_view cell, const CellType& type) {
  const auto ticks = NumberIn<std::int64_t>(cell);
  if (type.scale == 3) return absl::FromUnixMillis(ticks);
  if (type.scale == 6) return absl::FromUnixMicros(ticks);
  if (cell.size() == sizeof ticks) return absl::FromUnixNanos(ticks);
  constexpr std::int64_t kJulianDayOf1970 = 2'440'588;
  const std::int64_t day = NumberIn<std::int32_t>(cell.substr(sizeof ticks)) - kJulianDayOf1970;
  return absl::FromUnixNanos(ticks) + absl::Hours(24 * day);
}

bool IsInfiniteTime(std::string_view cell, const CellType& type) {
  if (type.kind != CellType::kTimestamp || cell.size() != sizeof(std::int64_t)) return false;
  const auto ticks = NumberIn<std::int64_t>(cell);
  return (ticks == kInfinity || ticks == -kInfinity);
}

std::string RenderTimestamp(std::string_view cell, const CellType& type) {
  return RenderTime(TimeOf(cell, type), type.zone);
}

std::optional<absl::Time> ParseTimestamp(std::string_view text, const CellType& type) {
  for (const std::string_view format : {"%Y-%m-%d %H:%M:%E*S", "%Y-%m-%d %H:%M:%E*S%Ez", "%Y-%m-%d",
                                        "%Y-%m-%d%ET%H:%M:%E*S", "%Y-%m-%d%ET%H:%M:%E*S%Ez"}) {
    absl::Time time;
    if (absl::ParseTime(format, text, type.zone.value_or(absl::UTCTimeZone()), &time, nullptr)) {
      return time;
    }
  }
  return std::nullopt;
}

Parsed<Value> ConvertTimestamp(std::string_view cell, const CellType& type,
                               const pb::ColumnSchema& column) {
  std::int64_t micros = NumberIn<std::int64_t>(cell);
  if (IsInfiniteTime(cell, type)) return micros > 0 ? kInfinity : kMinusInfinity;
  if (type.scale == 9 && micros % 1000 != 0) return std::unexpected(kPastMicroseconds);
  if (type.scale != 6) micros = absl::ToUnixMicros(TimeOf(cell, type));
  if (type.may_be_clock && column.type() == pb::TYPE_TIMESTAMP)
    return Stored(micros, false, column);
  const Parsed<Value> value = Stored(micros, type.zone.has_value(), column);
  if (value && type.may_be_clock && !column.zone().empty() &&
      Stored(micros, false, column).value_or(Value()) != *value) {
    return std::unexpected(kClockOrUtc);
  }
  return value;
}

Parsed<Value> TimeOnDay(std::int64_t day, std::string_view clock, const pb::ColumnSchema& column) {
  return ParseClock(clock).and_then([&](const Clock& read) -> Parsed<Value> {
    constexpr std::int64_t kFirstDayOf1980 = 3652;
    const std::int64_t offset_s = read.offset_s.value_or(0);
    if (day >= kFirstDayOf1980 && offset_s < 0 && !MayBeBehindBy(-offset_s, clock))
      return std::unexpected(kSlot);
    return Stored((day * kMicrosInDay) + read.micros - (offset_s * kMicrosInSecond),
                  read.offset_s.has_value(), column);
  });
}

std::optional<WrittenTime> WrittenOnDay(std::int64_t day, std::string_view clock) {
  const Parsed<Clock> read = ParseClock(clock);
  if (!read) return std::nullopt;
  const std::int64_t shown = (day * kMicrosInDay) + read->micros;
  const auto in_utc = [&](std::int64_t offset_s) { return shown - (offset_s * kMicrosInSecond); };
  return WrittenTime{.shown = shown, .instant = read->offset_s.transform(in_utc)};
}

bool MayBeSlot(std::string_view text) {
  const std::size_t dash = text.rfind('-');
  if (dash == std::string_view::npos) return false;
  const std::string_view start = text.substr(0, dash);
  const std::string_view end = text.substr(dash + 1);
  if (std::ranges::count(start, ':') != std::ranges::count(end, ':')) return false;
  // Programs that leave out the seconds put a T before the time. People's slots may pass noon or
  // midnight.
  const std::size_t mark = start.find_last_of("T ");
  if (mark == std::string_view::npos || start[mark] != 'T') return true;
  const Parsed<Clock> from = ParseClock(start.substr(mark + 1));
  const Parsed<Clock> to = ParseClock(end);
  if (!from || !to) return false;
  // A night's shift lasts up to half a day.
  return from->micros < to->micros || from->micros - to->micros >= kMicrosInDay / 2;
}

Value InfinityNamed(std::string_view text) {
  const bool is_negative = absl::ConsumePrefix(&text, "-");
  if (!is_negative) absl::ConsumePrefix(&text, "+");
  if (!absl::EqualsIgnoreCase(text, "infinity")) return {};
  return is_negative ? kMinusInfinity : kInfinity;
}

Parsed<std::string> LabelInZone(std::string_view cell, const CellType& type,
                                const pb::ColumnSchema& column) {
  if (type.kind == CellType::kTimestamp && type.zone && !type.may_be_clock)
    return RenderTime(TimeOf(cell, type), ZoneOf(column));
  pb::ColumnSchema instants;
  instants.set_type(pb::TYPE_TIMESTAMPTZ);
  instants.set_zone(column.zone());
  return Convert(cell, type, instants).transform([&](Value micros) -> std::string {
    if (!micros || micros == kInfinity || micros == kMinusInfinity) return Render(cell, type);
    return RenderTime(absl::FromUnixMicros(*micros + kMicrosBefore2000), ZoneOf(column));
  });
}

std::optional<absl::TimeZone> FindZone(std::string_view name) {
  if (absl::EqualsIgnoreCase(name, "UTC")) return absl::UTCTimeZone();
  if (absl::Time start; absl::ParseTime("%Ez", absl::StripPrefix(name, "UTC"), &start, nullptr)) {
    return absl::FixedTimeZone(-static_cast<int>(absl::ToUnixSeconds(start)));
  }
  // The name comes from a file, and must not lead out of the folder.
  if (name.contains('.')) return std::nullopt;
  absl::TimeZone zone;
  const std::string folder = cluster::RuntimeFile("share/zoneinfo");
  if (!absl::LoadTimeZone(folder + "/" + std::string(name), &zone)) return std::nullopt;
  return zone;
}

Status CheckZones(const pb::TableSchema& schema) {
  for (const schema::ColumnRef& ref : schema::Columns(schema)) {
    if (ref.column->zone().empty() || FindZone(ref.column->zone())) continue;
    return Fail(code::kInvalid,
                std::format("column '{}' has the unknown time zone {}", ref.name(),
                            Excerpt(ref.column->zone())),
                "Give a name such as Europe/Berlin or UTC, or an offset such as +01:00.");
  }
  return {};
}

}  // namespace shellcube::load
