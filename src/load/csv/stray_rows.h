// Finds rows of a CSV file that are no facts: totals, footnotes and repeats of the header.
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

// `ends_file` says that the last of `rows` is the file's. Requires: no column has been taken.
std::optional<StrayRow> FindStrayRow(const CsvColumns& rows, const CsvDialect& dialect,
                                     const ReadOptions& options, bool ends_file);

}  // namespace shellcube::load
