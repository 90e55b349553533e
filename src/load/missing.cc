#include "load/missing.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <format>

namespace shellcube::load {
namespace {

// In their own case, since Na is sodium and Nan is a name.
constexpr std::string_view kWritten[] = {"NA",  "NULL", "null", "\\N",    "NaN",    "nan",   "<NA>",
                                         "NaT", "#N/A", "#NA",  "#NULL!", "(null)", "[NULL]"};
constexpr std::string_view kTyped[] = {"na",  "n/a",     "n.a.", "n.a", "null",   "nan",   "none",
                                       "nil", "missing", ".",    "..",  "...",    "-",     "--",
                                       "---", "?",       ":",    "._",  "\u2013", "\u2014"};
constexpr std::size_t kLongestMark = 7;

// SAS and Stata tell kinds of missing values apart as .a to .z.
bool IsLettered(std::string_view text) {
  return text.size() == 2 && text[0] == '.' && absl::ascii_isalpha(text[1]);
}

}  // namespace

MissingMark MissingMarkOf(std::string_view text) {
  if (text.empty() || absl::ascii_isdigit(text.back())) return MissingMark::kNone;
  text = absl::StripAsciiWhitespace(text);
  if (text.size() > kLongestMark) return MissingMark::kNone;
  if (std::ranges::contains(kWritten, text)) return MissingMark::kLikelyNull;
  const auto is_text = [&](std::string_view mark) {
    return mark.size() == text.size() && absl::EqualsIgnoreCase(mark, text);
  };
  return IsLettered(text) || std::ranges::any_of(kTyped, is_text) ? MissingMark::kLikelyLabel
                                                                  : MissingMark::kNone;
}

bool MayHideValue(std::string_view text) {
  const MissingMark mark = MissingMarkOf(text);
  return mark == MissingMark::kLikelyLabel ||
         (mark == MissingMark::kLikelyNull && text.contains('#'));
}

bool IsPaddedDash(std::string_view cell) {
  return cell.starts_with(' ') && cell.ends_with(' ') && absl::StripAsciiWhitespace(cell) == "-";
}

std::string MarkRemark(std::string_view mark, pb::Type type) {
  const bool is_nan =
      type == pb::TYPE_DOUBLE && absl::EqualsIgnoreCase(absl::StripAsciiWhitespace(mark), "nan");
  if (type != pb::TYPE_TEXT && !is_nan) return std::format("{} is read as NULL.", Excerpt(mark));
  return std::format("{} is kept as a value. If it means NULL, pass it to --null.", Excerpt(mark));
}

}  // namespace shellcube::load
