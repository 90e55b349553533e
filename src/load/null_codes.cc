#include "load/null_codes.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/ids.h"
#include "load/timestamps.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

// Programs write a code as it was given to them, whatever their other values are like. So these two
// also take a spelling that has one reading by itself.
std::optional<double> NumberOf(std::string_view cell, const CellType& type) {
  static const pb::ColumnSchema kDoubles = [] {
    pb::ColumnSchema column;
    column.set_type(pb::TYPE_DOUBLE);
    return column;
  }();
  Parsed<Value> number = Convert(cell, type, kDoubles);
  if (!number && type.kind == CellType::kText) number = ParseValue(cell, kDoubles, {});
  return number.value_or(Value()).transform(DecodeDouble);
}

std::optional<WrittenTime> WrittenTimeOf(std::string_view cell, const CellType& type) {
  if (type.kind == CellType::kText)
    return ReadTime(cell, type.spelling).or_else([&] { return ReadTime(cell, {}); });
  if (type.kind != CellType::kTimestamp) return ReadTime(Render(cell, type), {});
  const absl::Time time = TimeOf(cell, type);
  if (!type.zone) return WrittenTime{.shown = absl::ToUnixMicros(time)};
  return WrittenTime{.shown = absl::ToUnixMicros(time + absl::Seconds(type.zone->At(time).offset)),
                     .instant = absl::ToUnixMicros(time)};
}

constexpr Problem kCodeOrValue{
    .what = "could be a real value, or a code for NULL whose point or comma has two readings",
    .remedy = "Write a code such as 9.999 as 9999 or 9.9990, or pass --decimal point or comma."};

// Both readings of a code such as 1.000. None if it has one, or is no number.
std::vector<double> TwoReadingsOf(std::string_view code) {
  const auto point = NumberOf(code, {.spelling = {.decimal_mark = DecimalMark::kPoint}});
  const auto comma = NumberOf(code, {.spelling = {.decimal_mark = DecimalMark::kComma}});
  if (!point || !comma || point == comma) return {};
  return {*point, *comma};
}

}  // namespace

NullCodes::NullCodes(const pb::ColumnSchema& column, const CellType& type,
                     const std::vector<std::string>& users)
    : type_(type), typed_(column), are_labels_(column.type() == pb::TYPE_TEXT) {
  if (type.kind == CellType::kOther) return;
  if (are_labels_)
    typed_.set_type(column.zone().empty() ? pb::TYPE_UNSPECIFIED : pb::TYPE_TIMESTAMPTZ);
  Spelling declared = DeclaredSpelling(column);
  declared.decimal_mark = std::max(declared.decimal_mark, DecimalMark::kLikelyPoint);
  for (const std::string& code : column.nulls()) {
    if (AddValue(code, declared) || AddValue(code, type.spelling)) continue;
    words_.emplace_back(are_labels_ ? code : absl::StripAsciiWhitespace(code));
  }
  for (const std::string& code : users) {
    // They are for every column, and a 0 that is meant for numbers must leave "false" alone.
    const bool is_boolean = column.type() == pb::TYPE_BOOLEAN && ParseValue(code, column, {});
    if (!is_boolean && AddValue(code, type.spelling)) continue;
    // Each format's reader has taken out the very word, but not with spaces around it.
    if (!are_labels_ && (type.kind == CellType::kText || !TwoReadingsOf(code).empty()))
      words_.push_back(code);
  }
}

bool NullCodes::AddValue(const std::string& code, Spelling spelling) {
  const bool is_untyped = typed_.type() == pb::TYPE_UNSPECIFIED;
  // Labels such as 250.1 and 250.10 differ, unless the file has them as numbers.
  const bool may_be_any = is_untyped && !are_labels_;
  const bool are_fractions = type_.kind == CellType::kFloat || (type_.scale > 0 && !type_.IsTime());
  const std::size_t before = values_.size() + numbers_.size() + times_.size();
  if (IsNumber(typed_) || typed_.type() == pb::TYPE_BOOLEAN || may_be_any ||
      (is_untyped && are_fractions)) {
    if (HasLeadingZero(code) && !may_be_any) return false;
    if (const auto number = NumberOf(code, {.spelling = spelling})) numbers_.push_back(*number);
  }
  if (schema::IsDated(typed_.type()) || may_be_any || (is_untyped && type_.IsTime())) {
    if (const auto time = WrittenTimeOf(code, {.spelling = spelling})) times_.push_back(*time);
  }
  if (!is_untyped) {
    if (const Value value = ParseValue(code, typed_, spelling)
                                .value_or(ParseValue(code, typed_, {}).value_or(Value()))) {
      values_.push_back(value);
    }
  }
  if (values_.size() + numbers_.size() + times_.size() == before) return false;
  spellings_.push_back(code);
  return true;
}

bool NullCodes::HasNumber(std::string_view cell) const {
  if (numbers_.empty()) return false;
  const std::optional<double> number = NumberOf(cell, type_);
  // A narrow float holds only the nearest that it can to a code such as -99.9.
  const bool is_narrow = type_.kind == CellType::kFloat && cell.size() == sizeof(float);
  return std::ranges::any_of(numbers_, [&](double code) {
    return number == (is_narrow ? static_cast<float>(code) : code);
  });
}

bool NullCodes::HasTime(std::string_view cell) const {
  const std::optional<WrittenTime> time =
      times_.empty() ? std::nullopt : WrittenTimeOf(cell, type_);
  if (!time) return false;
  return std::ranges::any_of(times_, [own = *time](const WrittenTime& code) {
    if (code.instant) return own.instant == code.instant;
    return own.shown == code.shown || own.instant == code.shown;
  });
}

bool NullCodes::Has(std::string_view cell) const {
  Value value;
  if (!spellings_.empty()) {
    const pb::Type type = typed_.type();
    if (type != pb::TYPE_UNSPECIFIED) value = Convert(cell, type_, typed_).value_or(Value());
    if (std::ranges::contains(values_, value)) return true;
    const bool tells_all = value && type != pb::TYPE_DOUBLE && type != pb::TYPE_TIMESTAMPTZ;
    if (!tells_all && (HasNumber(cell) || HasTime(cell))) return true;
  }
  if (words_.empty() && (value || spellings_.empty())) return false;
  const std::string text = Render(cell, type_);
  const std::string_view word = are_labels_ ? text : absl::StripAsciiWhitespace(text);
  return std::ranges::contains(words_, word) || (!value && std::ranges::contains(spellings_, word));
}

void NullCodes::Apply(Cells& cells) const {
  if (words_.empty() && spellings_.empty()) return;
  cells.MakeNull([&](std::string_view cell) { return Has(cell); });
  if (!IsNumber(typed_) || ColumnId{typed_.id()} == kEntityColumn) return;
  // A code whose decimal mark nothing has settled is still a word.
  for (const std::string& word : words_) {
    for (const double reading : TwoReadingsOf(word)) {
      for (std::uint32_t code = 1; code < cells.entries.size(); ++code) {
        if (NumberOf(cells.entries[code], type_) == reading)
          cells.doubts.push_back({.code = code, .problem = kCodeOrValue});
      }
    }
  }
}

}  // namespace shellcube::load
