// Finds the narrowest type that holds every value of a column, and keeps different values apart.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "load/name_hints.h"
#include "load/source.h"

namespace shellcube::load {

class ColumnProfile {
 public:
  void Observe(const Cells& cells, const SourceColumn& column);
  void Merge(const ColumnProfile& other);

  // With no name or id. It has a format if the values agree on one that matters.
  [[nodiscard]] pb::ColumnSchema Type(Hint hint) const;

  // What the user should know of that type. Each follows "In COLUMN, ".
  [[nodiscard]] std::vector<std::string> Remarks(Hint hint) const;

  // The few values, if any, that alone keep the column from being numbers or dates.
  [[nodiscard]] std::set<std::string> StrayWords() const;

  // Two spellings of one number, such as "'250.1' and '250.10'", if there are any.
  [[nodiscard]] const std::string& twins() const { return twins_; }
  [[nodiscard]] bool has_only_dates() const { return seen_ == kDate; }
  [[nodiscard]] bool has_times() const { return (seen_ & kTime) != 0; }
  [[nodiscard]] bool has_nulls() const { return has_nulls_; }
  [[nodiscard]] bool has_values() const { return seen_ != 0; }

 private:
  enum Kind : std::uint8_t {
    kText = 1 << 0,
    kBoolean = 1 << 1,
    kDate = 1 << 2,
    kInteger = 1 << 3,
    kDecimal = 1 << 4,
    kDouble = 1 << 5,
    kTime = 1 << 6,      // Of day, other than midnight.
    kInfinite = 1 << 7,  // A double or a time.
  };
  // What some of the values are like.
  enum Trait : std::uint16_t {
    kWide = 1 << 0,       // Past 32 bits.
    kFraction = 1 << 1,   // Or anything else that a bigint can't hold.
    kRespelled = 1 << 2,  // Not bare digits: 2001.0, 1e+05.
    kCodeLike = 1 << 3,   // 12E3, which no program writes for a number.
    kNoDate = 1 << 4,     // Unlike 19700101.
    kDeclaredScale = 1 << 5,
    kSurelyBoolean = 1 << 6,  // Unlike NO and ON, which are also Norway and Ontario.
    kWrittenDate = 1 << 7,    // Text such as 2001-01-01, which may also be a code.
    kLivingDate = 1 << 8,     // One of those, of the years in which people live.
    kNeedsFormat = 1 << 9,    // 31/01/2026, 1,5 or 1,234.5: the next such value may be ambiguous.
    kZoned = 1 << 10,         // A date or a time with a zone.
    kNoSlot = 1 << 11,        // A time unlike 09:00-09:30.
  };

  void ObserveText(std::string_view text, Spelling spelling);
  void ObserveTyped(std::string_view cell, const SourceColumn& column);
  bool ObserveNumber(std::string_view text, Spelling spelling);
  bool ObserveDate(std::string_view text, Spelling spelling);
  bool ObserveTime(std::string_view text, Spelling spelling);
  void ObserveOrder(std::string_view text, Spelling spelling, const Parsed<Value>& read);
  void ObserveValue(double value, Kind kind);
  void ObservePlaces(double value, int places);
  void ObserveDigits(std::string_view plain);
  [[nodiscard]] pb::ColumnSchema BareType(Hint hint) const;
  [[nodiscard]] pb::ColumnSchema NumberType(Hint hint) const;
  [[nodiscard]] bool IsPlainlyText() const;
  [[nodiscard]] bool MayHaveSentinels(Hint hint) const;

  unsigned seen_ = 0;    // Of Kind.
  unsigned traits_ = 0;  // Of Trait.
  bool has_nulls_ = false;
  int scale_ = 0;
  int whole_digits_ = 0;
  // The same without zeros at either end, and whatever a file's type allows.
  int needed_scale_ = 0;
  int needed_whole_digits_ = 0;
  absl::flat_hash_map<double, int> places_;  // How many decimals each number is written with.
  std::set<std::string> words_;              // The first few that are of no other type.
  std::set<std::string_view> formats_;       // In which values were read.
  std::set<double> negatives_;               // The first few.
  double largest_ = 0;
  // An example of each.
  std::string doubt_;          // Why loading will need an option, as a number or a date,
  std::string text_doubt_;     // as text,
  std::string integer_doubt_;  // and as an integer.
  std::string mark_;           // A missing value.
  std::string signed_;         // A number with a sign such as $ or %.
  std::string odd_date_;       // One that could well be a code.
  std::string twins_;
};

}  // namespace shellcube::load
