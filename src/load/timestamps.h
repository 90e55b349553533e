// Parquet's timestamps, those that programs write as text, and their values in a table.
#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "load/cells.h"

namespace shellcube::load {

inline constexpr std::int64_t kMicrosInDay = 86'400'000'000;

inline constexpr Problem kHasZone{
    .what = "has a time zone, which a timestamp would lose",
    .remedy = "Declare the column timestamptz, or export the times without a zone."};
inline constexpr Problem kLacksZone{
    .what = "doesn't say its time zone",
    .remedy = "Give the column's zone under [zones] in the schema, or declare it timestamp."};
inline constexpr Problem kPastMicroseconds{
    .what = "has more than six decimals of a second",
    .remedy = "Round the times to microseconds when exporting them."};
inline constexpr Problem kEndOfTime{
    .what = "is at the end of its type's range, and could stand for a missing or infinite time",
    .remedy = "Pass it to --null if it does, or to --label if it is a real value."};

// One with no zone counts as UTC. Requires: the cell is a timestamp.
absl::Time TimeOf(std::string_view cell, const CellType& type);

// Whether it is either end of 64 bits, as DuckDB writes the infinities.
bool IsInfiniteTime(std::string_view cell, const CellType& type);

// In its own zone, whose offset follows. It always has a time of day, and no fraction ends in a
// zero, so the text sorts as the clock does and is the same in every unit. Requires: likewise.
std::string RenderTimestamp(std::string_view cell, const CellType& type);

// Such as 2026-01-31, 2026-01-31 09:00:00.000 or 2026-01-31T09:00:00+01. With no offset, it is in
// the type's zone.
std::optional<absl::Time> ParseTimestamp(std::string_view text, const CellType& type);

// These two give the engine's value. Requires: the column is a timestamp or a timestamptz.
Parsed<Value> ConvertTimestamp(std::string_view cell, const CellType& type,
                               const pb::ColumnSchema& column);
// `day` counts from 1970. `clock` is empty, or such as 9:30 PM or 21:30:00.5+01.
Parsed<Value> TimeOnDay(std::int64_t day, std::string_view clock, const pb::ColumnSchema& column);
// Nothing unless `clock` is such a time.
std::optional<WrittenTime> WrittenOnDay(std::int64_t day, std::string_view clock);
// Nothing unless the text is "infinity", with any sign and in any case.
Value InfinityNamed(std::string_view text);

// Whether a date's time, such as 09:00-09:30, could have the end of a slot in place of an offset.
bool MayBeSlot(std::string_view text);

// The one label of an instant in a text level that has a zone, however it is written.
Parsed<std::string> LabelInZone(std::string_view cell, const CellType& type,
                                const pb::ColumnSchema& column);

// By a name such as Europe/Berlin, or an offset such as +01:00.
std::optional<absl::TimeZone> FindZone(std::string_view name);

// Refuses a schema that names an unknown zone.
Status CheckZones(const pb::TableSchema& schema);

}  // namespace shellcube::load
