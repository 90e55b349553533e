#include "load/spelling.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <chrono>
#include <limits>
#include <optional>
#include <vector>

#include "load/timestamps.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

constexpr std::string_view kWiden = "Correct the file, or use a table with a wider type.";
constexpr Problem kNotNumber{.what = "is not a number",
                             .remedy = "Correct the file or, if it means NULL, pass it to --null."};
constexpr Problem kNotDate{.what = "is not a date", .remedy = "Write dates as 2026-01-31."};
constexpr Problem kOutOfRange{.what = "is out of range", .remedy = kWiden};
constexpr std::string_view kDigits = "0123456789";
constexpr std::string_view kDateSeparators = "-/., ";
constexpr auto kNone = std::string_view::npos;

template <class Number>
std::optional<Number> WholeText(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

std::string_view Unsigned(std::string_view text) {
  return text.substr(text.starts_with('-') || text.starts_with('+') ? 1 : 0);
}

// Such as 1,234,567, where the separator is a comma.
bool IsGrouped(std::string_view digits, char separator) {
  const std::size_t first = digits.find(separator);
  if (first == 0 || first > 3 || digits[0] == '0' || (digits.size() - first) % 4 != 0) return false;
  for (std::size_t i = 0; i < digits.size(); ++i) {
    const bool separates = i >= first && (i - first) % 4 == 0;
    if (separates ? digits[i] != separator : !absl::ascii_isdigit(digits[i])) return false;
  }
  return true;
}

// The value times 10^scale. Requires: `plain` came from PlainNumber.
Parsed<Int128> Scaled(std::string_view plain, int scale) {
  constexpr Int128 kPastAnyValue = Int128{1} << 64;
  std::string_view digits = Unsigned(plain);
  int shift = scale;
  if (const std::size_t e = digits.find_first_of("eE"); e != kNone) {
    const auto exponent = WholeText<std::uint16_t>(Unsigned(digits.substr(e + 1)));
    if (!exponent) return std::unexpected(kNotNumber);
    shift += digits[e + 1] == '-' ? -*exponent : *exponent;
    digits = digits.substr(0, e);
  }
  const std::size_t point = std::min(digits.find('.'), digits.size());
  if (digits.find_first_of(kDigits) == kNone) return std::unexpected(kNotNumber);

  std::int64_t wanted = static_cast<std::int64_t>(point) + shift;  // Digits still to be taken.
  Int128 value = 0;
  bool is_exact = true;
  for (std::size_t i = 0; i < digits.size(); ++i) {
    if (i == point) continue;
    if (!absl::ascii_isdigit(digits[i])) return std::unexpected(kNotNumber);
    if (wanted-- > 0) {
      value = std::min((value * 10) + (digits[i] - '0'), kPastAnyValue);
    } else if (digits[i] != '0') {
      is_exact = false;
    }
  }
  for (; wanted > 0 && value != 0 && value < kPastAnyValue; --wanted) value *= 10;
  if (!is_exact) {
    return std::unexpected(Problem{.what = "has too many decimal places", .remedy = kWiden});
  }
  return plain.starts_with('-') ? -value : value;
}

// Spreadsheets round to 1.2E+11, SAS to 1.2346E8, Stata to 1.23e+08 and printf to six digits. R
// loses nothing by an exponent, and writes one only where that is shorter, as in 1.2e+07. It is
// told from Stata by other values that are as long, and written in full.
bool MayBeRounded(std::string_view plain, Int128 value, std::size_t plain_digits) {
  constexpr std::size_t kStataDigits = 3;
  constexpr std::size_t kPrintedDigits = 6;
  constexpr Int128 kPastExactDoubles = Int128{1} << 53;
  const std::size_t e = plain.find_first_of("eE");
  if (e == kNone) return false;
  const std::size_t given = std::ranges::count_if(plain.substr(0, e), absl::ascii_isdigit);
  const bool is_capital = plain[e] == 'E';
  if (!plain.contains('.') && !is_capital) return false;
  if (value >= kPastExactDoubles || value <= -kPastExactDoubles) return true;
  const std::string whole = std::to_string(static_cast<std::int64_t>(value));
  const std::size_t digits = Unsigned(whole).size();
  // Only Java writes 1.0E7, and exactly.
  if (given >= digits || (plain.contains(".0E") && !plain.contains("E+"))) return false;
  return is_capital || given >= kPrintedDigits || plain.size() >= whole.size() ||
         (given >= kStataDigits && digits > plain_digits);
}

Parsed<Value> ParseNumber(std::string_view text, const pb::ColumnSchema& column,
                          Spelling spelling) {
  const Parsed<std::string> plain = PlainNumber(text, spelling.decimal_mark);
  if (!plain) return std::unexpected(plain.error());
  if (column.type() == pb::TYPE_DOUBLE) {
    const std::optional<double> number = WholeText<double>(*plain);
    if (!number) return std::unexpected(kNotNumber);
    return EncodeDouble(*number);
  }
  const Parsed<Int128> scaled = Scaled(*plain, static_cast<int>(column.scale()));
  if (!scaled) return std::unexpected(scaled.error());
  const Parsed<Value> value = CheckRange(*scaled, column);
  if (value && column.type() != pb::TYPE_NUMERIC &&
      MayBeRounded(*plain, *scaled, spelling.plain_digits)) {
    return std::unexpected(kMayBeRounded);
  }
  return value;
}

Parsed<Value> ParseBoolean(std::string_view text) {
  constexpr std::array<std::string_view, 12> kWords = {"false", "true", "f", "t", "no",  "yes",
                                                       "n",     "y",    "0", "1", "off", "on"};
  // pandas writes 0 and 1 so, in a column that has gaps.
  if (text == "0.0" || text == "1.0") text.remove_suffix(2);
  const auto* word = std::ranges::find(kWords, absl::AsciiStrToLower(text));
  if (word == kWords.end()) {
    return std::unexpected(Problem{.what = "is not a boolean", .remedy = "Write true or false."});
  }
  return (word - kWords.begin()) % 2;
}

struct DateText {
  std::vector<std::string_view> fields;
  std::string_view time;
};

// As a year before the common era has. A dash after a field is no sign.
bool HasMinusSign(std::string_view text) {
  for (std::size_t at = text.find('-'); at != kNone; at = text.find('-', at + 1)) {
    const std::string_view before = text.substr(0, at);
    const bool follows_field = at > 0 && absl::ascii_isalnum(before.back());
    const bool follows_month = at > 1 && before.ends_with('.') && absl::ascii_isalpha(text[at - 2]);
    if (!follows_field && !follows_month && !text.substr(at).starts_with("- ")) return true;
  }
  return false;
}

DateText SplitDate(std::string_view text) {
  DateText date;
  // SAS writes 31OCT2023, and 31OCT2023:00:00:00.
  if (const std::size_t month = text.find_first_not_of(kDigits);
      (month == 1 || month == 2) && text.size() >= month + 5 && absl::ascii_isalpha(text[month]) &&
      absl::ascii_isdigit(text[month + 3])) {
    const std::size_t end = std::min(text.find_first_of(": ", month + 3), text.size());
    date.fields = {text.substr(0, month), text.substr(month, 3),
                   text.substr(month + 3, end - month - 3)};
    date.time = text.substr(std::min(end + 1, text.size()));
    return date;
  }
  // pandas writes 19700101 so, in a column that has gaps.
  if (text.size() == 10 && text.find_first_not_of(kDigits) == 8) absl::ConsumeSuffix(&text, ".0");
  if (const std::size_t colon = text.find(':'); colon != kNone) {
    const std::size_t start = text.find_last_of("T ", colon);
    if (start == kNone) return date;
    date.time = text.substr(start + 1);
    text = text.substr(0, start);
  }
  if (text.size() == 8 && text.find_first_not_of(kDigits) == kNone) {
    date.fields = {text.substr(0, 4), text.substr(4, 2), text.substr(6)};
  } else if (!HasMinusSign(text)) {
    date.fields = absl::StrSplit(text, absl::ByAnyChar(kDateSeparators), absl::SkipEmpty());
  }
  return date;
}

// In its own zone, whose date is the one that the writer meant.
bool IsMidnight(std::string_view time) {
  if (!absl::ConsumeSuffix(&time, "UTC")) absl::ConsumeSuffix(&time, "GMT");
  if (const std::size_t sign = time.find_first_of("+-");
      sign != kNone && time.find_first_not_of("0123456789: ", sign + 1) == kNone) {
    time = time.substr(0, sign);
  }
  if (time.starts_with("12:") && absl::EndsWithIgnoreCase(time, "AM")) {
    time = time.substr(2, time.size() - 4);
  }
  return time.find_first_not_of("0:.Z ") == kNone;
}

std::optional<unsigned> MonthNamed(std::string_view name) {
  constexpr std::array<std::string_view, 12> kMonths = {
      "january", "february", "march",     "april",   "may",      "june",
      "july",    "august",   "september", "october", "november", "december"};
  for (unsigned month = 0; month < kMonths.size() && name.size() >= 3; ++month) {
    if (absl::StartsWithIgnoreCase(kMonths[month], name)) return month + 1;
  }
  return std::nullopt;
}

DateOrder OrderOf(std::string_view first_field, std::string_view second_field) {
  const auto first = WholeText<unsigned>(first_field);
  const auto second = WholeText<unsigned>(second_field);
  if (!first || !second || (*first > 12) == (*second > 12)) return DateOrder::kUnknown;
  return *first > 12 ? DateOrder::kDayFirst : DateOrder::kMonthFirst;
}

DateStyles StylesOf(const DateText& date) {
  if (date.fields.size() != 3 || date.fields[2].size() != 4) return 0;
  unsigned styles = 0;
  for (const std::string_view field : {date.fields[0], date.fields[1]}) {
    if (field.size() > 2 || !WholeText<unsigned>(field)) return 0;
    if (field.size() == 1) styles |= kUnpaddedDates;
    if (field.starts_with('0')) styles |= kPaddedDates;
  }
  // Each separator has a bit for dates with no time, and one for those with.
  const std::size_t separator =
      kDateSeparators.find(*(date.fields[0].data() + date.fields[0].size()));
  return static_cast<DateStyles>(styles | ((date.time.empty() ? 4U : 8U) << (2 * separator)));
}

// Only a date that needs the order has to be in a style for which it is known.
DateOrder OrderFor(const DateText& date, const Spelling& spelling) {
  const bool applies = (StylesOf(date) & ~spelling.date_styles) == 0 ||
                       OrderOf(date.fields[0], date.fields[1]) != DateOrder::kUnknown;
  return applies ? spelling.date_order : DateOrder::kUnknown;
}

// The fields as year, month and day.
Parsed<std::array<std::string_view, 3>> ArrangeDate(const std::vector<std::string_view>& fields,
                                                    DateOrder order) {
  if (fields.size() != 3) return std::unexpected(kNotDate);
  if (fields[0].size() == 4 && !MonthNamed(fields[0])) {
    return std::array{fields[0], fields[1], fields[2]};
  }
  if (fields[2].size() == 2 && WholeText<unsigned>(fields[2])) {
    return std::unexpected(
        Problem{.what = "doesn't say its century", .remedy = "Write years with four digits."});
  }
  if (fields[2].size() != 4) return std::unexpected(kNotDate);
  if (MonthNamed(fields[0])) return std::array{fields[2], fields[0], fields[1]};
  if (MonthNamed(fields[1])) return std::array{fields[2], fields[1], fields[0]};

  if (order == DateOrder::kUnknown) order = OrderOf(fields[0], fields[1]);
  if (order == DateOrder::kUnknown &&
      WholeText<unsigned>(fields[0]) != WholeText<unsigned>(fields[1])) {
    return std::unexpected(Problem{.what = "could have the day or the month first",
                                   .remedy = "Pass --date-order dmy or --date-order mdy, or give "
                                             "the column's order under [formats] in the schema."});
  }
  if (const DateOrder own = OrderOf(fields[0], fields[1]);
      own != DateOrder::kUnknown && own != order) {
    return std::unexpected(
        Problem{.what = "has day and month in the other order than expected",
                .remedy = "Correct the file, or check --date-order. If columns differ, give their "
                          "orders under [formats] in the schema."});
  }
  return order == DateOrder::kMonthFirst ? std::array{fields[2], fields[0], fields[1]}
                                         : std::array{fields[2], fields[1], fields[0]};
}

// Whether it begins as 2026-01-31 does.
bool IsYearFirst(std::string_view text) {
  const auto are_digits = [&](auto... places) {
    return (absl::ascii_isdigit(text[places]) && ...);
  };
  return text.size() >= 10 && text[4] == '-' && text[7] == '-' &&
         are_digits(0, 1, 2, 3, 5, 6, 8, 9);
}

struct DayAndTime {
  std::chrono::year_month_day date;
  std::string_view time;
};

Parsed<DayAndTime> ReadDay(std::string_view text, const Spelling& spelling) {
  // Times seldom repeat, so the form that most programs write is read with no search.
  if (IsYearFirst(text) && text.size() > 13 && text[13] == ':' &&
      (text[10] == ' ' || text[10] == 'T')) {
    const auto pair = [&](std::size_t at) { return (10 * (text[at] - '0')) + text[at + 1] - '0'; };
    return DayAndTime{.date = std::chrono::year((100 * pair(0)) + pair(2)) / pair(5) / pair(8),
                      .time = text.substr(11)};
  }
  const DateText parts = SplitDate(text);
  const auto fields = ArrangeDate(parts.fields, OrderFor(parts, spelling));
  if (!fields) return std::unexpected(fields.error());
  const auto year = WholeText<std::int16_t>((*fields)[0]);
  const auto month =
      MonthNamed((*fields)[1]).value_or(WholeText<std::uint8_t>((*fields)[1]).value_or(0));
  const auto day = WholeText<std::uint8_t>((*fields)[2]).value_or(0);
  if (!year || (*fields)[2].size() > 2 || ((*fields)[1].size() > 2 && !MonthNamed((*fields)[1]))) {
    return std::unexpected(kNotDate);
  }
  return DayAndTime{
      .date = std::chrono::year(*year) / std::chrono::month(month) / std::chrono::day(day),
      .time = parts.time};
}

Parsed<Value> ParseDated(std::string_view text, const pb::ColumnSchema& column,
                         const Spelling& spelling) {
  const bool is_date = column.type() == pb::TYPE_DATE;
  if (const Value infinity = is_date ? Value() : InfinityNamed(text)) return infinity;
  const Parsed<DayAndTime> read = ReadDay(text, spelling);
  if (!read) return std::unexpected(read.error());
  if (!read->date.ok()) return std::unexpected(kNotDate);
  const std::int64_t day = std::chrono::sys_days(read->date).time_since_epoch().count();
  if (!is_date) return TimeOnDay(day, read->time, column);
  if (!IsMidnight(read->time)) return std::unexpected(kHasTimeOfDay);
  return CheckRange(day, column);
}

bool Spells(pb::Type type, std::string_view text, Spelling spelling) {
  pb::ColumnSchema column;
  column.set_type(type);
  return ParseValue(text, column, spelling).has_value();
}

}  // namespace

Parsed<Value> ParseValue(std::string_view text, const pb::ColumnSchema& column, Spelling spelling) {
  text = absl::StripAsciiWhitespace(text);
  if (text.empty()) return Value();
  if (column.type() == pb::TYPE_BOOLEAN) return ParseBoolean(text);
  if (schema::IsDated(column.type())) return ParseDated(text, column, spelling);
  if (column.type() == pb::TYPE_INTEGER || column.type() == pb::TYPE_BIGINT) {
    if (const auto integer = WholeText<std::int64_t>(text)) return CheckRange(*integer, column);
  }
  return ParseNumber(text, column, spelling);
}

std::optional<WrittenTime> ReadTime(std::string_view text, const Spelling& spelling) {
  text = absl::StripAsciiWhitespace(text);
  const Parsed<DayAndTime> read = ReadDay(text, spelling);
  if (!read || !read->date.ok()) return std::nullopt;
  return WrittenOnDay(std::chrono::sys_days(read->date).time_since_epoch().count(), read->time);
}

Parsed<Value> CheckRange(Int128 value, const pb::ColumnSchema& column) {
  static constexpr auto kPowersOfTen = [] {
    std::array<Int128, 20> powers{1};
    for (std::size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
    return powers;
  }();
  constexpr int kFirstDay = -719162;  // 0001-01-01
  constexpr int kLastDay = 2932896;   // 9999-12-31

  const auto narrow = static_cast<std::int64_t>(value);
  bool fits = narrow == value;
  if (column.type() == pb::TYPE_INTEGER) fits &= std::in_range<std::int32_t>(narrow);
  if (column.type() == pb::TYPE_DATE) fits &= narrow >= kFirstDay && narrow <= kLastDay;
  if (column.type() == pb::TYPE_NUMERIC) {
    const Int128 limit = kPowersOfTen[std::min(column.precision(), 19U)];
    if (!fits && column.precision() >= 19) {
      return std::unexpected(Problem{.what = "has more than the 18 digits that a numeric can store",
                                     .remedy = "Use a smaller scale, or double precision."});
    }
    fits &= -limit < value && value < limit;
  }
  if (!fits) return std::unexpected(kOutOfRange);
  return narrow;
}

bool HasSeparators(std::string_view text) {
  const std::string_view number = Unsigned(absl::StripAsciiWhitespace(text));
  const Parsed<std::string> plain = PlainNumber(number, DecimalMark::kUnknown);
  return plain ? *plain != number : number.contains(',') || IsGrouped(number, '.');
}

bool HasLeadingZero(std::string_view text) {
  text = Unsigned(text);
  return text.size() > 1 && text[0] == '0' && absl::ascii_isdigit(text[1]);
}

bool MayBeNumber(std::string_view text) {
  return Spells(pb::TYPE_DOUBLE, text,
                {.decimal_mark = std::max(DecimalMarkOf(text), DecimalMark::kPoint)});
}

bool MayBeDated(std::string_view text) {
  const Spelling dated{.date_order = std::max(DateOrderOf(text), DateOrder::kDayFirst)};
  return Spells(pb::TYPE_DATE, text, dated) || Spells(pb::TYPE_TIMESTAMP, text, dated) ||
         Spells(pb::TYPE_TIMESTAMPTZ, text, dated);
}

DecimalMark DecimalMarkOf(std::string_view text) {
  text = Unsigned(absl::StripAsciiWhitespace(text));
  const std::size_t last = text.find_last_of(".,");
  if (last == kNone) return DecimalMark::kUnknown;
  const bool is_repeated = text.find(text[last]) != last;
  if (!is_repeated && IsGrouped(text, text[last])) return DecimalMark::kUnknown;
  return (text[last] == '.') != is_repeated ? DecimalMark::kPoint : DecimalMark::kComma;
}

DateOrder DateOrderOf(std::string_view text) {
  const std::vector<std::string_view> fields = SplitDate(text).fields;
  if (fields.size() != 3 || fields[2].size() != 4) return DateOrder::kUnknown;
  return OrderOf(fields[0], fields[1]);
}

DateStyles DateStylesOf(std::string_view text) { return StylesOf(SplitDate(text)); }

ValueFormat FormatOf(std::string_view text, bool is_date, const Spelling& spelling) {
  if (!is_date) {
    if (!text.contains('.') && !text.contains(',')) return {};
    const DecimalMark own = DecimalMarkOf(text);
    const bool is_ambiguous = own == DecimalMark::kUnknown;
    const DecimalMark mark = is_ambiguous ? spelling.decimal_mark : own;
    return {.format = mark == DecimalMark::kComma ? "comma" : "point",
            .is_ambiguous = is_ambiguous};
  }
  if (IsYearFirst(text)) return {};
  const DateText date = SplitDate(absl::StripAsciiWhitespace(text));
  if (StylesOf(date) == 0 ||
      WholeText<unsigned>(date.fields[0]) == WholeText<unsigned>(date.fields[1])) {
    return {};
  }
  const DateOrder own = OrderOf(date.fields[0], date.fields[1]);
  const bool is_ambiguous = own == DateOrder::kUnknown;
  const DateOrder order = is_ambiguous ? spelling.date_order : own;
  return {.format = order == DateOrder::kDayFirst ? "dmy" : "mdy", .is_ambiguous = is_ambiguous};
}

bool HasPointAndLastZero(std::string_view text) {
  return text.contains('.') && text.ends_with('0');
}

bool IsBareInteger(std::string_view text) {
  return text >= "1" && std::ranges::all_of(text, absl::ascii_isdigit);
}

bool MayGroupWithPoints(const pb::ColumnSchema& column, char delimiter) {
  return column.type() == pb::TYPE_INTEGER || column.type() == pb::TYPE_BIGINT || delimiter != ',';
}

Spelling DeclaredSpelling(const pb::ColumnSchema& column) {
  Spelling spelling{.is_assumed = true};
  if (column.format() == "point") spelling.decimal_mark = DecimalMark::kPoint;
  if (column.format() == "comma") spelling.decimal_mark = DecimalMark::kComma;
  if (column.format() == "dmy") spelling.date_order = DateOrder::kDayFirst;
  if (column.format() == "mdy") spelling.date_order = DateOrder::kMonthFirst;
  return spelling;
}

Parsed<std::string> PlainNumber(std::string_view text, DecimalMark mark) {
  if (constexpr std::string_view kMinusSign = "\u2212"; text.starts_with(kMinusSign)) {
    return PlainNumber("-" + std::string(text.substr(kMinusSign.size())), mark);
  }
  std::string plain(text.starts_with('-') ? "-" : "");
  const std::string_view digits = Unsigned(text);
  if (Unsigned(digits) != digits) return std::unexpected(kNotNumber);
  const bool trusts_point = mark == DecimalMark::kPoint || mark == DecimalMark::kLikelyPoint;
  if (trusts_point && std::ranges::count(digits, '.') <= 1 &&
      std::ranges::all_of(digits, [](char c) { return c >= '-' && c <= '9'; })) {
    return plain.append(digits);
  }

  if (mark == DecimalMark::kUnknown || mark == DecimalMark::kLikelyPoint) {
    mark = DecimalMarkOf(digits);
    if (mark == DecimalMark::kUnknown && digits.find_first_of(".,") != kNone) {
      return std::unexpected(Problem{.what = "could have a decimal mark or a thousands separator",
                                     .remedy = "Pass --decimal point or --decimal comma, or give "
                                               "the column's mark under [formats] in the schema."});
    }
  }
  // Groups of three digits may be set apart by the other mark, an apostrophe or any space.
  const std::string text_with_spaces =
      absl::StrReplaceAll(digits, {{"\u00a0", " "}, {"\u202f", " "}, {"\u2019", " "}, {"'", " "}});
  const std::string_view number = text_with_spaces;
  const std::size_t point = number.find(mark == DecimalMark::kComma ? ',' : '.');
  const std::string_view whole = number.substr(0, point);
  const std::size_t separator = whole.find_first_of("., ");
  if (separator != kNone && !IsGrouped(whole, whole[separator])) {
    if (whole[separator] == ' ' || whole.find_first_not_of("0123456789.,") != kNone) {
      return std::unexpected(kNotNumber);
    }
    return std::unexpected(Problem{.what = "has another decimal mark than expected",
                                   .remedy = "Correct the file, or check --decimal."});
  }
  std::ranges::copy_if(whole, std::back_inserter(plain),
                       [&](char c) { return separator == kNone || c != whole[separator]; });
  if (point != kNone) plain.append(".").append(number.substr(point + 1));
  return plain;
}

}  // namespace shellcube::load
