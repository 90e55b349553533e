#include "load/parquet/parquet_values.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <chrono>
#include <format>
#include <limits>

#include "load/stray_rows.h"
#include "load/survey/totals.h"
#include "load/timestamps.h"

namespace shellcube::load {
namespace {

// NumPy's missing time, in any unit.
constexpr std::int64_t kNotATime = std::numeric_limits<std::int64_t>::min();

// A quick test that most timestamps pass: within 285 years of 1970, and so short of the ends of
// nanoseconds.
bool IsFarFromEnds(std::string_view cell, const CellType& type) {
  constexpr std::int64_t kMillis = 9'000'000'000'000;
  const std::int64_t most = kMillis * (type.scale == 3 ? 1 : (type.scale == 6 ? 1000 : 1'000'000));
  const auto ticks = NumberIn<std::int64_t>(cell);
  return cell.size() == sizeof ticks && ticks > -most && ticks < most;
}

void Doubt(Cells& cells, Problem problem, const auto& test) {
  for (std::uint32_t code = 1; code < cells.entries.size(); ++code) {
    if (test(cells.entries[code])) cells.doubts.push_back({.code = code, .problem = problem});
  }
}

// Dates, numbers and NaN have no one spelling.
absl::flat_hash_set<std::string> SpellingsOfNulls(const CellType& type,
                                                  const ReadOptions& options) {
  pb::ColumnSchema date;
  date.set_type(pb::TYPE_DATE);
  absl::flat_hash_set<std::string> texts;
  for (const std::string& null : options.nulls) {
    const bool is_text = type.kind == CellType::kText || type.IsTime();
    texts.insert(is_text ? null : PlainNumber(null, type.spelling.decimal_mark).value_or(null));
    if (type.kind == CellType::kFloat && absl::EqualsIgnoreCase(null, "nan")) {
      texts.insert({"nan", "-nan"});
    }
    const Value day = ParseValue(null, date, type.spelling).value_or(Value());
    if (day && type.IsTime()) texts.insert(RenderDay(*day));
  }
  return texts;
}

}  // namespace

Status CheckOptionsFitParquet(const std::filesystem::path& path, const ReadOptions& options) {
  const std::string encoding = absl::AsciiStrToLower(options.encoding);
  const std::pair<std::string_view, bool> given[] = {
      {"--encoding", !encoding.empty() && encoding != "utf-8" && encoding != "utf8"},
      {"--delimiter", options.delimiter.has_value()},
      {"--header", options.header_line > 0},
      {"--quotes", options.has_quotes == true},
      {"--comments", options.has_comments == true},
      {"--escapes", options.has_escapes == true}};
  for (const auto& [option, is_given] : given) {
    if (!is_given) continue;
    return Fail(code::kInvalid,
                std::format("{} is Parquet, to which {} doesn't apply", path.string(), option),
                "Leave the option out, and give any CSV files that need it to another command.");
  }
  return {};
}

void ApplyOptions(Cells& cells, const CellType& type, const ReadOptions& options) {
  if (options.trim && type.kind == CellType::kText) {
    for (std::string_view& entry : cells.entries) entry = absl::StripAsciiWhitespace(entry);
  }
  const absl::flat_hash_set<std::string> nulls = SpellingsOfNulls(type, options);
  if (type.kind == CellType::kTimestamp) {
    std::vector<std::optional<absl::Time>> times = {absl::FromUnixNanos(kNotATime)};
    for (const std::string& null : nulls) times.push_back(ParseTimestamp(null, type));
    cells.MakeNull([&](std::string_view cell) {
      return NumberIn<std::int64_t>(cell) == kNotATime ||
             ((!nulls.empty() || !IsFarFromEnds(cell, type)) &&
              std::ranges::contains(times, std::optional(TimeOf(cell, type))));
    });
  } else if (!nulls.empty() && type.kind != CellType::kOther) {
    cells.MakeNull([&](std::string_view cell) { return nulls.contains(Render(cell, type)); });
  }
}

void DoubtEndsOfTime(Cells& cells, const CellType& type, const ReadOptions& options) {
  const auto is_end = [&](std::string_view cell) {
    if (type.kind == CellType::kDate) {
      return std::abs(DayOf(cell, type)) >= std::numeric_limits<std::int32_t>::max();
    }
    if (IsFarFromEnds(cell, type)) return false;
    // The ends of nanoseconds outlast a cast to a coarser unit.
    constexpr std::int64_t kMost = std::numeric_limits<std::int64_t>::max();
    const absl::Duration since = absl::AbsDuration(TimeOf(cell, type) - absl::UnixEpoch());
    return IsInfiniteTime(cell, type) ||
           absl::AbsDuration(since - absl::Nanoseconds(kMost)) < absl::Seconds(1);
  };
  Doubt(cells, kEndOfTime, [&](std::string_view cell) {
    return is_end(cell) && !std::ranges::contains(options.labels, Render(cell, type));
  });
}

// The two calendars agree on dates from 15 October 1582, and on each zone's times from 1900.
void DoubtEarlyDays(Cells& cells, const CellType& type) {
  using std::chrono::sys_days;
  using std::chrono::year;
  constexpr Problem kLegacy{
      .what = "is in the legacy calendar of Spark or Hive, and may stand for another day",
      .remedy =
          "Write the file again with spark.sql.parquet.datetimeRebaseModeInWrite and "
          "int96RebaseModeInWrite set to CORRECTED."};
  const sys_days first = type.kind == CellType::kDate ? year(1582) / 10 / 15 : year(1900) / 1 / 1;
  Doubt(cells, kLegacy, [&](std::string_view cell) {
    return DayOf(cell, type) < first.time_since_epoch().count();
  });
}

void DoubtNamesOfRows(Cells& cells, const ReadOptions& options) {
  constexpr std::string_view kRemedy = "Remove its row or, if it is a fact, pass it to --label.";
  const auto is_label = [&](std::string_view text) {
    return std::ranges::contains(options.labels, text);
  };
  Doubt(cells, {.what = "looks like the name of a total, and not of a fact", .remedy = kRemedy},
        [&](std::string_view text) { return IsWordForTotal(text) && !is_label(text); });
  Doubt(cells, {.what = "looks like a ruled line, and not a fact", .remedy = kRemedy},
        [&](std::string_view text) { return IsRuledLine(text) && !is_label(text); });
}

}  // namespace shellcube::load
