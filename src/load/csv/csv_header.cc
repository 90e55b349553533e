#include "load/csv/csv_header.h"

#include <absl/strings/ascii.h>
#include <arrow/csv/parser.h>

#include <algorithm>
#include <format>
#include <map>

#include "load/csv/csv_dialect.h"
#include "load/csv/text_stream.h"
#include "load/name_hints.h"

namespace shellcube::load {
namespace {

// A guess at the longest preamble of a report. Past it, --header names the line.
constexpr std::size_t kMostTitleLines = 50;

using Line = CsvHeader;

std::size_t Filled(const Line& line) {
  return std::ranges::count_if(line.fields,
                               [](const auto& field) { return !Unpadded(field).empty(); });
}

std::size_t NumberOf(const Line& line, std::string_view head) {
  return CountLines(head.substr(0, line.start)) + 1;
}

// The first lines that aren't empty, whatever their widths.
std::vector<Line> SplitLines(std::string_view head, std::size_t start, CsvSyntax syntax) {
  std::vector<Line> lines;
  while (lines.size() < kMostTitleLines) {
    arrow::csv::BlockParser parser(CsvDialect{.syntax = syntax}.ParseOptions(), -1, -1, 1);
    start = std::min(head.find_first_not_of("\r\n", start), head.size());
    std::uint32_t used = 0;
    if (!parser.Parse(head.substr(start), &used).ok() || parser.num_rows() == 0) break;
    Line line{
        .delimiter = syntax.delimiter, .start = start, .end = start + used, .titles = lines.size()};
    std::ignore =
        parser.VisitLastRow([&](const std::uint8_t* data, std::uint32_t size, bool quoted) {
          line.is_all_quoted &= quoted;
          line.fields.emplace_back(reinterpret_cast<const char*>(data), size);
          return arrow::Status::OK();
        });
    start = line.end;
    lines.push_back(std::move(line));
  }
  return lines;
}

struct Candidate {
  std::vector<Line> lines;
  std::size_t header = 0;
  std::pair<std::size_t, std::size_t> score;  // Names that the table has, then fields.
};

// The header is the line with the most known names or, with none, the first that fills more than
// half of the commonest width.
Candidate Choose(std::vector<Line> lines, const ColumnNames& names, bool is_first) {
  Candidate best;
  std::map<std::size_t, std::size_t, std::greater<>> widths;
  for (const Line& line : lines) ++widths[line.fields.size()];
  const auto commonest =
      std::ranges::max_element(widths, {}, [](auto pair) { return pair.second; });
  for (std::size_t i = 0; i < lines.size() && (i == 0 || !is_first); ++i) {
    const std::size_t width = lines[i].fields.size();
    const std::size_t known = std::ranges::count_if(
        lines[i].fields, [&](const std::string& field) { return names.Has(field); });
    // A column of row numbers has no name.
    const std::size_t filled =
        Filled(lines[i]) +
        (width == 2 && lines[i].fields[0].empty() && Filled(lines[i]) == 1 ? 1 : 0);
    const bool is_plausible = is_first || (width == commonest->first && 2 * filled > width);
    if (known > best.score.first || (is_plausible && best.score.second == 0)) {
      best.header = i;
      best.score = {known, width};
    }
  }
  best.lines = std::move(lines);
  return best;
}

// "No" heads many a column of numbers.
bool IsValue(std::string_view field) {
  constexpr std::string_view kBooleans[] = {"true", "false", "yes"};
  if (std::ranges::contains(kBooleans, FoldName(field))) return true;
  if (std::ranges::none_of(field, absl::ascii_isdigit)) return false;
  pb::ColumnSchema column;
  return std::ranges::any_of(std::array{pb::TYPE_DOUBLE, pb::TYPE_DATE}, [&](pb::Type type) {
    column.set_type(type);
    return ParseValue(field, column, {DecimalMark::kPoint, DateOrder::kDayFirst}) ||
           ParseValue(field, column, {DecimalMark::kComma, DateOrder::kMonthFirst});
  });
}

// P001 and P002 are alike.
bool AreAlike(std::string_view a, std::string_view b) {
  const auto shape = [](char c) { return absl::ascii_isdigit(c) ? '0' : c; };
  return !a.empty() && std::ranges::equal(a, b, {}, shape, shape);
}

// Whether the first of `lines` has a number, date or boolean, or is like those below in half its
// columns.
bool LooksLikeData(std::span<const Line> lines) {
  const std::vector<std::string>& fields = lines.front().fields;
  std::size_t alike = 0;
  for (std::size_t i = 0; i < fields.size(); ++i) {
    const bool recurs = std::ranges::any_of(lines.subspan(1), [&](const Line& line) {
      return line.fields.size() == fields.size() && line.fields != fields &&
             AreAlike(fields[i], line.fields[i]);
    });
    if (recurs) {
      ++alike;
    } else if (NamesAPerson(FoldName(fields[i]))) {
      return false;
    }
  }
  return 2 * alike >= fields.size() || std::ranges::any_of(fields, IsValue);
}

// Such as "# a, b" or "Visits, by region", as against the start of a narrower table.
bool IsProse(const Line& line) {
  return Filled(line) <= 1 || line.fields[0].starts_with('#') || line.fields[1].starts_with(' ');
}

Status CheckLooks(const Candidate& best, std::string_view head) {
  const Line& header = best.lines[best.header];
  const bool is_data = LooksLikeData(std::span(best.lines).subspan(best.header));
  const std::size_t number = NumberOf(header, head);
  if (best.header > 0) {
    const Line& above = best.lines[best.header - 1];
    const bool is_row =
        (is_data && above.end == header.start) || 2 * Filled(above) > header.fields.size();
    if (head.substr(header.start, header.end - header.start)
            .contains(std::string{'\\', header.delimiter})) {
      return Fail(code::kBadData, std::format("line {} has a backslash before a delimiter", number),
                  "If the file is in PostgreSQL's text format, pass --escapes.");
    }
    if (is_row && above.fields.size() != header.fields.size() && !IsProse(above)) {
      return Fail(code::kBadData,
                  std::format("line {} has {} fields, but the line above it has {}", number,
                              header.fields.size(), above.fields.size()),
                  std::format("Give every row as many fields as the header or, if the lines above "
                              "are a title, pass --header {}.",
                              number));
    }
  }
  if (!is_data) return {};
  return Fail(code::kBadData, std::format("it has no header: line {} looks like data", number),
              std::format("Begin it with a line that names the columns or, if line {0} does, pass "
                          "--header {0}.",
                          number));
}

std::size_t StartOfLine(std::string_view head, std::size_t number) {
  std::size_t start = head.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  for (; number > 1 && start < head.size(); --number) {
    start = std::min(head.find_first_of("\r\n", start), head.size() - 1);
    start += head.substr(start, 2) == "\r\n" ? 2 : 1;
  }
  return start;
}

}  // namespace

Result<CsvHeader> FindHeader(std::string_view head, const ReadOptions& options,
                             const pb::TableSchema* schema) {
  const ColumnNames names(schema);
  const bool is_given = options.header_line > 0;
  const std::size_t start = StartOfLine(head, options.header_line);
  Candidate best;
  for (const char delimiter : options.Delimiters()) {
    const CsvSyntax syntax{.delimiter = delimiter, .has_quotes = options.MayHaveQuotes()};
    Candidate candidate = Choose(SplitLines(head, start, syntax), names, is_given);
    if (candidate.score > best.score) best = std::move(candidate);
  }
  if (best.lines.empty()) {
    return Fail(code::kBadData, "it has no header", "Begin it with a line that names the columns.");
  }
  const Line& header = best.lines[best.header];
  if (schema == nullptr && !is_given) SC_TRY(CheckLooks(best, head));
  for (const Line& title : std::span(best.lines).first(best.header)) {
    if (Filled(header) > 1 && Filled(title) >= Filled(header) && !IsProse(title)) {
      return Fail(
          code::kBadData,
          std::format("line {} is above the header, but looks like data", NumberOf(title, head)),
          std::format("Move it below the header or, if it is a title, pass --header {}.",
                      NumberOf(header, head)));
    }
  }
  return header;
}

}  // namespace shellcube::load
