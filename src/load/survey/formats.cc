#include "load/survey/formats.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <format>
#include <map>
#include <ranges>

#include "load/missing.h"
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

using Examples = std::map<std::string, std::string_view, std::less<>>;

// Among all the numbers, it comes before the formats of columns that have one in the schema.
// Those cast no doubt on each other.
constexpr const char* kDeclared = "declared ";
// Within a column, these come before a format that stands only if some value shows it: always, or
// if the column has a bare integer.
constexpr const char* kDoubted = "doubted ";
constexpr const char* kBesideIntegers = "beside integers ";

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

// The doubts that FindSpellings has of a CSV file's first rows, for any rows.
void GatherDoubts(std::string_view text, ValueFormat own, const pb::ColumnSchema& column,
                  const Spelling& spelling, Examples& shown, Examples& assumed) {
  const bool has_other_delimiter = spelling.HasOtherMarksDelimiter();
  const bool may_group = column.format().empty() && MayGroupWithPoints(column, spelling.delimiter);
  if (!has_other_delimiter && !may_group) return;
  text = absl::StripAsciiWhitespace(text);
  if (!shown.contains(kBesideIntegers) && IsBareInteger(text)) shown.emplace(kBesideIntegers, text);
  if (!own.is_ambiguous || (may_group && !HasPointAndLastZero(text))) return;
  const bool has_other_mark =
      has_other_delimiter && text.contains(own.format == "comma" ? '.' : ',');
  assumed.emplace(absl::StrCat(has_other_mark ? kDoubted : kBesideIntegers, own.format), text);
}

Status JudgeDoubts(const pb::FormatExamples& part, const pb::FormatExamples& whole) {
  for (const Format& format : kFormats) {
    auto doubted = part.assumed().find(absl::StrCat(kDoubted, format.name));
    if (doubted == part.assumed().end() && whole.shown().contains(kBesideIntegers))
      doubted = part.assumed().find(absl::StrCat(kBesideIntegers, format.name));
    if (doubted == part.assumed().end() || whole.shown().contains(format.name)) continue;
    return Fail(
        code::kBadData,
        std::format("{} could have a decimal mark, or one that groups thousands", doubted->second),
        std::format("Say which is meant with {}.", format.option));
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

Examples ShownByCodes(std::span<const std::string_view> codes, bool is_date) {
  Examples shown;
  for (const std::string_view code : codes) shown.emplace(FormatOfCode(code, is_date), code);
  shown.erase("");
  return shown;
}

std::vector<std::string_view> CodesIn(const SourceColumn& read, const Cells& cells,
                                      const Column& values) {
  std::vector<std::string_view> codes = cells.null_words;
  for (std::size_t code = 1; read.nulls && code < values.size(); ++code) {
    if (values.nulls[code] != 0 && read.nulls->Has(cells.entries[code]))
      codes.push_back(cells.entries[code]);
  }
  return codes;
}

pb::FormatExamples Described(const Source& source, std::string_view column, const Examples& shown,
                             const Examples& assumed) {
  const auto example = [&](std::string_view text) {
    return std::format("column {}: {} in {}", column, Excerpt(text),
                       absl::Utf8SafeCEscape(source.path.string()));
  };
  pb::FormatExamples own;
  for (const auto& [format, text] : shown) (*own.mutable_shown())[format] = example(text);
  for (const auto& [format, text] : assumed) (*own.mutable_assumed())[format] = example(text);
  return own;
}

// Laboratories write <0,1 for a result past the limit of their method.
std::string_view WithoutBound(std::string_view text) {
  for (const std::string_view sign : {"<=", ">=", "<", ">", "\u2264", "\u2265"}) {
    if (text.starts_with(sign)) return absl::StripLeadingAsciiWhitespace(text.substr(sign.size()));
  }
  return text;
}

// Nothing if the values are not all dates, or not all numbers.
std::optional<Examples> ShownByUntyped(std::span<const std::string_view> values, bool is_date) {
  Examples shown;
  for (const std::string_view value : values) {
    const std::string_view text = WithoutBound(absl::StripAsciiWhitespace(value));
    if ((!is_date && IsBareInteger(text)) || MissingMarkOf(text) != MissingMark::kNone) continue;
    if (!(is_date ? MayBeDated(text) : MayBeNumber(text))) return std::nullopt;
    const auto [format, is_ambiguous] = FormatOf(text, is_date, {});
    if (!format.empty() && !is_ambiguous) shown.try_emplace(std::string(format), text);
  }
  return shown;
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
  Examples shown;
  Examples assumed;
  const char grouping = spelling.decimal_mark == DecimalMark::kComma ? '.' : ',';
  bool assumes_grouping = false;
  for (std::size_t code = 1; code < values.size() && (!is_settled || shown.empty()); ++code) {
    if (values.nulls[code] != 0) continue;
    const std::string_view text = cells.entries[code];
    const auto [format, is_ambiguous] = FormatOf(text, is_date, spelling);
    if (!is_date && !is_settled && spelling.delimiter != 0)
      GatherDoubts(text, {format, is_ambiguous}, column, spelling, shown, assumed);
    if (format.empty()) continue;
    if (is_settled || !is_ambiguous) shown.try_emplace(std::string(format), text);
    // People mix 1.5 and 1,5 and mean both, but of two date orders one is a mistake.
    if (!is_settled && (is_ambiguous || is_date)) assumed.try_emplace(std::string(format), text);
    assumes_grouping |= is_ambiguous && text.contains(grouping);
  }
  Examples codes = is_settled ? Examples() : ShownByCodes(CodesIn(read, cells, values), is_date);
  codes.erase(column.format());
  if (shown.empty() && assumed.empty() && codes.empty()) return;
  Reading reading{.examples = Described(source, column.name(), shown, assumed),
                  .casts_doubt = column.format().empty(),
                  .heeds_codes = is_date || assumes_grouping || column.format().empty()};
  // Programs write -99.9 as it was given to them, even among decimal commas. So it casts doubt only
  // within its column, and only where its decimal mark would be taken to group thousands.
  if (is_known && (is_date || assumes_grouping)) shown.insert(codes.begin(), codes.end());
  codes.erase("point");
  reading.codes = Described(source, column.name(), codes, {});
  const pb::FormatExamples own = Described(source, column.name(), shown, assumed);

  const std::scoped_lock lock(mutex_);
  (*seen_.mutable_formats())[column.id()].MergeFrom(own);
  if (read.is_from_folder) return;
  if (source.is_csv) AddReading(source, read, is_date, reading);
  if (is_date) return;
  pb::FormatExamples all;
  const std::string by = column.format().empty() ? "" : kDeclared;
  for (const auto& [format, text] : own.shown()) (*all.mutable_shown())[by + format] = text;
  for (const auto& [format, text] : own.assumed()) (*all.mutable_assumed())[by + format] = text;
  if (source.is_csv) {
    by_file_[source.path].MergeFrom(all);
    if (!by.empty()) all.clear_assumed();  // Only a CSV file's own columns have a say on a format.
  }
  seen_.mutable_numbers()->MergeFrom(all);
}

Status Formats::ReadSkipped(const Source& source, Piece& piece) {
  if (!source.is_csv) return {};
  for (const auto& [position, read] : std::views::enumerate(source.columns)) {
    if (!read.is_skipped || read.is_from_folder || IsArtefact(read.name)) continue;
    const Cells cells = SC_TRY(piece.Read(position, false));
    std::vector<std::string_view> nulls = cells.null_words;
    std::vector<std::string_view> values;
    for (const std::string_view entry : cells.entries)
      (read.nulls && read.nulls->Has(entry) ? nulls : values).push_back(entry);
    for (const bool is_date : {false, true}) {
      const std::optional<Examples> shown = ShownByUntyped(values, is_date);
      Examples codes = shown ? ShownByCodes(nulls, is_date) : Examples();
      codes.erase("point");
      const Reading some{
          .examples = Described(source, Excerpt(read.name), shown.value_or(Examples()), {}),
          .codes = Described(source, Excerpt(read.name), codes, {}),
          .casts_doubt = shown.has_value()};
      const std::scoped_lock lock(mutex_);
      AddReading(source, read, is_date, some);
    }
  }
  return {};
}

void Formats::AddReading(const Source& source, const SourceColumn& read, bool is_date,
                         const Reading& some) {
  Reading& all = readings_[source.path][{&read - source.columns.data(), is_date}];
  all.examples.MergeFrom(some.examples);
  all.codes.MergeFrom(some.codes);
  all.casts_doubt &= some.casts_doubt;
  all.heeds_codes |= some.heeds_codes;
}

Status Formats::JudgeReadings(const Readings& readings) {
  pb::FormatExamples file;
  pb::FormatExamples by_codes;
  for (const auto& [own, codes, casts_doubt, heeds_codes] : readings | std::views::values) {
    if (casts_doubt) file.mutable_shown()->insert(own.shown().begin(), own.shown().end());
    const auto is_shown = [&](const Format& format) { return own.shown().contains(format.name); };
    if (std::ranges::none_of(kFormats, is_shown)) by_codes.MergeFrom(codes);
    for (const auto& [format, example] : own.assumed()) {
      if (own.shown().contains(format)) continue;
      file.mutable_assumed()->try_emplace(format, example);
      if (heeds_codes) by_codes.mutable_assumed()->try_emplace(format, example);
    }
  }
  SC_TRY(JudgeExamples(file, file));
  return JudgeExamples(by_codes, by_codes);
}

Status Formats::Report(pb::Evidence& evidence, Notes& notes) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [file, numbers] : by_file_)
    SC_TRY(JudgeExamples(numbers, numbers, kDeclared, ""));
  for (const auto& [file, readings] : readings_) SC_TRY(JudgeReadings(readings));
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
  return {};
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
  SC_TRY(JudgeDoubts(own->second, whole.formats().at(column.id())));
  SC_TRY(JudgeExamples(part.numbers(), whole.numbers(), kDeclared, ""));
  SC_TRY(JudgeExamples(part.numbers(), whole.numbers(), "", kDeclared));
  return JudgeExamples(part.numbers(), whole.numbers());
}

}  // namespace shellcube::load
