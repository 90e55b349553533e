// Finds the decimal mark and the date order of each column of a CSV file.
#pragma once

#include <arrow/csv/parser.h>

#include "load/csv/csv_dialect.h"

namespace shellcube::load {

// Sets each column's Spelling from the file's first rows. The user's word comes first, then the
// column's own values, then its format in the schema, and then the other columns.
void FindSpellings(const arrow::csv::BlockParser& rows, const ReadOptions& options,
                   CsvDialect& dialect);

}  // namespace shellcube::load
