#include "load/csv/csv_spellings.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "load/missing.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

constexpr DateStyles kAnyPadding = kPaddedDates | kUnpaddedDates;

// Collects what values prove about one habit. Values that disagree prove nothing.
template <class Habit>
class Proof {
 public:
  void Add(Habit habit) {
    if (habit != Habit::kUnknown) seen_.insert(habit);
  }
  void Add(const Proof& other) { seen_.insert(other.seen_.begin(), other.seen_.end()); }
  [[nodiscard]] bool empty() const { return seen_.empty(); }
  [[nodiscard]] Habit Or(Habit otherwise) const {
    if (seen_.empty()) return otherwise;
    return seen_.size() == 1 ? *seen_.begin() : Habit::kUnknown;
  }
  [[nodiscard]] bool Allows(Habit habit) const { return Or(habit) == habit; }

 private:
  std::set<Habit> seen_;
};

// Of one column.
struct Habits {
  Proof<DecimalMark> mark;
  Proof<DecimalMark> mark_of_nulls;
  Proof<DateOrder> order;
  Proof<DateOrder> order_of_nulls;
  DateStyles proven_styles = 0;  // Of the dates that prove an order.
  std::size_t plain_digits = 0;
  bool has_points = false;
  bool has_commas = false;
  bool has_last_zeros = false;
  bool has_bare_integers = false;
  // A column with no declared type casts doubt on the others only if it has nothing else.
  bool has_only_numbers = true;
  bool has_only_dates = true;

  void AddDate(std::string_view field) {
    const DateStyles styles = DateStylesOf(field);
    if (styles == 0) return;
    const DateOrder own = DateOrderOf(field);
    order.Add(own);
    if (own != DateOrder::kUnknown) proven_styles |= styles;
  }

  void AddNull(std::string_view field) {
    if (MayBeNumber(field)) mark_of_nulls.Add(DecimalMarkOf(field));
    if (ReadTime(field, {})) order_of_nulls.Add(DateOrderOf(field));
  }

  void Add(std::string_view field, pb::Type type) {
    if (schema::IsDated(type) || type == pb::TYPE_UNSPECIFIED) AddDate(field);
    if (schema::IsDated(type)) return;
    has_points |= field.contains('.');
    has_commas |= field.contains(',');
    has_last_zeros |= HasPointAndLastZero(field);
    has_bare_integers |= IsBareInteger(field);
    const DecimalMark own = DecimalMarkOf(field);
    if (own != DecimalMark::kUnknown && MayBeNumber(field)) mark.Add(own);
    if (!field.contains('e')) {
      plain_digits =
          std::max<std::size_t>(plain_digits, std::ranges::count_if(field, absl::ascii_isdigit));
    }
    if (type != pb::TYPE_UNSPECIFIED || MissingMarkOf(field) != MissingMark::kNone) return;
    has_only_numbers = has_only_numbers && MayBeNumber(field);
    has_only_dates = has_only_dates && MayBeDated(field);
  }
};

// What a file's columns say against the formats of those that prove nothing themselves.
template <class Habit>
class Doubts {
 public:
  void Add(const Proof<Habit>& own, Habit declared) {
    if (declared == Habit::kUnknown) undeclared_.Add(own);
    departs_ |= declared != Habit::kUnknown && !own.Allows(declared);
  }

  [[nodiscard]] Habit Settle(const Proof<Habit>& own, Habit declared) const {
    if (declared == Habit::kUnknown) return own.Or(Habit::kUnknown);
    // A file that departs from one column's format may well depart from another's.
    const bool stands =
        own.empty() ? !departs_ && undeclared_.Allows(declared) : own.Allows(declared);
    return stands ? declared : Habit::kUnknown;
  }

 private:
  Proof<Habit> undeclared_;  // Of the columns that have no format in the schema.
  bool departs_ = false;
};

// Of all the columns.
class FileHabits {
 public:
  explicit FileHabits(char delimiter) : delimiter_(delimiter), may_have_commas_(delimiter == ';') {}

  void Add(const Habits& own, const Spelling& declared) {
    if (own.has_only_dates)
      orders_.Add(own.order.empty() ? own.order_of_nulls : own.order, declared.date_order);
    if (!own.has_only_numbers) return;
    // Programs write a code's point as it was given to them, even among decimal commas.
    const bool has_comma_in_code = !own.mark_of_nulls.Allows(DecimalMark::kPoint);
    has_stray_comma_ |= has_comma_in_code && declared.decimal_mark != DecimalMark::kComma;
    marks_.Add(own.mark, declared.decimal_mark);
    may_have_commas_ |= own.mark.empty()
                            ? declared.decimal_mark == DecimalMark::kComma || has_comma_in_code
                            : !own.mark.Allows(DecimalMark::kPoint);
  }

  void SettleMark(const Habits& own, const pb::ColumnSchema& column, const ReadOptions& options,
                  Spelling& spelling) const {
    const DecimalMark declared = DeclaredSpelling(column).decimal_mark;
    spelling.decimal_mark = marks_.Settle(own.mark, declared);
    spelling.is_assumed = own.mark.empty();
    spelling.delimiter = delimiter_;
    if (!spelling.is_assumed) return;
    const bool may_be_grouped = own.has_last_zeros && own.has_bare_integers;
    if (declared != DecimalMark::kUnknown) {
      const bool is_comma = declared == DecimalMark::kComma;
      const bool has_other_mark = is_comma ? own.has_points : own.has_commas;
      if ((spelling.HasOtherMarksDelimiter() && (has_other_mark || own.has_bare_integers)) ||
          (!own.mark_of_nulls.Allows(declared) && (has_other_mark || may_be_grouped)) ||
          (has_stray_comma_ && !is_comma && has_other_mark)) {
        spelling.decimal_mark = DecimalMark::kUnknown;
      }
      return;
    }
    const bool is_doubted =
        may_have_commas_ || options.DoubtsPoint(column) ||
        ((may_be_grouped || options.IsKey(column)) && MayGroupWithPoints(column, delimiter_));
    if (!is_doubted) spelling.decimal_mark = DecimalMark::kLikelyPoint;
  }

  void SettleOrder(const Habits& own, DateOrder declared, Spelling& spelling) const {
    spelling.date_order = orders_.Settle(own.order, declared);
    spelling.is_assumed = own.order.empty();
    if (declared == DateOrder::kUnknown) spelling.date_styles = own.proven_styles | kAnyPadding;
  }

 private:
  char delimiter_;
  bool may_have_commas_;          // For decimal marks.
  bool has_stray_comma_ = false;  // In a code for NULL, where no format declares one.
  Doubts<DecimalMark> marks_;
  Doubts<DateOrder> orders_;
};

}  // namespace

void FindSpellings(const arrow::csv::BlockParser& rows, const ReadOptions& options,
                   CsvDialect& dialect) {
  const auto declaration = [&](std::size_t i) -> const pb::ColumnSchema& {
    const pb::ColumnSchema* column = dialect.names.Find(dialect.columns[i].name);
    return column != nullptr ? *column : pb::ColumnSchema::default_instance();
  };
  FileHabits file(dialect.syntax.delimiter);
  std::vector<Habits> columns(dialect.columns.size());
  for (std::size_t i = 0; i < columns.size(); ++i) {
    const pb::Type type = declaration(i).type();
    if (type == pb::TYPE_TEXT || type == pb::TYPE_BOOLEAN) continue;
    const NullCodes nulls(declaration(i), {.spelling = options.SpellingOf(&declaration(i))},
                          options.nulls);
    std::ignore = rows.VisitColumn(
        static_cast<int>(i), [&](const std::uint8_t* data, std::uint32_t size, bool) {
          const std::string_view field(reinterpret_cast<const char*>(data), size);
          const std::string_view bare = absl::StripAsciiWhitespace(field);
          if (std::ranges::contains(options.nulls, field) || nulls.Has(bare)) {
            columns[i].AddNull(bare);
          } else {
            columns[i].Add(bare, type);
          }
          return arrow::Status::OK();
        });
    file.Add(columns[i], DeclaredSpelling(declaration(i)));
  }
  for (std::size_t i = 0; i < columns.size(); ++i) {
    const pb::ColumnSchema& column = declaration(i);
    Spelling& spelling = dialect.columns[i].type.spelling = options.spelling;
    if (spelling.decimal_mark == DecimalMark::kUnknown && !schema::IsDated(column.type())) {
      file.SettleMark(columns[i], column, options, spelling);
    }
    if (spelling.date_order == DateOrder::kUnknown && !IsNumber(column)) {
      file.SettleOrder(columns[i], DeclaredSpelling(column).date_order, spelling);
    }
    if (std::ranges::contains(dialect.id_columns, i))
      spelling.plain_digits = columns[i].plain_digits;
  }
}

}  // namespace shellcube::load
