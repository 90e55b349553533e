#include "load/csv/comments.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstring>

#include "load/missing.h"

namespace shellcube::load {
namespace {

std::string_view FirstLine(std::string_view text) {
  return text.substr(0, text.find_first_of("\r\n"));
}

// Without its line break. As for a lexer, a quote opens a value only at the start of a field.
std::string_view FirstRow(std::string_view text, CsvSyntax syntax) {
  bool is_inside = false;
  bool may_open = syntax.has_quotes;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const char c = text[at];
    if (c == '"' && (is_inside || may_open)) {
      is_inside = !is_inside;
      may_open = true;
    } else if (!is_inside) {
      if (c == '\n' || c == '\r') return text.substr(0, at);
      may_open = syntax.has_quotes && c == syntax.delimiter;
    }
  }
  return text;
}

// Calls `visit` with each row or comment, the line breaks after it, and whether it is a comment.
void VisitRows(std::string_view text, CsvSyntax syntax, const ReadOptions& options,
               const auto& is_comment, const auto& visit) {
  while (!text.empty()) {
    std::string_view row = text.starts_with('#') ? FirstLine(text) : "";
    const bool is_found =
        MayBeginComment(row.substr(0, row.find(syntax.delimiter)), options) && is_comment(row);
    if (!is_found) row = FirstRow(text, syntax);
    const std::string_view rest = text.substr(row.size());
    const std::string_view line_break = rest.substr(0, rest.starts_with("\r\n") ? 2 : 1);
    text = rest.substr(line_break.size());
    visit(row, line_break, is_found);
  }
}

// Such as "# Exported on 3 May", as against "#1001" or a whole row.
bool IsProse(std::string_view line, CsvSyntax syntax, std::size_t width) {
  const bool is_marked = line == "#" || line.starts_with("# ") || line.starts_with("##");
  const std::size_t fields = std::ranges::count(line, syntax.delimiter) + 1;
  return is_marked && (width == 1 || fields < width) &&
         !line.contains(std::string{syntax.delimiter, '"'});
}

}  // namespace

bool MayBeginComment(std::string_view field, const ReadOptions& options) {
  if (!field.starts_with('#')) return false;
  const bool is_error = (field.ends_with('!') || field.ends_with('?')) &&
                        std::ranges::none_of(field, absl::ascii_islower) && !field.contains(' ');
  return !is_error && MissingMarkOf(field) == MissingMark::kNone &&
         !std::ranges::contains(options.nulls, field) &&
         !std::ranges::contains(options.labels, field);
}

void CommentRules::Settle(std::string_view rows, const ReadOptions& options) {
  if (options.has_comments) {
    comments = *options.has_comments ? Comments::kSkipAll : Comments::kNone;
    return;
  }
  comments = Comments::kDoubted;
  if (!rows.contains('#')) return;
  bool has_prose = false;
  bool has_marked = false;
  bool has_unmarked = false;
  VisitRows(
      rows, syntax, options, [&](std::string_view line) { return IsProse(line, syntax, width); },
      [&](std::string_view row, std::string_view /*line_break*/, bool is_prose) {
        const std::string_view first = row.substr(0, row.find(syntax.delimiter));
        const bool is_marked = first.starts_with('#') || first.starts_with("\"#");
        has_prose |= is_prose;
        has_marked |= is_marked && !is_prose;
        has_unmarked |= !is_marked && !first.empty() && MissingMarkOf(first) == MissingMark::kNone;
      });
  // A column of labels such as #1001.
  if (has_marked && !has_unmarked) comments = Comments::kNone;
  if (has_prose && comments == Comments::kDoubted) comments = Comments::kSkipProse;
}

std::size_t CommentRules::Remove(std::span<char> text, const ReadOptions& options) const {
  const std::string_view all(text.data(), text.size());
  if (!skips() || !all.contains('#')) return text.size();
  std::size_t size = 0;
  const auto keep = [&](std::string_view some) {
    std::memmove(text.data() + size, some.data(), some.size());
    size += some.size();
  };
  const auto is_skipped = [&](std::string_view line) {
    return comments == Comments::kSkipAll || IsProse(line, syntax, width);
  };
  VisitRows(all, syntax, options, is_skipped,
            [&](std::string_view row, std::string_view line_break, bool is_comment) {
              if (!is_comment) keep(row);
              if (!is_comment || leaves_empty_lines) keep(line_break);
            });
  return size;
}

}  // namespace shellcube::load
