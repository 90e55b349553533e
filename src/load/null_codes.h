// The values that mean NULL in one column of one file: those under the schema's [nulls], and those
// of --null.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "load/cells.h"

namespace shellcube::load {

// A number or a time matches however it is written, and whether or not the column could hold it.
// The schema's codes are read in its format, and the user's as the file's cells are. A time with no
// offset matches an instant that shows it on its own clock, in UTC or in the column's zone.
// Thread-safety: any number of threads may use one at once.
class NullCodes {
 public:
  // `column` may have no type, if the table lacks it.
  NullCodes(const pb::ColumnSchema& column, const CellType& type,
            const std::vector<std::string>& users);

  [[nodiscard]] bool Has(std::string_view cell) const;
  void Apply(Cells& cells) const;

 private:
  // False if it is only a word.
  bool AddValue(const std::string& code, Spelling spelling);
  [[nodiscard]] bool HasNumber(std::string_view cell) const;
  [[nodiscard]] bool HasTime(std::string_view cell) const;

  CellType type_;
  pb::ColumnSchema typed_;  // As which cells are compared. It has no type for plain labels.
  bool are_labels_ = false;
  std::vector<std::string> words_;
  std::vector<std::string> spellings_;  // Of the codes that have a value, in any of the next three.
  std::vector<Value> values_;
  std::vector<double> numbers_;
  std::vector<WrittenTime> times_;
};

}  // namespace shellcube::load
