// Finds where CSV rows and fields end, 64 bytes at a time. It covers text that is written as
// programs write it, and says where a lexer must take over.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace shellcube::load {

struct CsvSyntax {
  char delimiter = ',';
  bool has_quotes = true;  // If not, a double quote is a character like any other.
};

// The offset just past the last line break that is outside quotes, or 0. Nothing if a quote stands
// inside an unquoted value: then only a lexer can tell. Requires: a row starts at `text`'s start.
std::optional<std::size_t> EndOfWholeRows(std::string_view text, CsvSyntax syntax);

// The offset of the first text that follows a value's closing quote, other than spaces. Lexers
// join it to the value and lose the quotes. Requires: `text` is whole rows.
std::optional<std::size_t> FindTextAfterQuote(std::string_view text, CsvSyntax syntax);

// The fields of some rows, apart from the empty ones. Each ends at a *separator*: a delimiter or a
// line break outside quotes. Separators are numbered from 0.
struct FieldList {
  struct Field {
    std::uint32_t end = 0;
    std::uint32_t separator = 0;
  };
  struct Row {
    std::uint32_t first_separator = 0;
    std::uint32_t fields_end = 0;  // Its fields follow those of the row before.
  };

  // The first stands for a field before the text, and those past the last row's mean nothing.
  std::vector<Field> fields;
  std::vector<Row> rows;
  std::size_t bytes = 0;  // Of those rows, and of the empty lines among them.

  // With its quotes. Only separators lie between two fields. Requires: index > 0.
  [[nodiscard]] std::string_view Text(const char* text, std::size_t index) const {
    const auto [end, separator] = fields[index];
    const std::uint32_t start = fields[index - 1].end + (separator - fields[index - 1].separator);
    return {text + start, end - start};
  }
};

// Stops at or a little before the first row that is cut short, that hasn't `width` fields, or that
// has a quote other than around a field or doubled inside those.
// Requires: a row starts at `text`'s start, and `width` is over 1.
void ListFields(std::string_view text, CsvSyntax syntax, std::size_t width, FieldList& list);

}  // namespace shellcube::load
