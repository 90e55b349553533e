// Finds rows of a CSV file that are no facts: totals, footnotes, ruled lines and further headers.
#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "load/csv/csv_columns.h"

namespace shellcube::load {

struct StrayRow {
  std::size_t row = 0;
  std::string what;
  std::string remedy;
};

// The flags say whether the first and the last of `rows` are the file's.
// Requires: no column has been taken.
std::optional<StrayRow> FindStrayRow(const CsvColumns& rows, const CsvDialect& dialect,
                                     const ReadOptions& options, bool begins_file, bool ends_file);

// Dashes or the like, and more of them than stand for a missing value.
bool IsRuledLine(std::string_view value);

}  // namespace shellcube::load
