// Finds how a CSV file is written, from its first bytes.
#pragma once

#include <arrow/csv/options.h>

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

#include "load/column_names.h"
#include "load/csv/comments.h"
#include "load/csv/csv_cut.h"
#include "load/csv/text_stream.h"
#include "load/source.h"

namespace shellcube::load {

// What databases write after a backslash, besides a delimiter.
inline constexpr std::string_view kEscapedLetters = "\\tnrbfv'";
inline constexpr char kHiddenDelimiter = '\0';  // No text can hold it.

// Arrow's parser otherwise stops after 100,000.
inline constexpr std::int32_t kAnyRows = std::numeric_limits<std::int32_t>::max();

// Puts kHiddenDelimiter in place of each of `delimiters` that follows a backslash, so that rows can
// be cut.
void HideEscapedDelimiters(TextBlock& block, std::string_view delimiters);

struct CsvDialect {
  CsvSyntax syntax;
  std::size_t body_offset = 0;   // Past any byte-order mark, titles and the header.
  bool is_padded = false;        // A space follows each delimiter.
  bool quotes_all_text = false;  // As R does, so NA with no quotes is no text.
  bool has_titles = false;
  bool may_have_escapes = true;  // Nothing shows that its backslashes are plain characters.
  CommentRules comments;
  std::vector<SourceColumn> columns;
  std::vector<bool> has_codes;  // For each column: whether its first values all pass IsCode.
  std::vector<std::size_t> id_columns;  // The entity or, with no schema, any that may be it.
  ColumnNames names{nullptr};

  // Databases write tabs and bars by rules of their own, but commas and semicolons by CSV's.
  [[nodiscard]] bool IsSurelyCsv() const {
    return syntax.delimiter == ',' || syntax.delimiter == ';';
  }

  [[nodiscard]] arrow::csv::ParseOptions ParseOptions() const;
  [[nodiscard]] arrow::csv::ParseOptions SkippingRaggedRows() const;
};

// The arguments are as in OpenSources. Errors don't name the file.
// Requires: if `head` is the whole file, it ends with a line break.
Result<CsvDialect> FindDialect(std::string_view head, const ReadOptions& options,
                               const pb::TableSchema* schema);

// A number, a date or an id such as P001, as against words: it has a digit, and no space inside.
bool IsCode(std::string_view field);

// Without the spaces around it, or the quotes inside those.
std::string Unpadded(std::string_view field);

// Requires: it begins and ends with a quote.
std::string Unquote(std::string_view field);

// A line break is LF, CRLF or CR.
std::size_t CountLines(std::string_view text);

}  // namespace shellcube::load
