#include "load/csv/csv_header.h"

#include <absl/strings/ascii.h>
#include <arrow/csv/parser.h>

#include <algorithm>
#include <format>
#include <map>
#include <optional>
#include <ranges>

#include "load/csv/csv_dialect.h"
#include "load/csv/text_stream.h"
#include "load/missing.h"
#include "load/name_hints.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

// A guess at the longest preamble of a report. Past it, --header names the line.
constexpr std::size_t kMostTitleLines = 50;

constexpr char kNoDelimiter = '\x1f';  // For lines that are one value each.

using Line = CsvHeader;

std::size_t Filled(const Line& line) {
  return std::ranges::count_if(line.fields,
                               [](const auto& field) { return !Unpadded(field).empty(); });
}

std::size_t NumberOf(const Line& line, std::string_view head) {
  return CountLines(head.substr(0, line.start)) + 1;
}

// Nothing if `text` begins with no whole row.
std::optional<Line> ParseLine(std::string_view text, std::size_t start, CsvSyntax syntax) {
  arrow::csv::BlockParser parser(CsvDialect{.syntax = syntax}.ParseOptions(), -1, -1, 1);
  std::uint32_t used = 0;
  if (!parser.Parse(text, &used).ok() || parser.num_rows() == 0) return std::nullopt;
  Line line{.delimiter = syntax.delimiter, .start = start, .end = start + used};
  std::ignore = parser.VisitLastRow([&](const std::uint8_t* data, std::uint32_t size, bool quoted) {
    line.is_all_quoted &= quoted;
    line.fields.emplace_back(reinterpret_cast<const char*>(data), size);
    return arrow::Status::OK();
  });
  return line;
}

// The first lines that aren't empty, whatever their widths. Comments don't count towards the limit,
// and of a long run of them only the first ones and the last are given.
std::vector<Line> SplitLines(std::string_view head, std::size_t start, CsvSyntax syntax,
                             const ReadOptions& options) {
  const bool may_have_comments = options.has_comments != false;
  std::vector<Line> lines;
  for (std::size_t others = 0; others < kMostTitleLines;) {
    start = std::min(head.find_first_not_of("\r\n", start), head.size());
    std::string_view rest = head.substr(start);
    std::optional<Line> line;
    if (may_have_comments && rest.starts_with('#')) {  // No quote carries it past its line.
      const std::size_t end = rest.find_first_of("\r\n");
      if (end == std::string_view::npos) break;
      const std::size_t size = end + (rest.substr(end, 2) == "\r\n" ? 2 : 1);
      if (lines.size() >= kMostTitleLines && rest.substr(size).starts_with('#')) {
        start += size;
        continue;
      }
      rest = rest.substr(0, size);
      line = ParseLine(rest, start, syntax);
      if (!line)
        line = ParseLine(rest, start, {.delimiter = syntax.delimiter, .has_quotes = false});
    } else {
      line = ParseLine(rest, start, syntax);
    }
    if (!line) break;
    line->titles = lines.size();
    line->is_comment = may_have_comments && MayBeginComment(line->fields[0], options);
    others += line->is_comment ? 0 : 1;
    start = line->end;
    lines.push_back(*std::move(line));
  }
  // Then the header and every row begin with #.
  if (std::ranges::all_of(lines, &Line::is_comment)) {
    for (Line& line : lines) line.is_comment = false;
  }
  return lines;
}

// The first name of a header such as "#id,city" or "# id,city". "# of visits" is a name as it is.
std::string Unmarked(const std::string& name, const ColumnNames& names) {
  if (!name.starts_with('#') || names.Has(name) || name.starts_with("# of ")) return name;
  const std::size_t start = name.find_first_not_of("# ");
  return start == std::string::npos ? name : name.substr(start);
}

std::size_t KnownNames(const Line& line, const ColumnNames& names) {
  return (names.Has(Unmarked(line.fields[0], names)) ? 1 : 0) +
         std::ranges::count_if(line.fields | std::views::drop(1),
                               [&](const std::string& field) { return names.Has(field); });
}

struct Candidate {
  std::vector<Line> lines;
  std::size_t header = 0;
  std::pair<std::size_t, std::size_t> score;  // Names that the table has, then fields.

  // The comments above the header that have as many fields.
  [[nodiscard]] std::vector<std::size_t> WideComments() const {
    std::vector<std::size_t> found;
    for (std::size_t i = 0; i < header; ++i) {
      if (lines[i].is_comment && lines[i].fields.size() == lines[header].fields.size())
        found.push_back(i);
    }
    return found;
  }
};

// The header is the line with the most known names or, with none, the first that fills more than
// half of the commonest width. A comment is it only if it has more known names than that line.
Candidate Choose(std::vector<Line> lines, const ColumnNames& names, bool is_first) {
  Candidate best;
  std::map<std::size_t, std::size_t, std::greater<>> widths;
  for (const Line& line : lines) widths[line.fields.size()] += line.is_comment ? 0 : 1;
  const auto commonest =
      std::ranges::max_element(widths, {}, [](auto pair) { return pair.second; });
  for (std::size_t i = 0; i < lines.size() && (i == 0 || !is_first); ++i) {
    if (lines[i].is_comment && !is_first) continue;
    const std::size_t width = lines[i].fields.size();
    const std::size_t known = KnownNames(lines[i], names);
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
  std::optional<std::size_t> marked;
  for (std::size_t i = 0; i < best.lines.size() && !is_first; ++i) {
    const Line& line = best.lines[i];
    if (!line.is_comment || (i > best.header && best.score.second > 0)) continue;
    const std::size_t known = KnownNames(line, names);
    if (known > best.score.first && widths[line.fields.size()] > 0) {
      best.score = {known, line.fields.size()};
      marked = i;
    }
  }
  best.header = marked.value_or(best.header);
  return best;
}

bool CouldBe(const pb::ColumnSchema& column, std::string_view field) {
  return column.type() == pb::TYPE_TEXT ||
         ParseValue(field, column, {DecimalMark::kPoint, DateOrder::kDayFirst}) ||
         ParseValue(field, column, {DecimalMark::kComma, DateOrder::kMonthFirst});
}

// "No" heads many a column of numbers.
bool IsValue(std::string_view field) {
  constexpr std::string_view kBooleans[] = {"true", "false", "yes"};
  if (std::ranges::contains(kBooleans, FoldName(field))) return true;
  if (std::ranges::none_of(field, absl::ascii_isdigit)) return false;
  pb::ColumnSchema column;
  return std::ranges::any_of(std::array{pb::TYPE_DOUBLE, pb::TYPE_DATE}, [&](pb::Type type) {
    column.set_type(type);
    return CouldBe(column, field);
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
  return Filled(line) <= 1 || line.is_comment || line.fields[1].starts_with(' ');
}

// Whether the first of `lines` names a person's id, or has a word above a column of codes.
bool LooksLikeNames(std::span<const Line> lines) {
  const std::vector<std::string>& fields = lines.front().fields;
  auto rows = lines.subspan(1) | std::views::filter([&](const Line& line) {
                return !line.is_comment && line.fields.size() == fields.size();
              });
  return std::ranges::any_of(std::views::iota(std::size_t{0}, fields.size()), [&](std::size_t i) {
    const auto is_missing = [](std::string_view field) {
      return field.empty() || MissingMarkOf(field) != MissingMark::kNone;
    };
    if (is_missing(fields[i]) || IsCode(fields[i])) return false;
    const auto has_code = [&](const Line& line) { return IsCode(line.fields[i]); };
    const auto has_word = [&](const Line& line) {
      return !has_code(line) && !is_missing(line.fields[i]);
    };
    return NamesAPerson(FoldName(fields[i])) ||
           (std::ranges::any_of(rows, has_code) && std::ranges::none_of(rows, has_word));
  });
}

// A comment that is a sentence, though it has as many fields as the header.
bool IsSentence(const Line& comment) {
  return comment.fields.size() == 1 ? comment.fields[0].contains(' ') || comment.fields[0] == "#"
                                    : Filled(comment) <= 1 || comment.fields[1].starts_with(' ');
}

// With no schema, tells a header that begins with # from a comment above the header.
Status WeighComments(Candidate& best, std::string_view head) {
  std::vector<std::size_t> rivals = best.WideComments();
  const std::span<const Line> rest = std::span(best.lines).subspan(best.header);
  const bool is_data = LooksLikeData(rest);
  const auto is_sentence = [&](std::size_t i) { return IsSentence(best.lines[i]); };
  if (!is_data || !std::ranges::all_of(rivals, is_sentence)) std::erase_if(rivals, is_sentence);
  if (rivals.empty() || (!is_data && LooksLikeNames(rest))) return {};
  if (is_data && rivals.size() == 1) {
    best.header = rivals.front();
    return {};
  }
  const std::size_t marked = NumberOf(best.lines[rivals.front()], head);
  const std::size_t other = NumberOf(is_data ? best.lines[rivals.back()] : rest.front(), head);
  return Fail(code::kBadData,
              std::format("either line {}, which begins with #, or line {} could be the header",
                          marked, other),
              std::format("Say which line names the columns, as with --header {}.", other));
}

// Comments above the header are skipped, unless they could be rows that were sorted before it.
Status CheckNoRowsAmongComments(const Candidate& best, std::string_view head) {
  std::vector<std::size_t> wide = best.WideComments();
  std::erase_if(wide, [&](std::size_t i) { return IsSentence(best.lines[i]); });
  const auto above = std::span(best.lines).first(best.header);
  const auto below = std::span(best.lines).subspan(best.header + 1);
  const auto is_id = [](const Line& line) { return !line.is_comment || IsCode(line.fields[0]); };
  if (wide.empty() ||
      !(std::ranges::all_of(above, is_id) || std::ranges::all_of(below, &Line::is_comment))) {
    return {};
  }
  return Fail(code::kBadData,
              std::format("line {} is above the header, but looks like data",
                          NumberOf(best.lines[wide.front()], head)),
              "Move it below the header or, if it is a comment, pass --comments.");
}

// Tells a title from what must not be skipped: a line that could be a row, or another header.
class TitleJudge {
 public:
  // Requires: the arguments outlive this.
  TitleJudge(const Candidate& best, const ColumnNames& names, const pb::TableSchema* schema)
      : header_(best.lines[best.header]),
        below_(std::span(best.lines).subspan(best.header + 1)),
        names_(names),
        columns_(header_.fields.size()) {
    for (std::size_t i = 0; i < columns_.size() && schema != nullptr; ++i) {
      const auto column = schema::FindColumn(*schema, names.Resolve(header_.fields[i]));
      if (!column) continue;
      columns_[i] = column->column;
      if (column->role == schema::Role::kEntity) entity_ = i;
    }
  }

  [[nodiscard]] bool IsTitle(const Line& line) const {
    const std::size_t filled = Filled(line);
    if (line.is_comment) return true;
    if (filled == 0 || (filled == 1 && line.fields[0] == "sep=")) return true;  // As Excel reads.
    if (HasId(line)) return false;
    if (IsRemark(line)) return true;
    const auto is_name = [&](const std::string& field) { return names_.Has(field); };
    const bool is_as_full = filled > 1 && filled >= Filled(header_);
    return !is_as_full && std::ranges::count_if(line.fields, is_name) < 2 && !WouldLoad(line);
  }

 private:
  [[nodiscard]] bool IsBelow(std::size_t column, const auto& test) const {
    return std::ranges::any_of(below_, [&](const Line& line) {
      return column < line.fields.size() && test(Unpadded(line.fields[column]));
    });
  }

  // Under the entity's name, or alone as in a bare list.
  [[nodiscard]] bool HasId(const Line& line) const {
    if (!entity_) return false;
    const std::size_t at = line.fields.size() == 1 ? 0 : *entity_;
    const std::string id = at < line.fields.size() ? Unpadded(line.fields[at]) : "";
    if (id.empty()) return false;
    if (columns_[*entity_]->type() != pb::TYPE_TEXT) return CouldBe(*columns_[*entity_], id);
    const bool is_code = !id.contains(' ') && std::ranges::any_of(id, absl::ascii_isdigit);
    return is_code ||
           IsBelow(*entity_, [&](std::string_view other) { return AreAlike(id, other); });
  }

  // Its spaces are a sentence's, and unlike those of the rows.
  [[nodiscard]] bool IsRemark(const Line& line) const {
    const std::string& first = line.fields[0];
    if (Filled(line) > 1) {
      return line.fields[1].starts_with(' ') &&
             !(header_.fields.size() > 1 && header_.fields[1].starts_with(' '));
    }
    const auto is_phrase = [](std::string_view field) { return field.contains(' '); };
    return is_phrase(Unpadded(first)) && !IsBelow(0, is_phrase);
  }

  // Were it below the header, and as wide.
  [[nodiscard]] bool WouldLoad(const Line& line) const {
    if (2 * line.fields.size() <= columns_.size()) return false;
    if (entity_ && (*entity_ >= line.fields.size() || Unpadded(line.fields[*entity_]).empty())) {
      return false;
    }
    bool is_typed = false;
    for (const auto& [column, field] : std::views::zip(columns_, line.fields)) {
      if (column == nullptr || MissingMarkOf(field) != MissingMark::kNone) continue;
      if (!CouldBe(*column, Unpadded(field))) return false;
      is_typed |= !Unpadded(field).empty();
    }
    return is_typed;
  }

  const Line& header_;
  std::span<const Line> below_;
  const ColumnNames& names_;
  std::vector<const pb::ColumnSchema*> columns_;  // By position. Null where the table has none.
  std::optional<std::size_t> entity_;
};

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
  if (!options.bare_column.empty()) {
    return CsvHeader{.delimiter = kNoDelimiter,
                     .fields = {options.bare_column},
                     .start = start,
                     .end = start,
                     .is_all_quoted = false};
  }
  Candidate best;
  for (const char delimiter : options.Delimiters()) {
    const CsvSyntax syntax{.delimiter = delimiter, .has_quotes = options.MayHaveQuotes()};
    Candidate candidate = Choose(SplitLines(head, start, syntax, options), names, is_given);
    if (candidate.score > best.score) best = std::move(candidate);
  }
  if (best.lines.empty()) {
    return Fail(code::kBadData, "it has no header", "Begin it with a line that names the columns.");
  }
  if (schema == nullptr && !is_given) {
    SC_TRY(WeighComments(best, head));
    SC_TRY(CheckLooks(best, head));
  }
  if (!options.has_comments) SC_TRY(CheckNoRowsAmongComments(best, head));
  Line& header = best.lines[best.header];
  header.fields[0] = Unmarked(header.fields[0], names);
  const TitleJudge judge(best, names, schema);
  for (const Line& title : std::span(best.lines).first(best.header)) {
    if (!judge.IsTitle(title)) {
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
