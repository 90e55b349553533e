#include "load/survey/formats.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <format>
#include <map>

#include "schema/schema.h"

namespace shellcube::load {
namespace {

struct Format {
  std::string_view name;
  std::string_view opposite;
  std::string_view description;
  std::string_view option;
};

constexpr Format kFormats[] = {{"dmy", "mdy", "the day first", "--date-order"},
                               {"mdy", "dmy", "the month first", "--date-order"},
                               {"point", "comma", "a decimal point", "--decimal"},
                               {"comma", "point", "a decimal comma", "--decimal"}};

// Among all the numbers, it comes before the formats of columns that have one in the schema.
// Those cast no doubt on each other.
constexpr const char* kDeclared = "declared ";

Status JudgeExamples(const pb::FormatExamples& part, const pb::FormatExamples& whole,
                     const std::string& assumed_by = "", const std::string& shown_by = "") {
  for (const Format& format : kFormats) {
    const auto assumed = part.assumed().find(absl::StrCat(assumed_by, format.name));
    const auto shown = whole.shown().find(absl::StrCat(shown_by, format.opposite));
    if (assumed == part.assumed().end() || shown == whole.shown().end()) continue;
    const Format& opposite = *std::ranges::find(kFormats, format.opposite, &Format::name);
    return Fail(code::kBadData,
                std::format("{} would be read with {}, but {} has {}", assumed->second,
                            format.description, shown->second, opposite.description),
                std::format("Say which is meant with {}. If the files differ, load them apart.",
                            format.option));
  }
  return {};
}

// The format that a code for NULL shows by itself. Empty if there is none, as for a word.
std::string_view FormatOfCode(std::string_view text, bool is_date) {
  const bool is_value =
      is_date ? ReadTime(text, {}).has_value() : std::ranges::any_of(text, absl::ascii_isdigit);
  const ValueFormat own = is_value ? FormatOf(text, is_date, {}) : ValueFormat();
  return own.is_ambiguous ? "" : own.format;
}

}  // namespace

void Formats::Read(const Source& source, const SourceColumn& read, const pb::ColumnSchema& column,
                   const Cells& cells, const Column& values) {
  const bool is_date = schema::IsDated(column.type());
  if (read.type.kind != CellType::kText || (!is_date && !IsNumber(column))) return;
  const Spelling& spelling = read.type.spelling;
  const bool is_known = is_date ? spelling.date_order != DateOrder::kUnknown
                                : spelling.decimal_mark > DecimalMark::kLikelyPoint;
  const bool is_settled = is_known && !spelling.is_assumed;
  std::map<std::string_view, std::string_view> shown;
  std::map<std::string_view, std::string_view> assumed;
  const char grouping = spelling.decimal_mark == DecimalMark::kComma ? '.' : ',';
  bool assumes_grouping = false;
  for (std::size_t code = 1; code < values.size() && (!is_settled || shown.empty()); ++code) {
    if (values.nulls[code] != 0) continue;
    const std::string_view text = cells.entries[code];
    const auto [format, is_ambiguous] = FormatOf(text, is_date, spelling);
    if (format.empty()) continue;
    if (is_settled || !is_ambiguous) shown.try_emplace(format, text);
    // People mix 1.5 and 1,5 and mean both, but of two date orders one is a mistake.
    if (!is_settled && (is_ambiguous || is_date)) assumed.try_emplace(format, text);
    assumes_grouping |= is_ambiguous && text.contains(grouping);
  }
  // Programs write -99.9 as it was given to them, even among decimal commas. So a number casts
  // doubt only where its decimal mark would be taken to group thousands.
  if (read.nulls && is_known && !is_settled && (is_date || assumes_grouping)) {
    for (std::size_t code = 1; code < values.size(); ++code) {
      const std::string_view text = cells.entries[code];
      if (values.nulls[code] == 0) continue;
      const std::string_view format = FormatOfCode(text, is_date);
      if (!format.empty() && format != column.format() && read.nulls->Has(text))
        shown.try_emplace(format, text);
    }
  }
  if (shown.empty() && assumed.empty()) return;
  const auto example = [&](std::string_view text) {
    return std::format("column {}: {} in {}", column.name(), Excerpt(text),
                       absl::Utf8SafeCEscape(source.path.string()));
  };
  pb::FormatExamples own;
  for (const auto& [format, text] : shown) (*own.mutable_shown())[format] = example(text);
  for (const auto& [format, text] : assumed) (*own.mutable_assumed())[format] = example(text);

  const std::scoped_lock lock(mutex_);
  (*seen_.mutable_formats())[column.id()].MergeFrom(own);
  if (is_date || read.is_from_folder) return;
  pb::FormatExamples& all = *seen_.mutable_numbers();
  const std::string by = column.format().empty() ? "" : kDeclared;
  for (const auto& [format, text] : own.shown()) (*all.mutable_shown())[by + format] = text;
  // A CSV file's own columns have had their say on a format, and another file's have none.
  if (source.is_csv && !column.format().empty()) return;
  for (const auto& [format, text] : own.assumed()) (*all.mutable_assumed())[by + format] = text;
}

void Formats::Report(pb::Evidence& evidence, Notes& notes) {
  const std::scoped_lock lock(mutex_);
  Merge(evidence, seen_);
  for (const auto& [id, examples] : seen_.formats()) {
    for (const Format& format : kFormats) {
      const auto assumed = examples.assumed().find(format.name);
      if (assumed == examples.assumed().end() || examples.shown().contains(format.name) ||
          format.name == "point") {
        continue;
      }
      notes.Add(std::format("In {} is read with {}, going by the schema.", assumed->second,
                            format.description));
    }
  }
}

void Formats::Merge(pb::Evidence& whole, const pb::Evidence& part) {
  for (const auto& [id, examples] : part.formats())
    (*whole.mutable_formats())[id].MergeFrom(examples);
  whole.mutable_numbers()->MergeFrom(part.numbers());
}

Status Formats::Judge(const pb::ColumnSchema& column, const pb::Evidence& part,
                      const pb::Evidence& whole) {
  const auto own = part.formats().find(column.id());
  if (own == part.formats().end()) return {};
  SC_TRY(JudgeExamples(own->second, whole.formats().at(column.id())));
  SC_TRY(JudgeExamples(part.numbers(), whole.numbers(), kDeclared, ""));
  SC_TRY(JudgeExamples(part.numbers(), whole.numbers(), "", kDeclared));
  return JudgeExamples(part.numbers(), whole.numbers());
}

}  // namespace shellcube::load
