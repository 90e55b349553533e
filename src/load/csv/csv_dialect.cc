#include "load/csv/csv_dialect.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <arrow/csv/parser.h>

#include <algorithm>
#include <format>

#include "load/csv/csv_header.h"
#include "load/csv/csv_spellings.h"
#include "load/missing.h"
#include "load/name_hints.h"
#include "load/stray_rows.h"

namespace shellcube::load {
namespace {

// The whole rows of `body` that have as many fields as the header.
std::unique_ptr<arrow::csv::BlockParser> ParseBody(std::string_view body,
                                                   const CsvDialect& dialect) {
  auto parser = std::make_unique<arrow::csv::BlockParser>(
      dialect.SkippingRaggedRows(), static_cast<int>(dialect.columns.size()), -1, kAnyRows);
  std::uint32_t used = 0;
  std::ignore = parser->Parse(body, &used);
  return parser;
}

// Whether any field with no quotes around it passes the test.
bool HasBareField(const arrow::csv::BlockParser& parser, const auto& test) {
  bool is_found = false;
  for (int column = 0; column < parser.num_cols() && !is_found; ++column) {
    std::ignore =
        parser.VisitColumn(column, [&](const std::uint8_t* data, std::uint32_t size, bool quoted) {
          is_found |= !quoted && test(std::string_view(reinterpret_cast<const char*>(data), size));
          return arrow::Status::OK();
        });
  }
  return is_found;
}

// Whether the header and rows make sense only if their double quotes are plain characters: each
// line is a whole row, no field is enclosed, and CSV's rules fail.
bool NeverQuotes(std::string_view lines, const CsvDialect& dialect) {
  lines = lines.substr(0, lines.find_last_of("\r\n") + 1);
  if (!lines.contains('"')) return false;
  for (const std::string_view line :
       absl::StrSplit(lines, absl::ByAnyChar("\r\n"), absl::SkipEmpty())) {
    std::size_t width = 0;
    for (const std::string_view field : absl::StrSplit(line, dialect.syntax.delimiter)) {
      if (field.size() > 1 && field.starts_with('"') && field.ends_with('"')) return false;
      ++width;
    }
    if (width != dialect.columns.size()) return false;
  }
  std::uint32_t used = 0;
  const arrow::Status parsed =
      arrow::csv::BlockParser(dialect.ParseOptions(), -1, -1, kAnyRows).Parse(lines, &used);
  return !parsed.ok() || used < lines.size() || FindTextAfterQuote(lines, dialect.syntax);
}

// Whether the rows could be in PostgreSQL's text format, which has no quotes, and no backslash that
// begins no escape. A NULL in its manner outweighs a quote.
bool CouldBeEscaped(std::string_view rows, char delimiter) {
  bool has_null = false;
  for (std::size_t at = rows.find('\\'); at < rows.size() && at + 1 < rows.size();
       at = rows.find('\\', at + 2)) {
    const char next = rows[at + 1];
    has_null |= next == 'N';
    if (next != delimiter && next != 'N' && !kEscapedLetters.contains(next)) return false;
  }
  return has_null || !(rows.starts_with('"') || rows.contains("\n\"") ||
                       rows.contains(std::string{delimiter, '"'}));
}

bool IsWord(std::string_view field) {
  constexpr std::string_view kValues[] = {"na", "nan", "inf", "true", "false"};
  return !field.empty() && field[0] != '-' && !absl::ascii_isdigit(field[0]) &&
         !std::ranges::contains(kValues, absl::AsciiStrToLower(field));
}

bool HasOnlyCodes(const arrow::csv::BlockParser& parser, int column) {
  constexpr int kEnoughValues = 64;
  int codes = 0;
  bool has_words = false;
  std::ignore = parser.VisitColumn(column, [&](const std::uint8_t* data, std::uint32_t size, bool) {
    const std::string_view field(reinterpret_cast<const char*>(data), size);
    if (size > 0 && MissingMarkOf(field) == MissingMark::kNone) {
      has_words = !IsCode(field);
      ++codes;
    }
    return has_words || codes == kEnoughValues ? arrow::Status::Cancelled("") : arrow::Status::OK();
  });
  return codes > 0 && !has_words;
}

}  // namespace

arrow::csv::ParseOptions CsvDialect::ParseOptions() const {
  arrow::csv::ParseOptions options;
  options.delimiter = syntax.delimiter;
  options.quoting = syntax.has_quotes;
  options.newlines_in_values = true;
  // In a file of one column, an empty line is a NULL.
  options.ignore_empty_lines = columns.size() != 1;
  return options;
}

arrow::csv::ParseOptions CsvDialect::SkippingRaggedRows() const {
  arrow::csv::ParseOptions options = ParseOptions();
  options.invalid_row_handler = [](const auto&) { return arrow::csv::InvalidRowResult::Skip; };
  return options;
}

Result<CsvDialect> FindDialect(std::string_view head, const ReadOptions& options,
                               const pb::TableSchema* schema) {
  if (head.substr(0, head.find_first_of("\r\n")).contains('\0')) {
    return Fail(code::kBadData, "it is neither Parquet nor UTF-8 text",
                "If it is UTF-16 with no byte-order mark, pass --encoding utf-16le.");
  }
  const CsvHeader header = SC_TRY(FindHeader(head, options, schema));
  CsvDialect dialect{
      .syntax = {.delimiter = header.delimiter, .has_quotes = options.MayHaveQuotes()},
      .body_offset = header.end,
      .has_titles = header.titles > 0,
      .names = ColumnNames(schema)};
  for (const std::string& name : header.fields) {
    if (!IsUtf8(name)) {
      return Fail(code::kBadData, std::format("the column name {} is not UTF-8", Excerpt(name)),
                  std::string(kNotUtf8.remedy));
    }
    dialect.columns.push_back(
        {.name = dialect.names.Resolve(name), .header = name, .is_spelled = true});
    if (MayHoldIds(dialect.columns.back().name, schema)) {
      dialect.id_columns.push_back(dialect.columns.size() - 1);
    }
  }
  dialect.is_padded = header.fields.size() > 1 &&
                      std::all_of(header.fields.begin() + 1, header.fields.end(),
                                  [](const std::string& name) { return name.starts_with(' '); });
  // With no entity, an empty line of the only column is a fact.
  dialect.comments = {
      .syntax = dialect.syntax,
      .width = header.fields.size(),
      .leaves_empty_lines = header.fields.size() > 1 || schema == nullptr || schema->has_entity()};
  dialect.comments.Settle(head.substr(header.end), options);
  std::string without_comments;
  if (dialect.comments.skips()) {
    without_comments = head;
    const std::span rows = std::span(without_comments).subspan(header.end);
    without_comments.resize(header.end + dialect.comments.Remove(rows, options));
    head = without_comments;
  }
  if (!options.has_quotes && !dialect.IsSurelyCsv() &&
      NeverQuotes(head.substr(header.start), dialect)) {
    dialect.syntax.has_quotes = dialect.comments.syntax.has_quotes = false;
  }
  dialect.may_have_escapes = options.has_escapes.value_or(
      !dialect.IsSurelyCsv() || CouldBeEscaped(head.substr(header.end), header.delimiter));
  const auto body = ParseBody(head.substr(header.end), dialect);
  for (int column = 0; column < body->num_cols(); ++column)
    dialect.has_codes.push_back(HasOnlyCodes(*body, column));
  dialect.quotes_all_text = header.is_all_quoted && !HasBareField(*body, IsWord);
  FindSpellings(*body, options, dialect);
  return dialect;
}

void HideEscapedDelimiters(TextBlock& block, std::string_view delimiters) {
  const std::string_view text = block.text();
  for (std::size_t at = text.find('\\'); at < text.size(); at = text.find('\\', at + 2)) {
    if (at + 1 < text.size() && delimiters.contains(text[at + 1]))
      block.data()[at + 1] = kHiddenDelimiter;
  }
}

bool IsCode(std::string_view field) {
  return std::ranges::any_of(field, absl::ascii_isdigit) &&
         !absl::StripAsciiWhitespace(field).contains(' ');
}

std::string Unpadded(std::string_view field) {
  field = absl::StripAsciiWhitespace(field);
  if (field.size() < 2 || field.front() != '"' || field.back() != '"') return std::string(field);
  return Unquote(field);
}

std::string Unquote(std::string_view field) {
  return absl::StrReplaceAll(field.substr(1, field.size() - 2), {{"\"\"", "\""}});
}

std::size_t CountLines(std::string_view text) {
  std::size_t feeds = 0;
  for (std::size_t at = text.find('\n'); at < text.size(); at = text.find('\n', at + 1)) ++feeds;
  return feeds > 0 ? feeds : std::ranges::count(text, '\r');
}

}  // namespace shellcube::load
