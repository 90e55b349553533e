#include "load/csv/field_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "load/csv/text_stream.h"
#include "load/missing.h"

namespace shellcube::load {
namespace {

constexpr Problem kEscapesOrNot{
    .what = "has backslashes that could be escapes",
    .remedy = "Pass --escapes if the file is in PostgreSQL's text format, or else --no-escapes."};
constexpr Problem kBadEscape{.what = "has a backslash that begins no escape",
                             .remedy = "Export the file as CSV, or pass --no-escapes."};
constexpr Problem kMarkBeforeQuote{
    .what = "has a byte-order mark before a quote, as when files are joined",
    .remedy = "Remove the mark, or give the files apart, each with a header."};

bool IsOneQuotedValue(std::string_view field) {
  return field.size() >= 2 && field.ends_with('"') &&
         !absl::StrReplaceAll(field.substr(1, field.size() - 2), {{"\"\"", ""}}).contains('"');
}

// As databases write them, so that C:\data is beyond doubt.
bool HasOnlyEscapes(std::string_view value) {
  for (std::size_t at = value.find('\\'); at < value.size(); at = value.find('\\', at + 2)) {
    if (at + 1 == value.size() || !kEscapedLetters.contains(value[at + 1])) {
      return false;
    }
  }
  return true;
}

}  // namespace

FieldReader::Field FieldReader::Written(std::size_t column, std::string_view field) {
  if (!dialect_.syntax.has_quotes || !field.starts_with('"')) return Unquoted(column, field, false);
  return Unquoted(column, rewritten_ = Unquote(field), true);
}

FieldReader::Field FieldReader::Unquoted(std::size_t column, std::string_view value,
                                         bool was_quoted) {
  // Files that were joined keep their marks, which hid any quote from the parser.
  if (column == 0 && !was_quoted && value.starts_with(kByteOrderMark)) {
    while (value.starts_with(kByteOrderMark)) value.remove_prefix(kByteOrderMark.size());
    if (dialect_.syntax.has_quotes && value.starts_with('"') && !IsOneQuotedValue(value)) {
      return {value, &kMarkBeforeQuote};
    }
    return Written(column, value);
  }
  if (was_quoted && !options_.has_quotes && HoldsRows(column, value)) return {value, &kRowsOrValue};
  if (column == 0 && !was_quoted && value.starts_with('#') &&
      dialect_.comments.comments != Comments::kNone && MayBeginComment(value, options_)) {
    return {value, &kCommentOrFact};
  }
  if (dialect_.is_padded || options_.trim) {
    if (IsPaddedDash(value)) {  // Among numbers, its spaces are what casts doubt on it.
      const pb::ColumnSchema* declared = dialect_.names.Find(dialect_.columns[column].name);
      if (declared != nullptr && IsNumber(*declared)) return {value};
    }
    const bool may_have_quotes = !was_quoted && dialect_.syntax.has_quotes;
    was_quoted |= may_have_quotes && absl::StripLeadingAsciiWhitespace(value).starts_with('"');
    value = absl::StripAsciiWhitespace(value);
    if (may_have_quotes && was_quoted) value = rewritten_ = Unpadded(value);
  }
  if (const auto word = std::ranges::find(options_.nulls, value); word != options_.nulls.end())
    return {.null_word = &*word};
  if (was_quoted) return {value};
  if (MissingMarkOf(value) == MissingMark::kLikelyNull) {
    if (std::ranges::contains(options_.labels, value)) return {value};
    const bool is_null = (dialect_.quotes_all_text && value == "NA") ||
                         (options_.has_escapes == true && value == "\\N");
    return is_null ? Field() : Field{value, &kNullOrLabel};
  }
  return dialect_.may_have_escapes && value.contains('\\') ? WithBackslashes(value) : Field{value};
}

FieldReader::Field FieldReader::WithBackslashes(std::string_view value) {
  if (!options_.has_escapes) return {value, HasOnlyEscapes(value) ? &kEscapesOrNot : nullptr};
  const std::string hidden{'\\', kHiddenDelimiter};
  const std::string whole =
      absl::StrReplaceAll(value, {{hidden, std::string(1, dialect_.syntax.delimiter)}});
  return absl::CUnescape(whole, &rewritten_) ? Field{rewritten_} : Field{value, &kBadEscape};
}

// Whether the line, which begins in the first column, has codes wherever the rows do. Nothing if it
// reaches no such column but `quoted`.
std::optional<bool> FieldReader::FitsCodes(std::string_view line, std::size_t quoted) const {
  std::optional<bool> fits;
  std::size_t column = 0;
  for (const std::string_view field : absl::StrSplit(line, dialect_.syntax.delimiter)) {
    if (column != quoted && column < dialect_.has_codes.size() && dialect_.has_codes[column] &&
        !field.empty() && MissingMarkOf(field) == MissingMark::kNone) {
      if (!IsCode(field)) return false;
      fits = true;
    }
    ++column;
  }
  return fits;
}

// Whether the value would be several rows, were its quotes plain characters. Some of those rows may
// be ragged, and a line of prose may have just enough commas for one.
bool FieldReader::HoldsRows(std::size_t column, std::string_view value) const {
  const char delimiter = dialect_.syntax.delimiter;
  if (!value.contains('\n') && !value.contains('\r')) return false;
  const auto is_break = [](char c) { return c == '\n' || c == '\r'; };
  // Each quote would be a whole field, as a ditto mark is.
  if ((value.front() == delimiter || is_break(value.front())) &&
      (column == 0 ? is_break(value.back()) : value.back() == delimiter)) {
    return true;
  }
  const std::vector<std::string_view> lines = absl::StrSplit(value, absl::ByAnyChar("\r\n"));
  const std::size_t each = dialect_.columns.size() - 1;
  std::size_t whole = 0;  // Lines that would complete a row, and whose codes say nothing.
  bool are_all_whole = true;
  for (std::size_t i = 0; i < lines.size(); ++i) {
    const bool is_last = i + 1 == lines.size();
    if (i > 0 && !is_last && lines[i].empty()) continue;
    const std::size_t outside = (i == 0 ? column : 0) + (is_last ? each - column : 0);
    if (std::ranges::count(lines[i], delimiter) + outside != each) {
      are_all_whole = false;
      continue;
    }
    const std::optional<bool> fits = i == 0 ? std::nullopt : FitsCodes(lines[i], column);
    if (fits == true) return true;
    if (!fits) ++whole;
  }
  return are_all_whole || whole > 1;
}

}  // namespace shellcube::load
