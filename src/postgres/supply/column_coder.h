// Turns one column of supplied rows into the engine's values, a batch at a time.
#pragma once

#include "postgres/supply/supply.h"

namespace shellcube::postgres {

// Values are *direct* if Encode gives every batch the same form without a list. Otherwise each gets
// a code as it first appears, and only Finish tells what the codes stand for.
// It lives in a memory context, by Own, and keeps the distinct values there.
class ColumnCoder {
 public:
  ColumnCoder(Oid type, Oid collation, bool may_be_direct);

  // Copies the value into the current memory context, which must last until Flush. Returns its
  // size.
  std::size_t Add(SqlValue value);
  // Appends the batch. False if its values can't be direct, though earlier ones were.
  [[nodiscard]] bool Flush(Column& column);
  void Finish(pb::SupplyRequest::Finish::Column& sent, pb::SupplySummary::Column& summary);

 private:
  std::int64_t CodeOf(Datum value);
  void Note(Value value);

  MemoryContext memory_ = CurrentMemoryContext;
  Oid type_;
  Oid collation_;
  std::int16_t length_ = 0;
  bool by_value_ = false;
  bool is_direct_;
  std::optional<Operand> operand_;  // Once a direct value has been seen.
  std::vector<SqlValue> batch_;
  absl::flat_hash_map<std::string, std::int64_t> codes_;
  std::vector<SqlValue> distinct_;
  std::size_t undrawn_bytes_ = 0;
  SuppliedColumn range_{.least = std::numeric_limits<std::int64_t>::max(),
                        .most = std::numeric_limits<std::int64_t>::min()};
};

// In the current memory context. Requires: `summary` lives as long.
SuppliedColumn ColumnOf(const pb::SupplySummary::Column& summary);

}  // namespace shellcube::postgres
