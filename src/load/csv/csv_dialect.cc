#include "load/csv/csv_dialect.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <arrow/csv/parser.h>

#include <algorithm>
#include <format>
#include <map>
#include <set>

#include "load/column_names.h"
#include "load/csv/text_stream.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

constexpr std::size_t kMostTitleLines = 50;
constexpr std::string_view kEscapedNull = "\\N";

using Types = absl::flat_hash_map<std::string, pb::Type>;

struct Line {
  std::vector<std::string> fields;
  std::size_t end = 0;
  bool is_all_quoted = true;

  [[nodiscard]] std::size_t filled() const {
    return std::ranges::count_if(fields,
                                 [](const auto& field) { return !FoldName(field).empty(); });
  }
};

// The first lines that aren't empty, whatever their widths.
std::vector<Line> SplitLines(std::string_view head, std::size_t start, char delimiter) {
  std::vector<Line> lines;
  while (lines.size() < kMostTitleLines) {
    arrow::csv::BlockParser parser(CsvDialect{.delimiter = delimiter}.ParseOptions(), -1, -1, 1);
    start = std::min(head.find_first_not_of("\r\n", start), head.size());
    std::uint32_t used = 0;
    if (!parser.Parse(head.substr(start), &used).ok() || parser.num_rows() == 0) break;
    start += used;
    Line& line = lines.emplace_back(Line{.end = start});
    std::ignore =
        parser.VisitLastRow([&](const std::uint8_t* data, std::uint32_t size, bool quoted) {
          line.is_all_quoted &= quoted;
          line.fields.emplace_back(reinterpret_cast<const char*>(data), size);
          return arrow::Status::OK();
        });
  }
  return lines;
}

struct Candidate {
  char delimiter = ',';
  std::vector<Line> lines;
  std::size_t header = 0;
  std::pair<std::size_t, std::size_t> score;  // Names that the table has, then fields.
};

// The header is the line with the most known names or, with none, the first that fills more than
// half of the commonest width.
Candidate FindHeader(std::vector<Line> lines, char delimiter, const ColumnNames& names) {
  Candidate best{.delimiter = delimiter};
  std::map<std::size_t, std::size_t, std::greater<>> widths;
  for (const Line& line : lines) ++widths[line.fields.size()];
  const auto commonest =
      std::ranges::max_element(widths, {}, [](auto pair) { return pair.second; });
  for (std::size_t i = 0; i < lines.size(); ++i) {
    const std::size_t width = lines[i].fields.size();
    const std::size_t known = std::ranges::count_if(
        lines[i].fields, [&](const std::string& field) { return names.Has(field); });
    const bool is_plausible = width == commonest->first && 2 * lines[i].filled() > width;
    if (known > best.score.first || (is_plausible && best.score.second == 0)) {
      best.header = i;
      best.score = {known, width};
    }
  }
  best.lines = std::move(lines);
  return best;
}

// Collects what values prove about one habit. Values that disagree prove nothing.
template <class Habit>
class Evidence {
 public:
  void Add(Habit habit) {
    if (habit != Habit::kUnknown) seen_.insert(habit);
  }
  [[nodiscard]] Habit Or(Habit otherwise) const {
    if (seen_.empty()) return otherwise;
    return seen_.size() == 1 ? *seen_.begin() : Habit::kUnknown;
  }

 private:
  std::set<Habit> seen_;
};

struct Habits {
  Evidence<DecimalMark> mark;
  Evidence<DateOrder> order;

  // With no declared type, only what reads as a number or a date counts.
  void Add(std::string_view field, pb::Type type) {
    if (type == pb::TYPE_DATE || type == pb::TYPE_UNSPECIFIED) order.Add(DateOrderOf(field));
    if (type == pb::TYPE_DATE) return;
    if (const DecimalMark own = DecimalMarkOf(field); own != DecimalMark::kUnknown) {
      pb::ColumnSchema number;
      number.set_type(pb::TYPE_DOUBLE);
      if (ParseValue(field, number, {.decimal_mark = own})) mark.Add(own);
    }
  }
};

// The whole rows of `body` that have as many fields as the header.
std::unique_ptr<arrow::csv::BlockParser> ParseBody(std::string_view body,
                                                   const CsvDialect& dialect) {
  auto parser = std::make_unique<arrow::csv::BlockParser>(dialect.SkippingRaggedRows(),
                                                          static_cast<int>(dialect.columns.size()));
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

bool IsWord(std::string_view field) {
  constexpr std::string_view kValues[] = {"na", "nan", "inf", "true", "false"};
  return !field.empty() && field[0] != '-' && !absl::ascii_isdigit(field[0]) &&
         !std::ranges::contains(kValues, absl::AsciiStrToLower(field));
}

// The user's word comes first, then the column's own values, then those of the other columns.
void FindSpellings(const arrow::csv::BlockParser& parser, const ReadOptions& options,
                   const Types& types, CsvDialect& dialect) {
  const int width = static_cast<int>(dialect.columns.size());
  Habits file;
  std::vector<Habits> columns(width);
  for (int i = 0; i < width; ++i) {
    const auto known = types.find(dialect.columns[i].name);
    const pb::Type type = known == types.end() ? pb::TYPE_UNSPECIFIED : known->second;
    if (type == pb::TYPE_TEXT || type == pb::TYPE_BOOLEAN) continue;
    std::ignore = parser.VisitColumn(i, [&](const std::uint8_t* data, std::uint32_t size, bool) {
      const std::string_view field(reinterpret_cast<const char*>(data), size);
      columns[i].Add(field, type);
      file.Add(field, type);
      return arrow::Status::OK();
    });
  }
  const DecimalMark usual =
      dialect.delimiter == ';' ? DecimalMark::kUnknown : DecimalMark::kLikelyPoint;
  for (int i = 0; i < width; ++i) {
    Spelling& spelling = dialect.columns[i].type.spelling = options.spelling;
    if (spelling.decimal_mark == DecimalMark::kUnknown) {
      spelling.decimal_mark = columns[i].mark.Or(file.mark.Or(usual));
    }
    if (spelling.date_order == DateOrder::kUnknown) {
      spelling.date_order = columns[i].order.Or(file.order.Or(DateOrder::kUnknown));
    }
  }
}

}  // namespace

arrow::csv::ParseOptions CsvDialect::ParseOptions() const {
  arrow::csv::ParseOptions options;
  options.delimiter = delimiter;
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
  if (head.substr(0, head.find('\n')).contains('\0')) {
    return Fail(code::kBadData, "it is neither Parquet nor UTF-8 text",
                "If it is UTF-16 with no byte-order mark, pass --encoding utf-16le.");
  }
  Types types;
  if (schema != nullptr) {
    for (const auto& column : schema::Columns(*schema)) types[column.name()] = column.type();
  }
  const ColumnNames names(schema);
  const std::size_t start = head.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  Candidate best;
  for (const char delimiter : options.delimiter ? std::string(1, *options.delimiter) : ",;\t|") {
    Candidate candidate = FindHeader(SplitLines(head, start, delimiter), delimiter, names);
    if (candidate.score > best.score) best = std::move(candidate);
  }
  if (best.lines.empty()) {
    return Fail(code::kBadData, "it has no header", "Begin it with a line that names the columns.");
  }

  const Line& header = best.lines[best.header];
  for (const Line& title : std::span(best.lines).first(best.header)) {
    if (header.filled() > 1 && title.filled() >= header.filled()) {
      return Fail(code::kBadData,
                  std::format("line {} is above the header, but looks like data",
                              CountLines(head.substr(0, title.end))),
                  "Remove it, or move it below the header.");
    }
  }
  CsvDialect dialect{.delimiter = best.delimiter, .body_offset = header.end};
  for (const std::string& name : header.fields) {
    if (!IsUtf8(name)) {
      return Fail(code::kBadData, std::format("the column name {} is not UTF-8", Excerpt(name)),
                  std::string(kNotUtf8.remedy));
    }
    dialect.columns.push_back({.name = names.Resolve(name), .is_spelled = true});
  }
  dialect.is_padded = header.fields.size() > 1 &&
                      std::all_of(header.fields.begin() + 1, header.fields.end(),
                                  [](const std::string& name) { return name.starts_with(' '); });
  const auto body = ParseBody(head.substr(header.end), dialect);
  if (dialect.delimiter == '\t' && !std::ranges::contains(options.nulls, kEscapedNull) &&
      HasBareField(*body, [](std::string_view field) { return field == kEscapedNull; })) {
    return Fail(code::kBadData,
                "it has \\N for NULL, so it is a database's text format and not CSV",
                "Export it as CSV or, if no other value has a backslash, pass --null '\\N'.");
  }
  dialect.quotes_all_text = header.is_all_quoted && !HasBareField(*body, IsWord);
  FindSpellings(*body, options, types, dialect);
  return dialect;
}

std::string_view Unpadded(std::string_view field) {
  field = absl::StripAsciiWhitespace(field);
  const bool is_quoted = field.size() >= 2 && field.front() == '"' && field.back() == '"';
  return is_quoted ? field.substr(1, field.size() - 2) : field;
}

std::size_t CountLines(std::string_view text) {
  std::size_t feeds = 0;
  for (std::size_t at = text.find('\n'); at < text.size(); at = text.find('\n', at + 1)) ++feeds;
  return feeds > 0 ? feeds : std::ranges::count(text, '\r');
}

}  // namespace shellcube::load
