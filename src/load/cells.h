// A file's values as the file gives them, and their conversion to a column's type.
#pragma once

#include <absl/time/time.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "load/spelling.h"

namespace shellcube::load {

// What a cell's bytes mean. Numbers are little-endian, and as wide as the cell.
struct CellType {
  enum Kind : std::uint8_t {
    kText,
    kBoolean,
    kSigned,  // Divided by 10^scale.
    kUnsigned,
    kBigEndianDecimal,  // Divided by 10^scale.
    kFloat,
    kDate,
    kTimestamp,  // In units of 10^-scale seconds since 1970, or Parquet's 96-bit form.
    kUuid,
    kOther,  // Such as a time of day. Only its NULLs can be loaded.
  };
  Kind kind = kText;
  int scale = 0;
  Spelling spelling = {.decimal_mark = DecimalMark::kLikelyPoint};
  std::optional<absl::TimeZone> zone;  // Of a timestamp that is an instant.
  bool may_be_clock = false;  // Its writer is one of several, and some mean a clock's time.

  [[nodiscard]] bool IsTime() const { return kind == kDate || kind == kTimestamp; }
};

// One column of some rows, dictionary-coded, so that each distinct value is converted once.
struct Cells {
  static constexpr std::uint32_t kNull = 0;

  // An entry that may not mean what it seems to. A row that uses it refuses the batch.
  struct Doubt {
    std::uint32_t code = 0;
    Problem problem;
  };

  // For the rows whose entry passes the test.
  void MakeNull(const auto& test) {
    std::vector<bool> is_null(entries.size());
    for (std::size_t code = 1; code < is_null.size(); ++code) is_null[code] = test(entries[code]);
    if (!std::ranges::contains(is_null, true)) return;
    std::ranges::replace_if(codes, [&](std::uint32_t code) { return is_null[code]; }, kNull);
  }

  std::vector<std::uint32_t> codes;              // Into `entries`, for each row.
  std::vector<std::string_view> entries = {{}};  // They may be unused or repeated.
  std::vector<std::string_view> null_words;      // Those of --null that a CSV file had here.
  std::shared_ptr<const void> owner;             // Of the entries' bytes.
  std::vector<Doubt> doubts;
};

// The one that the cell begins with.
template <class T>
T NumberIn(std::string_view cell) {
  T value;
  std::memcpy(&value, cell.data(), sizeof value);
  return value;
}

// The cell as a CSV file would have it.
std::string Render(std::string_view cell, const CellType& type);
std::string RenderDay(std::int64_t day);

// Requires: it is a float.
double DoubleOf(std::string_view cell);

// Whether it is a float so large that its neighbours among the integers would be stored as it too.
// That is no id, code, count or date.
bool IsRoughFloat(std::string_view cell, const CellType& type);

inline constexpr Problem kRoughFloat{
    .what = "is too large for its kind of float, and may have been rounded",
    .remedy = "Export the column as integers or text, from where it has all its digits."};

// Days since 1970, in UTC. Requires: the cell is a date or a timestamp.
std::int64_t DayOf(std::string_view cell, const CellType& type);

// Requires: the column isn't text.
Parsed<Value> Convert(std::string_view cell, const CellType& type, const pb::ColumnSchema& column);

bool IsUtf8(std::string_view text);

inline constexpr Problem kNotUtf8{
    .what = "is not UTF-8",
    .remedy =
        "Save the file as UTF-8, or name a CSV file's encoding, as in --encoding windows-1252."};

// Refuses what PostgreSQL's text can't hold, and labels past the limit.
Parsed<void> CheckLabel(std::string_view label);

// For messages: quoted, shortened, and with any unprintable byte escaped.
std::string Excerpt(std::string_view text);

}  // namespace shellcube::load
