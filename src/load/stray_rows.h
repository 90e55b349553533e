// Finds rows of text that are no facts: totals, footnotes, ruled lines and further headers.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "load/source.h"

namespace shellcube::load {

struct StrayRow {
  std::size_t row = 0;
  std::string what;
  std::string remedy;
};

// A view of some rows whose every column is dictionary-coded text, as in Cells.
struct TextRows {
  std::size_t count = 0;
  std::span<const SourceColumn> columns;
  std::span<const std::size_t> id_columns;  // See MayHoldIds.
  std::function<std::span<const std::string_view>(std::size_t column)> entries_of;
  std::function<std::uint32_t(std::size_t row, std::size_t column)> code_at;

  [[nodiscard]] std::string_view At(std::size_t row, std::size_t column) const {
    return entries_of(column)[code_at(row, column)];
  }
};

// Whether the column is the entity or, with no schema, may be it.
bool MayHoldIds(const std::string& name, const pb::TableSchema* schema);

// The flags say whether the first and the last of `rows` are the file's.
std::optional<StrayRow> FindStrayRow(const TextRows& rows, const ReadOptions& options,
                                     bool begins_file, bool ends_file);

// Dashes or the like, and more of them than stand for a missing value.
bool IsRuledLine(std::string_view value);

}  // namespace shellcube::load
