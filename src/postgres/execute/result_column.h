// One column of one table of an answer, as the client sees it.
#pragma once

#include "postgres/compile/reader.h"

namespace shellcube::postgres {

// Where the answer holds the values as they are, it needs no Datum for them. Lives in a memory
// context.
class ResultColumn {
 public:
  // `table` is any row of the table.
  ResultColumn(const Reader& reader, const Row& table, Oid type);

  // Appends a row's field of a DataRow message, in text. Allocates in the current memory context.
  void Write(std::size_t row, StringInfoData& out) const;
  void Prefetch(std::size_t row) const {
    if (values_ != nullptr) __builtin_prefetch(values_ + row);
    if (nulls_ != nullptr) __builtin_prefetch(nulls_ + row);
  }

  // Appends, for each row, an integer that sorts as its value does by default. False if there are
  // none such.
  [[nodiscard]] bool AppendRanks(Oid collation, Column& ranks) const;
  // Whether their ranks can be compared. A pass for each row of a joined table may encode a column
  // in its own way. Requires: both have ranks.
  [[nodiscard]] bool RanksAs(const ResultColumn& other) const;

 private:
  enum class Text : std::uint8_t { kByFunction, kLabel, kNumber, kMean };

  void FindValues(const Stored& stored);
  void WriteByFunction(std::size_t row, StringInfoData& out) const;

  const Reader* reader_;
  Row table_;
  FmgrInfo* function_;
  Text text_ = Text::kByFunction;
  const std::int64_t* values_ = nullptr;  // Null unless the reader says how they are stored.
  const std::uint8_t* nulls_ = nullptr;   // Null if there is none.
};

}  // namespace shellcube::postgres
