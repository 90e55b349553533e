#include "load/infer/column_profile.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <format>

#include "schema/schema.h"

namespace shellcube::load {
namespace {

constexpr int kStoredDigits = 18;
// Text with more decimal places than this is a measurement, not an amount.
constexpr int kMostScale = 6;

pb::ColumnSchema Typed(pb::Type type) {
  pb::ColumnSchema column;
  column.set_type(type);
  return column;
}

const pb::ColumnSchema kAsBoolean = Typed(pb::TYPE_BOOLEAN);
const pb::ColumnSchema kAsDate = Typed(pb::TYPE_DATE);
const pb::ColumnSchema kAsBigint = Typed(pb::TYPE_BIGINT);
const pb::ColumnSchema kAsDouble = Typed(pb::TYPE_DOUBLE);

}  // namespace

void ColumnProfile::Observe(const Cells& cells, const SourceColumn& column) {
  std::vector<bool> is_used(cells.entries.size());
  for (const std::uint32_t code : cells.codes) is_used[code] = true;
  has_nulls_ |= is_used[Cells::kNull];
  for (std::size_t code = 1; code < is_used.size() && (seen_ & kText) == 0; ++code) {
    if (!is_used[code]) continue;
    if (column.is_spelled) {
      ObserveText(absl::StripAsciiWhitespace(cells.entries[code]), column.type.spelling);
    } else {
      ObserveTyped(cells.entries[code], column);
    }
  }
}

void ColumnProfile::ObserveText(std::string_view text, Spelling spelling) {
  if (text.empty() || ObserveNumber(text, spelling.decimal_mark)) return;
  // A single letter is more often a code, such as F for female.
  if (text.size() > 1 && ParseValue(text, kAsBoolean, spelling)) {
    seen_ |= kBoolean;
  } else if (const auto date = ParseValue(text, kAsDate, spelling);
             text.size() >= 8 && !std::ranges::all_of(text, absl::ascii_isdigit) &&
             (date || ParseValue(text, kAsDate, {.date_order = DateOrder::kDayFirst}))) {
    seen_ |= kDate;
    if (!date) Doubt(text, date.error());
  } else {
    seen_ |= kText;
  }
}

bool ColumnProfile::ObserveNumber(std::string_view text, DecimalMark mark) {
  // A leading zero or plus sign marks a code, which a number would lose.
  if (text.size() > 1 && (text[0] == '+' || (text[0] == '0' && absl::ascii_isdigit(text[1])))) {
    return false;
  }
  const Parsed<std::string> plain = PlainNumber(text, mark);
  const std::string number = plain ? *plain : PlainNumber(text, DecimalMark::kPoint).value_or("");
  const Spelling point{.decimal_mark = DecimalMark::kPoint};
  if (number.empty() || !ParseValue(number, kAsDouble, point)) return false;
  if (!plain) Doubt(text, plain.error());

  const std::size_t point_at = number.find('.');
  if (number.find_first_not_of("-.0123456789") != std::string::npos) {
    seen_ |= kDouble;
  } else if (point_at != std::string::npos) {
    seen_ |= kDecimal;
    scale_ = std::max(scale_, static_cast<int>(number.size() - point_at - 1));
    whole_digits_ = std::max(whole_digits_, static_cast<int>(point_at));
  } else if (const Parsed<Value> integer = ParseValue(number, kAsBigint, point)) {
    ObserveInteger(integer->value_or(0));
    whole_digits_ = std::max(whole_digits_, static_cast<int>(number.size()));
  } else {
    return false;
  }
  return true;
}

void ColumnProfile::ObserveInteger(std::int64_t value) {
  seen_ |= std::in_range<std::int32_t>(value) ? kInteger : kBigint;
}

void ColumnProfile::ObserveTyped(std::string_view cell, const SourceColumn& column) {
  const CellType& type = column.type;
  if (type.scale > 0 && type.kind != CellType::kTimestamp) {
    seen_ |= kDecimal;
    has_declared_scale_ = true;
    scale_ = std::max(scale_, type.scale);
    whole_digits_ = std::max(whole_digits_, column.precision - type.scale);
    return;
  }
  switch (type.kind) {
    case CellType::kBoolean:
      seen_ |= kBoolean;
      break;
    case CellType::kFloat:
      seen_ |= kDouble;
      break;
    case CellType::kDate:
    case CellType::kTimestamp:
      seen_ |= Convert(cell, type, kAsDate) ? kDate : kText;
      break;
    case CellType::kSigned:
    case CellType::kUnsigned:
    case CellType::kBigEndianDecimal:
      if (const Parsed<Value> integer = Convert(cell, type, kAsBigint)) {
        ObserveInteger(integer->value_or(0));
        if (column.precision > 32) seen_ |= kBigint;
      } else {
        seen_ |= kText;
      }
      break;
    default:
      seen_ |= kText;
  }
}

void ColumnProfile::Doubt(std::string_view text, Problem problem) {
  if (doubt_.empty())
    doubt_ = std::format("{} {}. {}", Excerpt(text), problem.what, problem.remedy);
}

void ColumnProfile::Merge(const ColumnProfile& other) {
  seen_ |= other.seen_;
  has_nulls_ |= other.has_nulls_;
  has_declared_scale_ |= other.has_declared_scale_;
  scale_ = std::max(scale_, other.scale_);
  whole_digits_ = std::max(whole_digits_, other.whole_digits_);
  if (doubt_.empty()) doubt_ = other.doubt_;
}

pb::ColumnSchema ColumnProfile::Type() const {
  if (seen_ == kBoolean) return kAsBoolean;
  if (seen_ == kDate) return kAsDate;
  if (seen_ == kInteger) return Typed(pb::TYPE_INTEGER);
  if (seen_ == 0 || (seen_ & (kText | kBoolean | kDate)) != 0) return Typed(pb::TYPE_TEXT);
  if ((seen_ & kDouble) != 0) return kAsDouble;
  if ((seen_ & kDecimal) == 0) return kAsBigint;
  if (!has_declared_scale_ && (scale_ > kMostScale || whole_digits_ + scale_ > kStoredDigits)) {
    return kAsDouble;
  }
  pb::ColumnSchema numeric = Typed(pb::TYPE_NUMERIC);
  numeric.set_scale(scale_);
  numeric.set_precision(has_declared_scale_
                            ? std::min<std::uint32_t>(whole_digits_ + scale_, schema::kMaxPrecision)
                            : kStoredDigits);
  return numeric;
}

}  // namespace shellcube::load
