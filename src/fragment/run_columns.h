// Reads one column of a run as plain values, and nothing else of it.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "fragment/run.h"

namespace shellcube::fragment {

// Each row's value, in the order of Run::Decode. They are all NULL if the run has no such column.
// Only `some` rows, unless that is empty. Requires: they ascend.
Result<Column> ColumnOf(const Run& run, ColumnId id, std::span<const std::uint32_t> some = {});

// The values of the entity or of a level, which may repeat, without reading any row. It gives
// nothing for a measure.
Result<std::optional<Column>> ValuesOf(const Run& run, ColumnId id);

}  // namespace shellcube::fragment
