// Reads numbers, dates and booleans as people and spreadsheets write them, and never guesses.
#pragma once

#include <cmath>
#include <cstdint>
#include <expected>
#include <limits>
#include <optional>
#include <string>
#include <string_view>

#include "base/column.h"
#include "proto/table.pb.h"

namespace shellcube::load {

enum class DateOrder : std::uint8_t { kUnknown, kDayFirst, kMonthFirst };

enum class DecimalMark : std::uint8_t {
  kUnknown,      // Both 1.234 and 1,234 are ambiguous.
  kLikelyPoint,  // Only 1,234 is.
  kPoint,
  kComma,
};

// A set of the ways in which 3/5/2024, 03.05.2024 and 3/5/2024 0:00 differ. Dates that differ so
// may come from different programs, and say nothing of each other's order.
using DateStyles = std::uint16_t;
inline constexpr DateStyles kPaddedDates = 1;    // 03
inline constexpr DateStyles kUnpaddedDates = 2;  // 3

struct Spelling {
  DecimalMark decimal_mark = DecimalMark::kUnknown;
  DateOrder date_order = DateOrder::kUnknown;
  // Of the longest id that is written in full, if it is known. See MayBeRounded.
  std::size_t plain_digits = std::numeric_limits<std::size_t>::max();
  DateStyles date_styles = std::numeric_limits<DateStyles>::max();  // Those that have `date_order`.
  bool is_assumed = false;  // Neither an option nor the column's own values have settled it.
  char delimiter = 0;       // Of the file, if the column is a CSV file's own.

  // Programs choose the delimiter that doesn't clash with their decimal mark.
  [[nodiscard]] bool HasOtherMarksDelimiter() const {
    return (decimal_mark == DecimalMark::kComma && delimiter == ',') ||
           (decimal_mark == DecimalMark::kPoint && delimiter == ';');
  }
};

// What the column's format in the schema says, which may be nothing.
Spelling DeclaredSpelling(const pb::ColumnSchema& column);

// Why a value was refused. `what` follows the value in a sentence.
struct Problem {
  std::string_view what;
  std::string_view remedy = "Correct the file.";
};

inline constexpr Problem kMayBeRounded{
    .what = "may have been rounded by a spreadsheet or another program",
    .remedy = "Export the column with all its digits."};

inline constexpr Problem kHasTimeOfDay{
    .what = "has a time of day", .remedy = "Export only the date, or declare a timestamp measure."};

template <class T>
using Parsed = std::expected<T, Problem>;

// The engine's value for a column that isn't text. Blank text is NULL.
Parsed<Value> ParseValue(std::string_view text, const pb::ColumnSchema& column, Spelling spelling);

// Both are in microseconds since 1970.
struct WrittenTime {
  std::int64_t shown = 0;               // On its own clock.
  std::optional<std::int64_t> instant;  // In UTC, if it has an offset.
};

// A date or a time as it is written, whatever column it is for.
std::optional<WrittenTime> ReadTime(std::string_view text, const Spelling& spelling);

// `value` if the column's type can hold it. A numeric is already scaled.
Parsed<Value> CheckRange(Int128 value, const pb::ColumnSchema& column);

inline bool IsNumber(const pb::ColumnSchema& column) {
  return column.type() == pb::TYPE_INTEGER || column.type() == pb::TYPE_BIGINT ||
         column.type() == pb::TYPE_NUMERIC || column.type() == pb::TYPE_DOUBLE;
}

// The number that an engine's value stands for, nearly. Requires: IsNumber(column).
class AsDouble {
 public:
  explicit AsDouble(const pb::ColumnSchema& column)
      : is_double_(column.type() == pb::TYPE_DOUBLE),
        unit_(std::pow(10.0, -1.0 * column.scale())) {}

  double operator()(std::int64_t value) const {
    return is_double_ ? DecodeDouble(value) : static_cast<double>(value) * unit_;
  }

 private:
  bool is_double_;
  double unit_;
};

// Such as 101,102 or 12 345, which could be one grouped number or several numbers.
bool HasSeparators(std::string_view text);

inline constexpr Problem kOneOrSeveral{
    .what = "could be one number or several",
    .remedy = "Give each id as an argument or a line of its own, with no separators."};

// No program writes the fraction 1.250 beside 850, but a sheet that groups thousands does.
bool HasPointAndLastZero(std::string_view text);
bool IsBareInteger(std::string_view text);
// Whether that pair casts doubt on the usual point. Sheets that group with one save no commas.
bool MayGroupWithPoints(const pb::ColumnSchema& column, char delimiter);

// Such as 007, which is a code and not a number.
bool HasLeadingZero(std::string_view text);

// Whether some decimal mark makes it a number, or some order a date or a time.
bool MayBeNumber(std::string_view text);
bool MayBeDated(std::string_view text);

// What one value proves about its writer's habits, which may be nothing.
DecimalMark DecimalMarkOf(std::string_view text);
DateOrder DateOrderOf(std::string_view text);

// None unless it is a date that begins with its day and month as numbers, in either order.
DateStyles DateStylesOf(std::string_view text);

struct ValueFormat {
  std::string_view format;    // As in pb::ColumnSchema. Empty if the value is the same in each.
  bool is_ambiguous = false;  // The opposite format would give another value.
};

// The format in which a date or a number is read. Requires: it can be read with `spelling`.
ValueFormat FormatOf(std::string_view text, bool is_date, const Spelling& spelling);

// The number with no grouping, no plus sign, and a point for its decimal mark.
Parsed<std::string> PlainNumber(std::string_view text, DecimalMark mark);

}  // namespace shellcube::load
