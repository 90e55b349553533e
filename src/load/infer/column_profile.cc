#include "load/infer/column_profile.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <format>
#include <limits>

#include "load/missing.h"
#include "load/timestamps.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

constexpr int kStoredDigits = 18;
// Text with more decimal places than this is a measurement, not an amount.
constexpr int kMostScale = 6;
// Surveys have about this many kinds of non-answer, such as "refused". More words mean text.
constexpr std::size_t kMostStrayWords = 4;
// Between pieces, only so many numbers are compared. A column with more holds amounts.
constexpr std::size_t kMostCodes = 20'000;
// Surveys code up to this many kinds of non-answer as negative numbers. Beside smaller values than
// the second figure, those are more likely the lower half of a scale.
constexpr std::size_t kMostSentinels = 4;
constexpr double kLeastRange = 4;
constexpr std::string_view kDigits = "0123456789";

pb::ColumnSchema Typed(pb::Type type) {
  pb::ColumnSchema column;
  column.set_type(type);
  return column;
}

const pb::ColumnSchema kAsBoolean = Typed(pb::TYPE_BOOLEAN);
const pb::ColumnSchema kAsDate = Typed(pb::TYPE_DATE);
const pb::ColumnSchema kAsTimestamp = Typed(pb::TYPE_TIMESTAMP);
const pb::ColumnSchema kAsBigint = Typed(pb::TYPE_BIGINT);
const pb::ColumnSchema kAsDouble = Typed(pb::TYPE_DOUBLE);

void KeepFirst(std::string& remark, std::string_view value, Problem problem) {
  if (remark.empty())
    remark = std::format("{} {}. {}", Excerpt(value), problem.what, problem.remedy);
}

// Such as $12.50, 7% or <0.5.
bool IsNumberWithSign(std::string_view text) {
  const std::string bare = absl::StrReplaceAll(text, {{"$", ""},
                                                      {"€", ""},
                                                      {"£", ""},
                                                      {"¥", ""},
                                                      {"%", ""},
                                                      {"<", ""},
                                                      {">", ""},
                                                      {"(", ""},
                                                      {")", ""}});
  return bare.size() < text.size() && std::ranges::any_of(bare, absl::ascii_isdigit) &&
         bare.find_first_not_of("0123456789.,-= ") == std::string::npos;
}

// Of the years in which people live, or the last day of all, which stands for "not yet".
bool SpellsADate(double whole) {
  if (whole < 1800'00'00 || whole >= 2200'00'00) return whole == 9999'12'31;
  const auto digits = static_cast<unsigned>(whole);
  return (std::chrono::year(static_cast<int>(digits / 10'000)) /
          std::chrono::month(digits / 100 % 100) / std::chrono::day(digits % 100))
      .ok();
}

bool IsLivingDay(std::int64_t day) {
  const std::chrono::year_month_day date{std::chrono::sys_days(std::chrono::days(day))};
  return SpellsADate((static_cast<int>(date.year()) * 10'000.0) + 12'31);
}

}  // namespace

void ColumnProfile::Observe(const Cells& cells, const SourceColumn& column) {
  std::vector<bool> is_used(cells.entries.size());
  for (const std::uint32_t code : cells.codes) is_used[code] = true;
  has_nulls_ |= is_used[Cells::kNull];
  for (const auto& [code, problem] : cells.doubts) {
    if (is_used[code] && IsNullOrLabel(problem))
      KeepFirst(text_doubt_, cells.entries[code], problem);
  }
  for (std::size_t code = 1; code < is_used.size() && !IsPlainlyText(); ++code) {
    if (!is_used[code]) continue;
    if (column.is_spelled) {
      ObserveText(absl::StripAsciiWhitespace(cells.entries[code]), column.type.spelling);
    } else {
      ObserveTyped(cells.entries[code], column);
    }
  }
}

bool ColumnProfile::IsPlainlyText() const {
  return (seen_ & kText) != 0 && (words_.empty() || words_.size() > kMostStrayWords);
}

void ColumnProfile::ObserveText(std::string_view text, Spelling spelling) {
  if (text.empty()) return;
  if (MissingMarkOf(text) != MissingMark::kNone) {
    if (mark_.empty()) mark_ = text;
    has_nulls_ = true;
    return;
  }
  if (InfinityNamed(text)) {
    seen_ |= kInfinite;
    traits_ |= kFraction | kRespelled | kNoDate;
    return;
  }
  if (ObserveTime(text, spelling) || ObserveNumber(text, spelling)) return;
  // A single letter is more often a code, such as F for female.
  if (text.size() > 1 && ParseValue(text, kAsBoolean, spelling)) {
    seen_ |= kBoolean;
    if (text != "NO" && text != "ON") traits_ |= kSurelyBoolean;
  } else if (!ObserveDate(text, spelling)) {
    seen_ |= kText;
    words_.emplace(text);
    if (signed_.empty() && IsNumberWithSign(text)) signed_ = text;
  }
}

bool ColumnProfile::ObserveDate(std::string_view text, Spelling spelling) {
  if (text.size() < 8 || std::ranges::all_of(text, absl::ascii_isdigit)) return false;
  const Parsed<Value> date = ParseValue(text, kAsDate, spelling);
  Parsed<Value> any = date;
  for (const DateOrder order : {DateOrder::kDayFirst, DateOrder::kMonthFirst}) {
    if (!any) any = ParseValue(text, kAsDate, {.date_order = order});
  }
  if (!any) return false;
  seen_ |= kDate;
  const bool is_living = IsLivingDay(any->value_or(0));
  traits_ |= is_living ? kWrittenDate | kLivingDate : kWrittenDate;
  // Such as the version 2020.1.5.
  if (odd_date_.empty() && (!is_living || (text.find('.') == 4 && text.size() < 10)))
    odd_date_ = text;
  ObserveOrder(text, spelling, date);
  return true;
}

// Midnights are dates, until some other time is seen.
bool ColumnProfile::ObserveTime(std::string_view text, Spelling spelling) {
  if (!text.contains(':')) return false;
  const auto read = [&](Spelling in) {
    Parsed<Value> time = ParseValue(text, kAsTimestamp, in);
    if (time || time.error().what != kHasZone.what) return time;
    traits_ |= kZoned;
    return Parsed<Value>();
  };
  const Parsed<Value> time = read(spelling);
  const auto is_time = [](const Parsed<Value>& value) {
    return value || value.error().what == kPastMicroseconds.what;
  };
  if (!is_time(time) && !is_time(read({.date_order = DateOrder::kDayFirst})) &&
      !is_time(read({.date_order = DateOrder::kMonthFirst}))) {
    return false;
  }
  if (!has_times() && ObserveDate(text, spelling)) return true;
  seen_ |= kTime;
  if (!MayBeSlot(text)) traits_ |= kNoSlot;
  ObserveOrder(text, spelling, time);
  return true;
}

void ColumnProfile::ObserveOrder(std::string_view text, Spelling spelling,
                                 const Parsed<Value>& read) {
  if (!read) return KeepFirst(doubt_, text, read.error());
  if (const std::string_view format = FormatOf(text, true, spelling).format; !format.empty()) {
    formats_.insert(format);
    traits_ |= kNeedsFormat;
  }
}

bool ColumnProfile::ObserveNumber(std::string_view text, Spelling spelling) {
  // A leading zero or plus sign marks a code, which a number would lose.
  if ((text.size() > 1 && text[0] == '+') || (text[0] != '-' && HasLeadingZero(text))) {
    return false;
  }
  const Parsed<std::string> plain = PlainNumber(text, spelling.decimal_mark);
  const std::string number = plain ? *plain : PlainNumber(text, DecimalMark::kPoint).value_or("");
  const Spelling point{.decimal_mark = DecimalMark::kPoint, .plain_digits = spelling.plain_digits};
  const Parsed<Value> real = ParseValue(number, kAsDouble, point);
  if (number.empty() || !real) return false;
  if (!plain) {
    KeepFirst(doubt_, text, plain.error());
  } else if (const std::string_view format = FormatOf(text, false, spelling).format;
             !format.empty()) {
    formats_.insert(format);
    if (number != text) traits_ |= kNeedsFormat;
  }
  if (number != text) traits_ |= kRespelled;

  const double value = DecodeDouble(real->value_or(0));
  const Parsed<Value> integer = ParseValue(number, kAsBigint, point);
  const std::size_t point_at = number.find('.');
  Kind kind = kInteger;
  if (const std::size_t e = number.find_first_not_of("-.0123456789"); e != std::string::npos) {
    traits_ |= kRespelled;
    if (!integer) kind = kDouble;
    if (number.find_first_not_of(kDigits) == e && (e > 1 || number[e] == 'E') &&
        number.find_first_not_of(kDigits, e + 1) == std::string::npos) {
      traits_ |= kCodeLike;
    }
    if (integer) {
      whole_digits_ =
          std::max<int>(whole_digits_, std::ssize(std::to_string(integer->value_or(0))));
    }
  } else if (point_at != std::string::npos) {
    traits_ |= kRespelled;
    kind = kDecimal;
    const auto places = static_cast<int>(number.size() - point_at - 1);
    scale_ = std::max(scale_, places);
    ObserveDigits(number);
    if (number.size() <= std::numeric_limits<double>::digits10) ObservePlaces(value, places);
    whole_digits_ = std::max(whole_digits_, static_cast<int>(point_at));
  } else if (integer) {
    whole_digits_ = std::max(whole_digits_, static_cast<int>(number.size()));
    ObserveDigits(number + ".");
    if (number.size() <= std::numeric_limits<double>::digits10) ObservePlaces(value, 0);
  } else {
    return false;
  }
  if (!integer && integer.error().what == kMayBeRounded.what) {
    KeepFirst(integer_doubt_, text, kMayBeRounded);
  } else if (!integer) {
    traits_ |= kFraction;
  }
  ObserveValue(value, kind);
  return true;
}

void ColumnProfile::ObserveValue(double value, Kind kind) {
  if (value < -0x1p31 || value >= 0x1p31) traits_ |= kWide;
  seen_ |= kind;
  if (!SpellsADate(value)) traits_ |= kNoDate;
  if (value < 0 && negatives_.size() <= kMostSentinels) negatives_.insert(value);
  largest_ = std::max(largest_, value);
}

void ColumnProfile::ObserveTyped(std::string_view cell, const SourceColumn& column) {
  const CellType& type = column.type;
  if (type.scale > 0 && type.kind != CellType::kTimestamp) {
    seen_ |= kDecimal;
    traits_ |= kDeclaredScale | kRespelled | kNoDate;
    if ((traits_ & kFraction) == 0) {
      const Parsed<Value> integer = Convert(cell, type, kAsBigint);
      traits_ |= integer ? kWide : kFraction;
    }
    scale_ = std::max(scale_, type.scale);
    whole_digits_ = std::max(whole_digits_, column.precision - type.scale);
    ObserveDigits(Render(cell, type));
    return;
  }
  switch (type.kind) {
    case CellType::kBoolean:
      seen_ |= kBoolean;
      traits_ |= kSurelyBoolean;
      break;
    case CellType::kFloat: {
      // pandas turns integers into floats as soon as one is missing.
      const double value = DecodeDouble(Convert(cell, type, kAsDouble)->value_or(0));
      if (value != std::trunc(value) || std::isinf(value)) traits_ |= kFraction;
      if (IsRoughFloat(cell, type)) {
        KeepFirst(integer_doubt_, Render(cell, type), kRoughFloat);
        traits_ |= kNoDate;
      }
      ObserveValue(value, kDouble);
      break;
    }
    case CellType::kDate:
    case CellType::kTimestamp: {
      traits_ |= type.zone ? kNoSlot | kZoned : kNoSlot;
      const bool is_time = type.kind == CellType::kTimestamp;
      if (is_time && has_times()) break;
      const Kind otherwise = is_time ? kTime : kText;
      seen_ |= Convert(cell, type, kAsDate) ? kDate : otherwise;
      break;
    }
    case CellType::kSigned:
    case CellType::kUnsigned:
    case CellType::kBigEndianDecimal:
      if (const Parsed<Value> integer = Convert(cell, type, kAsBigint)) {
        ObserveValue(static_cast<double>(integer->value_or(0)), kInteger);
        if (column.precision > 32) traits_ |= kWide;
      } else {
        seen_ |= kText;
      }
      break;
    default:
      seen_ |= kText;
  }
}

void ColumnProfile::ObservePlaces(double value, int places) {
  if (!twins_.empty()) return;
  const int other = places_.try_emplace(value, places).first->second;
  if (other == places) return;
  const auto [fewer, more] = std::minmax(places, other);
  twins_ = std::format("'{0:.{1}f}' and '{0:.{2}f}'", value, fewer, more);
}

// `plain` has a point and no exponent.
void ColumnProfile::ObserveDigits(std::string_view plain) {
  absl::ConsumePrefix(&plain, "-");
  const std::size_t point = plain.find('.');
  needed_whole_digits_ =
      std::max(needed_whole_digits_, static_cast<int>(point - plain.find_first_not_of('0')));
  needed_scale_ = std::max(needed_scale_, static_cast<int>(plain.find_last_not_of('0') - point));
}

void ColumnProfile::Merge(const ColumnProfile& other) {
  seen_ |= other.seen_;
  traits_ |= other.traits_;
  has_nulls_ |= other.has_nulls_;
  scale_ = std::max(scale_, other.scale_);
  whole_digits_ = std::max(whole_digits_, other.whole_digits_);
  needed_scale_ = std::max(needed_scale_, other.needed_scale_);
  needed_whole_digits_ = std::max(needed_whole_digits_, other.needed_whole_digits_);
  // pandas writes 2 or 2.0 according to whether that file's column has a gap.
  for (const auto& [value, places] : other.places_) {
    if (value != std::trunc(value) && (places_.size() < kMostCodes || places_.contains(value))) {
      ObservePlaces(value, places);
    }
  }
  if (negatives_.size() <= kMostSentinels)
    negatives_.insert(other.negatives_.begin(), other.negatives_.end());
  largest_ = std::max(largest_, other.largest_);
  formats_.insert(other.formats_.begin(), other.formats_.end());
  if (words_.size() <= kMostStrayWords) words_.insert(other.words_.begin(), other.words_.end());
  for (const auto remark :
       {&ColumnProfile::doubt_, &ColumnProfile::text_doubt_, &ColumnProfile::integer_doubt_,
        &ColumnProfile::mark_, &ColumnProfile::signed_, &ColumnProfile::twins_,
        &ColumnProfile::odd_date_}) {
    if ((this->*remark).empty()) this->*remark = other.*remark;
  }
}

pb::ColumnSchema ColumnProfile::Type(Hint hint) const {
  pb::ColumnSchema column = BareType(hint);
  if (formats_.size() != 1 || (traits_ & kNeedsFormat) == 0 || !doubt_.empty()) return column;
  if (IsNumber(column) || schema::IsTimestamp(column.type()) ||
      (column.type() == pb::TYPE_DATE && seen_ == kDate))
    column.set_format(*formats_.begin());
  return column;
}

pb::ColumnSchema ColumnProfile::BareType(Hint hint) const {
  if (seen_ == kBoolean && (traits_ & kSurelyBoolean) != 0) return kAsBoolean;
  if (seen_ == 0 || (seen_ & (kText | kBoolean)) != 0) return Typed(pb::TYPE_TEXT);
  if (has_times()) {
    if ((seen_ & ~(kDate | kTime | kInfinite)) != 0 || (traits_ & kNoSlot) == 0 ||
        hint == Hint::kKey || hint == Hint::kCode)
      return Typed(pb::TYPE_TEXT);
    return Typed((traits_ & kZoned) != 0 ? pb::TYPE_TIMESTAMPTZ : pb::TYPE_TIMESTAMP);
  }
  const bool are_codes = hint == Hint::kKey || hint == Hint::kCode ||
                         (hint != Hint::kDate && (traits_ & kLivingDate) == 0);
  if ((traits_ & kWrittenDate) != 0 && are_codes) return Typed(pb::TYPE_TEXT);
  const bool may_be_dates =
      (seen_ & kDate) != 0 || hint == Hint::kNone || hint == Hint::kDate || hint == Hint::kCategory;
  if (may_be_dates && (traits_ & (kNoDate | kFraction)) == 0) return kAsDate;
  return (seen_ & kDate) != 0 ? Typed(pb::TYPE_TEXT) : NumberType(hint);
}

pb::ColumnSchema ColumnProfile::NumberType(Hint hint) const {
  const bool is_whole = (traits_ & kFraction) == 0;
  if (((traits_ & kCodeLike) != 0 && hint != Hint::kAmount && hint != Hint::kQuantity) ||
      (hint == Hint::kKey && (!is_whole || !twins_.empty())) ||
      (hint == Hint::kCode && (!is_whole || (traits_ & kRespelled) != 0))) {
    return Typed(pb::TYPE_TEXT);
  }
  if (seen_ == kInteger || (is_whole && !SaysNoRole(hint) && hint != Hint::kAmount)) {
    return Typed((traits_ & kWide) != 0 ? pb::TYPE_BIGINT : pb::TYPE_INTEGER);
  }
  if ((seen_ & (kDouble | kInfinite)) != 0) return kAsDouble;
  pb::ColumnSchema numeric = Typed(pb::TYPE_NUMERIC);
  numeric.set_precision(kStoredDigits);
  numeric.set_scale(scale_);
  if ((traits_ & kDeclaredScale) == 0) {
    return scale_ > kMostScale || whole_digits_ + scale_ > kStoredDigits ? kAsDouble : numeric;
  }
  // A file's own type stands if it can store the values, and any whole digit that it declares.
  const int room = kStoredDigits - needed_whole_digits_;
  if (scale_ <= room && (scale_ < kStoredDigits || whole_digits_ == 0)) {
    numeric.set_precision(std::min<std::uint32_t>(whole_digits_ + scale_, schema::kMaxPrecision));
    return numeric;
  }
  numeric.set_scale(std::max(needed_scale_, std::min(kMostScale, room)));
  return needed_scale_ > room ? kAsDouble : numeric;
}

bool ColumnProfile::MayHaveSentinels(Hint hint) const {
  const auto is_whole = [](double value) {
    return std::isfinite(value) && value == std::trunc(value);
  };
  return !negatives_.empty() && negatives_.size() <= kMostSentinels && largest_ >= kLeastRange &&
         hint != Hint::kKey && std::ranges::all_of(negatives_, is_whole);
}

std::set<std::string> ColumnProfile::StrayWords() const {
  if (IsPlainlyText() || (seen_ & ~(kText | kBoolean)) == 0) return {};
  return words_;
}

std::vector<std::string> ColumnProfile::Remarks(Hint hint) const {
  const pb::Type type = Type(hint).type();
  std::vector<std::string> remarks;
  if (type == pb::TYPE_TEXT) {
    remarks.push_back(text_doubt_);
    if (has_times() && StrayWords().empty()) {
      remarks.emplace_back(
          "the times are kept as text, and compare as text. To compute with them, declare a "
          "timestamp measure.");
    } else if (seen_ == kDate) {
      remarks.emplace_back(
          "the values are taken for codes, and kept as text. If they are dates, change the type.");
    } else if (const std::set<std::string> words = StrayWords(); !words.empty()) {
      const auto quote = [](std::string* out, const auto& word) { *out += Excerpt(word); };
      remarks.push_back(std::format("only {} makes the type text. Pass to --null what means NULL.",
                                    absl::StrJoin(words, " or ", quote)));
    } else if (!signed_.empty()) {
      remarks.push_back(std::format("{} makes the type text. For a measure, export bare numbers.",
                                    Excerpt(signed_)));
    } else if (seen_ != 0 && (seen_ & (kText | kBoolean | kDate)) == 0) {
      remarks.emplace_back(
          "the numbers are taken for codes, and kept as text. If they are amounts, pass "
          "--measure.");
    }
  } else {
    remarks.push_back(doubt_);
    if (type == pb::TYPE_TIMESTAMPTZ) {
      remarks.emplace_back(
          "the times are instants. SQL shows them, and takes their days, in the session's time "
          "zone, which is UTC until you SET timezone.");
    }
    if (MayHaveSentinels(hint)) {
      remarks.push_back(std::format(
          "nothing is negative but {}. List under [nulls] any that stands for a missing value.",
          absl::StrJoin(negatives_, ", ")));
    }
    if (!odd_date_.empty() && type == pb::TYPE_DATE) {
      remarks.push_back(std::format("{} is taken for a date. If it is a code, make the type text.",
                                    Excerpt(odd_date_)));
    }
    if (!mark_.empty()) remarks.push_back(MarkRemark(mark_, type));
    if (type == pb::TYPE_DOUBLE && (traits_ & kDeclaredScale) != 0) {
      remarks.emplace_back(
          "no numeric can store the decimals, so each becomes the nearest double.");
    }
    if (type == pb::TYPE_INTEGER || type == pb::TYPE_BIGINT) {
      remarks.push_back(integer_doubt_);
      if (hint == Hint::kDate) {
        remarks.emplace_back(
            "the values stay integers. If they are dates, write them as 2026-01-31.");
      }
    }
  }
  std::erase(remarks, "");
  return remarks;
}

}  // namespace shellcube::load
