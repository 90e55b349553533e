// Finds the narrowest type that holds every value of a column.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "load/source.h"

namespace shellcube::load {

class ColumnProfile {
 public:
  void Observe(const Cells& cells, const SourceColumn& column);
  void Merge(const ColumnProfile& other);

  // With no name or id.
  [[nodiscard]] pb::ColumnSchema Type() const;

  [[nodiscard]] bool has_nulls() const { return has_nulls_; }
  [[nodiscard]] bool has_values() const { return seen_ != 0; }
  // Why loading the column will need an option, if it will.
  [[nodiscard]] const std::string& doubt() const { return doubt_; }

 private:
  enum Kind : std::uint8_t {
    kText = 1,
    kBoolean = 2,
    kDate = 4,
    kInteger = 8,
    kBigint = 16,
    kDecimal = 32,
    kDouble = 64,
  };

  void ObserveText(std::string_view text, Spelling spelling);
  void ObserveTyped(std::string_view cell, const SourceColumn& column);
  bool ObserveNumber(std::string_view text, DecimalMark mark);
  void ObserveInteger(std::int64_t value);
  void Doubt(std::string_view text, Problem problem);

  unsigned seen_ = 0;  // Of Kind.
  bool has_nulls_ = false;
  bool has_declared_scale_ = false;
  int scale_ = 0;
  int whole_digits_ = 0;
  std::string doubt_;
};

}  // namespace shellcube::load
