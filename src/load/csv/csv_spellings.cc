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

 private:
  std::set<Habit> seen_;
};

bool Spells(pb::Type type, std::string_view field, Spelling spelling) {
  pb::ColumnSchema column;
  column.set_type(type);
  return ParseValue(field, column, spelling).has_value();
}

// Of one column.
struct Habits {
  Proof<DecimalMark> mark;
  Proof<DateOrder> order;
  DateStyles proven_styles = 0;  // Of the dates that prove an order.
  DateStyles padding = 0;        // Of any date.
  std::size_t plain_digits = 0;
  // A column with no declared type speaks for the others only if it has nothing else.
  bool has_only_numbers = true;
  bool has_only_dates = true;

  void AddDate(std::string_view field) {
    const DateStyles styles = DateStylesOf(field);
    if (styles == 0) return;
    padding |= styles & kAnyPadding;
    const DateOrder own = DateOrderOf(field);
    order.Add(own);
    if (own != DateOrder::kUnknown) proven_styles |= styles;
  }

  void Add(std::string_view field, pb::Type type) {
    if (schema::IsDated(type) || type == pb::TYPE_UNSPECIFIED) AddDate(field);
    if (schema::IsDated(type)) return;
    const DecimalMark own = DecimalMarkOf(field);
    if (own != DecimalMark::kUnknown && Spells(pb::TYPE_DOUBLE, field, {.decimal_mark = own})) {
      mark.Add(own);
    }
    if (!field.contains('e')) {
      plain_digits =
          std::max<std::size_t>(plain_digits, std::ranges::count_if(field, absl::ascii_isdigit));
    }
    if (type != pb::TYPE_UNSPECIFIED || MissingMarkOf(field) != MissingMark::kNone) return;
    has_only_numbers =
        has_only_numbers &&
        Spells(pb::TYPE_DOUBLE, field, {.decimal_mark = std::max(own, DecimalMark::kPoint)});
    if (!has_only_dates) return;
    const Spelling dated{.date_order = std::max(DateOrderOf(field), DateOrder::kDayFirst)};
    has_only_dates = Spells(pb::TYPE_DATE, field, dated) ||
                     Spells(pb::TYPE_TIMESTAMP, field, dated) ||
                     Spells(pb::TYPE_TIMESTAMPTZ, field, dated);
  }
};

// What a file's columns say for those that prove nothing themselves.
template <class Habit>
class Neighbours {
 public:
  void Add(const Proof<Habit>& own, Habit declared) {
    all_.Add(own);
    if (declared == Habit::kUnknown) undeclared_.Add(own);
    departs_ |= declared != Habit::kUnknown && own.Or(declared) != declared;
  }

  // A file that departs from one column's format may well depart from another's.
  [[nodiscard]] Habit For(Habit declared, Habit usual) const {
    if (declared == Habit::kUnknown) return all_.Or(usual);
    return departs_ || undeclared_.Or(declared) != declared ? Habit::kUnknown : declared;
  }

 private:
  Proof<Habit> all_;
  Proof<Habit> undeclared_;  // Of the columns that have no format in the schema.
  bool departs_ = false;
};

// Of all the columns.
class FileHabits {
 public:
  explicit FileHabits(char delimiter)
      : delimiter_(delimiter),
        usual_mark_(delimiter == ';' ? DecimalMark::kUnknown : DecimalMark::kLikelyPoint) {}

  void Add(const Habits& own, const Spelling& declared) {
    if (own.has_only_numbers) marks_.Add(own.mark, declared.decimal_mark);
    if (own.mark.empty() && declared.decimal_mark == DecimalMark::kComma)
      usual_mark_ = DecimalMark::kUnknown;
    if (!own.has_only_dates || own.order.empty()) return;
    orders_.Add(own.order, declared.date_order);
    styles_ |= own.proven_styles | (own.padding != 0 ? own.padding : kAnyPadding);
  }

  void SettleMark(const Habits& own, DecimalMark declared, Spelling& spelling) const {
    // Programs choose the delimiter that doesn't clash with their decimal mark.
    const bool is_unlikely = (declared == DecimalMark::kComma && delimiter_ == ',') ||
                             (declared == DecimalMark::kPoint && delimiter_ == ';');
    spelling.decimal_mark =
        own.mark.Or(is_unlikely ? marks_.For(DecimalMark::kUnknown, DecimalMark::kUnknown)
                                : marks_.For(declared, usual_mark_));
    spelling.is_assumed = own.mark.empty();
  }

  void SettleOrder(const Habits& own, DateOrder declared, Spelling& spelling) const {
    spelling.date_order = own.order.Or(orders_.For(declared, DateOrder::kUnknown));
    spelling.is_assumed = own.order.empty();
    if (spelling.date_order == declared) return;
    spelling.date_styles = own.order.empty() ? styles_ : own.proven_styles | kAnyPadding;
  }

 private:
  char delimiter_;
  DecimalMark usual_mark_;
  Neighbours<DecimalMark> marks_;
  Neighbours<DateOrder> orders_;
  DateStyles styles_ = 0;  // Those for which the columns prove an order.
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
    std::ignore = rows.VisitColumn(
        static_cast<int>(i), [&](const std::uint8_t* data, std::uint32_t size, bool) {
          const std::string_view field(reinterpret_cast<const char*>(data), size);
          const std::string_view bare = absl::StripAsciiWhitespace(field);
          if (!std::ranges::contains(options.nulls, field) &&
              !std::ranges::contains(options.nulls, bare)) {
            columns[i].Add(bare, type);
          }
          return arrow::Status::OK();
        });
    file.Add(columns[i], DeclaredSpelling(declaration(i)));
  }
  for (std::size_t i = 0; i < columns.size(); ++i) {
    const pb::ColumnSchema& column = declaration(i);
    const Spelling declared = DeclaredSpelling(column);
    Spelling& spelling = dialect.columns[i].type.spelling = options.spelling;
    const bool stands_alone =
        column.format().empty() && (options.IsKey(column) || options.DoubtsPoint(column));
    if (spelling.decimal_mark == DecimalMark::kUnknown && !schema::IsDated(column.type())) {
      file.SettleMark(columns[i], declared.decimal_mark, spelling);
      const bool is_doubted =
          options.DoubtsPoint(column) || (options.IsKey(column) && dialect.syntax.delimiter != ',');
      if (stands_alone && spelling.is_assumed &&
          (is_doubted || spelling.decimal_mark == DecimalMark::kComma))
        spelling.decimal_mark = DecimalMark::kUnknown;
    }
    if (spelling.date_order == DateOrder::kUnknown && !IsNumber(column)) {
      file.SettleOrder(columns[i], declared.date_order, spelling);
      if (stands_alone && spelling.is_assumed) spelling.date_order = DateOrder::kUnknown;
    }
    if (std::ranges::contains(dialect.id_columns, i))
      spelling.plain_digits = columns[i].plain_digits;
  }
}

}  // namespace shellcube::load
