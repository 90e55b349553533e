// Finds a CSV file's delimiter, and its header among any titles.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "load/source.h"

namespace shellcube::load {

struct CsvHeader {
  char delimiter = ',';
  std::vector<std::string> fields;
  std::size_t start = 0;  // Offsets of its line.
  std::size_t end = 0;
  std::size_t titles = 0;  // Lines above it that aren't empty.
  bool is_all_quoted = true;
  bool is_comment = false;  // Or could be one, going by its first field.
};

// With no `schema`, only the look of a line tells that it is the header, so a doubtful one is
// refused. Errors don't name the file. Requires: as FindDialect.
Result<CsvHeader> FindHeader(std::string_view head, const ReadOptions& options,
                             const pb::TableSchema* schema);

}  // namespace shellcube::load
