// Does for a Parquet column's distinct values what FieldReader does for CSV's: applies the user's
// options, and doubts what may not mean what it seems to.
#pragma once

#include <filesystem>

#include "load/source.h"

namespace shellcube::load {

// Refuses options that could only be meant for CSV.
Status CheckOptionsFitParquet(const std::filesystem::path& path, const ReadOptions& options);

// Trims text if asked, and makes NULL of each cell that would be NULL in CSV.
void ApplyOptions(Cells& cells, const CellType& type, const ReadOptions& options);

// The ends of a type's range, which programs write for a missing or an infinite time.
// Requires: they are dates or timestamps.
void DoubtEndsOfTime(Cells& cells, const CellType& type, const ReadOptions& options);

// For a column in the legacy calendar. Requires: likewise.
void DoubtEarlyDays(Cells& cells, const CellType& type);

// For text that names its row: a word for a total, or what underlined a header.
void DoubtNamesOfRows(Cells& cells, const ReadOptions& options);

}  // namespace shellcube::load
