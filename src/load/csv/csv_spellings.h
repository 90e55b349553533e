// Finds the decimal mark and the date order of each column of a CSV file.
#pragma once

#include <arrow/csv/parser.h>

#include "load/csv/csv_dialect.h"

namespace shellcube::load {

// Sets each column's Spelling from the file's first rows. The user's word comes first. Then the
// column's format in the schema and its own values settle it, unless they disagree. Other columns
// and codes for NULL never do: they can only cast doubt on what would be assumed.
void FindSpellings(const arrow::csv::BlockParser& rows, const ReadOptions& options,
                   CsvDialect& dialect);

}  // namespace shellcube::load
