#include "load/stray_rows.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <format>
#include <ranges>
#include <regex>

#include "load/csv/csv_dialect.h"
#include "load/csv/text_stream.h"
#include "load/initials.h"
#include "load/missing.h"
#include "load/name_hints.h"
#include "load/survey/totals.h"

namespace shellcube::load {
namespace {

// A name with one of these may well be a label, so it counts only in a last row of another shape.
constexpr std::string_view kSummaries[] = {"total", "totals",  "all", "overall", "sum",
                                           "mean",  "average", "avg", "median",  "count"};
// A subtotal's word stands under one of the levels that the rows are sorted by, which come first.
constexpr std::size_t kLeadingColumns = 4;

// Surveys put up to this many rows of questions, units or types under the names.
constexpr std::size_t kMostHeaderRows = 3;
constexpr std::string_view kTypeNames[] = {
    "text",   "string",   "str",     "char",    "character", "varchar", "int",    "integer",
    "bigint", "int64",    "float",   "float64", "double",    "numeric", "number", "num",
    "date",   "datetime", "boolean", "bool",    "object",    "factor"};

bool HasOnlyRuling(std::string_view value) {
  return value.find_first_not_of("-=_+: ") == std::string_view::npos &&
         value.find_first_of("-=_") != std::string_view::npos;
}

bool HasNoDigit(std::string_view value) { return std::ranges::none_of(value, absl::ascii_isdigit); }

bool IsPhrase(std::string_view value) { return absl::StripAsciiWhitespace(value).contains(' '); }

// What psql, sqlcmd, SQL*Plus, mysql and feeds put after the last row.
bool IsEndMark(std::string_view value) {
  constexpr std::size_t kLongest = 80;  // std::regex recurses on each character.
  static const std::regex kMark(
      R"(\W*(eof|end of (file|data|report)|[\d,.]+ (rows?|records?)(\(s\))?( (affected|selected|in set.*))?)\W*)",
      std::regex::icase);
  return value.size() <= kLongest && std::regex_match(value.begin(), value.end(), kMark);
}

class Search {
 public:
  Search(const TextRows& rows, const ReadOptions& options) : rows_(rows), options_(options) {
    for (std::size_t i = 0; i < rows.columns.size(); ++i) {
      if (!rows.columns[i].name.empty()) named_.push_back(i);
    }
  }

  // Its columns may be in another order. The first may follow a byte-order mark.
  [[nodiscard]] std::optional<StrayRow> Header() const {
    if (named_.empty()) return std::nullopt;
    absl::flat_hash_set<std::string> names;
    for (const std::size_t i : named_) names.insert(LooseName(rows_.columns[i].name));
    const auto is_name = [&](std::string_view value) {
      return names.contains(
          LooseName(FoldName(Unpadded(absl::StripPrefix(value, kByteOrderMark)))));
    };
    const Initials initials(names);
    const auto may_be_name = [&](std::string_view value) {
      return (initials.Begin(value) || !absl::ascii_isascii(value[0])) && is_name(value);
    };
    for (const std::size_t row : RowsWith(named_.back(), may_be_name)) {
      if (std::ranges::all_of(named_, [&](std::size_t i) { return is_name(rows_.At(row, i)); })) {
        return StrayRow{
            .row = row,
            .what = "the header is repeated, as when files are joined",
            .remedy = "Remove the line, or give the files apart: a batch may have many."};
      }
    }
    return std::nullopt;
  }

  // A short one could be missing values, unless it is right under the header.
  [[nodiscard]] std::optional<StrayRow> RuledLine(bool begins_file) const {
    for (const std::size_t column : named_ | std::views::take(kLeadingColumns)) {
      for (const std::size_t row : RowsWith(column, HasOnlyRuling)) {
        const auto is_ruled = [&](std::size_t i) {
          return rows_.At(row, i).empty() || HasOnlyRuling(rows_.At(row, i));
        };
        const auto is_long = [&](std::size_t i) { return IsRuledLine(rows_.At(row, i)); };
        if (std::ranges::all_of(named_, is_ruled) && !HasLabel(row) &&
            ((begins_file && row == 0) || std::ranges::any_of(named_, is_long))) {
          return Summary(row, column, "a ruled line");
        }
      }
    }
    return std::nullopt;
  }

  // It describes the columns, so no value of it recurs. Requires: the rows begin the file.
  [[nodiscard]] std::optional<StrayRow> SecondHeader(std::size_t row) const {
    if (rows_.count < row + 2 || named_.size() < 2 || HasLabel(row)) return std::nullopt;
    const std::vector<std::size_t> filled = FilledIn(row);
    const auto is_heading = [&](std::size_t column) {
      const std::string word = LooseName(FoldName(rows_.At(row, column)));
      return word == LooseName(rows_.columns[column].name) ||
             std::ranges::contains(kTypeNames, word.substr(0, word.find('(')));
    };
    const auto recurs = [&](std::size_t column) {
      return RowsWith(column, [&](std::string_view value) {
               return value == rows_.At(row, column);
             }).size() > 1;
    };
    const std::size_t headings = std::ranges::count_if(filled, is_heading);
    // An id that is unlike the others proves nothing by itself.
    const auto has_odd_id = [&](std::size_t id) {
      const auto describes = [&](std::size_t column) {
        return column != id && Describes(0, column) && !Describes(rows_.count - 1, column);
      };
      return (AreOnlyFirst(id, HasNoDigit) || AreOnlyFirst(id, IsPhrase)) &&
             (NamesAPerson(FoldName(rows_.At(0, id))) || std::ranges::any_of(filled, describes));
    };
    const bool is_odd = (headings >= 2 && 2 * headings >= filled.size()) ||
                        (row == 0 && std::ranges::any_of(rows_.id_columns, has_odd_id));
    if (!is_odd || filled.empty() || std::ranges::any_of(filled, recurs)) return std::nullopt;
    return Summary(row, filled.front(), "a second header");
  }

  [[nodiscard]] std::optional<StrayRow> Total() const {
    for (const std::size_t column : named_ | std::views::take(kLeadingColumns)) {
      for (const std::size_t row : RowsWith(column, IsWordForTotal)) {
        if (FilledIn(row).front() == column || NamesAPerson(rows_.columns[column].name)) {
          return Summary(row, column, "a total");
        }
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<StrayRow> Footer() const {
    std::size_t row = rows_.count;
    std::vector<std::size_t> filled;
    while (row > 0 && filled.empty()) filled = FilledIn(--row);
    if (filled.empty()) return std::nullopt;
    const std::size_t column = filled.front();
    const std::string_view value = rows_.At(row, column);
    if (RowsWith(column, [&](std::string_view other) { return other == value; }).size() != 1) {
      return std::nullopt;
    }
    if (filled.size() == 1 && column == named_.front() && IsEndMark(value))
      return Summary(row, column, "a footer");
    if (named_.size() < 2) return std::nullopt;
    const std::vector<std::string> words = WordsOf(FoldName(value.substr(0, value.find(':'))));
    const bool is_summary = std::ranges::contains(kSummaries, words.front()) ||
                            std::ranges::contains(kSummaries, words.back());
    const bool has_gaps = filled.size() < named_.size() || rows_.At(row, filled[1]) == value;
    const bool is_person = NamesAPerson(rows_.columns[column].name);
    if (is_summary && (has_gaps || is_person)) return Summary(row, column, "a total");
    const bool is_sentence = value.contains(": ") || (is_person && words.size() > 2);
    if (filled.size() == 1 && column == named_.front() && is_sentence) {
      return Summary(row, column, "a footnote");
    }
    return std::nullopt;
  }

 private:
  [[nodiscard]] bool HasLabel(std::size_t row) const {
    return std::ranges::any_of(named_, [&](std::size_t column) {
      return std::ranges::contains(options_.labels, rows_.At(row, column));
    });
  }

  // Whether the value is a question, or has a word of its column's name.
  [[nodiscard]] bool Describes(std::size_t row, std::size_t column) const {
    const std::string value = FoldName(rows_.At(row, column));
    const std::vector<std::string> words = WordsOf(value);
    return (value.size() > 3 && value.ends_with('?')) ||
           std::ranges::find_first_of(words, WordsOf(rows_.columns[column].name)) != words.end();
  }

  // Whether only the first few ids are words, by that test.
  [[nodiscard]] bool AreOnlyFirst(std::size_t column, const auto& is_words) const {
    if (!is_words(rows_.At(0, column))) return false;
    const std::vector<std::size_t> words = RowsWith(column, is_words);
    return !words.empty() && words.size() <= kMostHeaderRows && words.back() + 1 == words.size() &&
           words.size() < rows_.count && !is_words(rows_.At(words.size(), column));
  }

  // Each distinct value is tested once. Those that the user has called labels never pass.
  [[nodiscard]] std::vector<std::size_t> RowsWith(std::size_t column, const auto& test) const {
    const std::span<const std::string_view> entries = rows_.entries_of(column);
    absl::flat_hash_set<std::uint32_t> codes;
    for (std::uint32_t code = 1; code < entries.size(); ++code) {
      if (!entries[code].empty() && test(entries[code]) &&
          !std::ranges::contains(options_.labels, entries[code])) {
        codes.insert(code);
      }
    }
    std::vector<std::size_t> found;
    for (std::size_t row = 0; row < rows_.count && !codes.empty(); ++row) {
      if (codes.contains(rows_.code_at(row, column))) found.push_back(row);
    }
    return found;
  }

  [[nodiscard]] std::vector<std::size_t> FilledIn(std::size_t row) const {
    std::vector<std::size_t> filled;
    std::ranges::copy_if(named_, std::back_inserter(filled), [&](std::size_t column) {
      const std::string_view value = absl::StripAsciiWhitespace(rows_.At(row, column));
      return !value.empty() && MissingMarkOf(value) == MissingMark::kNone;
    });
    return filled;
  }

  [[nodiscard]] StrayRow Summary(std::size_t row, std::size_t column, std::string_view kind) const {
    const std::string value = Excerpt(rows_.At(row, column));
    return {.row = row,
            .what = std::format("the row {} looks like {}, and not a fact", value, kind),
            .remedy = std::format("Remove it or, if it is a fact, pass --label {}.", value)};
  }

  const TextRows& rows_;
  const ReadOptions& options_;
  std::vector<std::size_t> named_;  // Positions of the columns that have names.
};

}  // namespace

std::optional<StrayRow> FindStrayRow(const TextRows& rows, const ReadOptions& options,
                                     bool begins_file, bool ends_file) {
  const Search search(rows, options);
  std::optional<StrayRow> stray = search.Header();
  if (!stray) stray = search.RuledLine(begins_file);
  if (!stray) stray = search.Total();
  for (std::size_t row = 0; row < kMostHeaderRows && !stray && begins_file; ++row)
    stray = search.SecondHeader(row);
  if (!stray && ends_file) stray = search.Footer();
  return stray;
}

bool MayHoldIds(const std::string& name, const pb::TableSchema* schema) {
  return !name.empty() &&
         (schema != nullptr ? name == schema->entity().name() : NamesAPerson(name));
}

bool IsRuledLine(std::string_view value) {
  return HasOnlyRuling(value) && absl::StripAsciiWhitespace(value).size() > 3;
}

}  // namespace shellcube::load
