// Parquet's timestamps, and those that programs write as text.
#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>
#include <string_view>

#include "load/cells.h"

namespace shellcube::load {

// One with no zone counts as UTC. Requires: the cell is a timestamp.
absl::Time TimeOf(std::string_view cell, const CellType& type);

// In its own zone, whose offset follows. It always has a time of day, and no fraction ends in a
// zero, so the text sorts as the clock does and is the same in every unit. Requires: likewise.
std::string RenderTimestamp(std::string_view cell, const CellType& type);

// Such as 2026-01-31, 2026-01-31 09:00:00.000 or 2026-01-31T09:00:00+01. With no offset, it is in
// the type's zone.
std::optional<absl::Time> ParseTimestamp(std::string_view text, const CellType& type);

// By a name such as Europe/Berlin, or an offset such as +01:00.
std::optional<absl::TimeZone> FindZone(std::string_view name);

}  // namespace shellcube::load
