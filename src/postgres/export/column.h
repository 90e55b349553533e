// One column of an export, on its way into the messages of pure/export_stream.h.
#pragma once

#include "postgres/pure/export_stream.h"
// It comes after the above, since PostgreSQL's headers define macros.
#include "postgres/compile/reader.h"

namespace shellcube::postgres {

// It has a destructor, so whatever holds it must come from Own.
class ExportColumn {
 public:
  explicit ExportColumn(const FormData_pg_attribute& attribute);

  [[nodiscard]] const export_stream::Field& field() const { return field_; }
  [[nodiscard]] std::size_t label_bytes() const { return label_bytes_; }  // Of the row group.

  // Raises if the column's type in Parquet has no such value. Allocates in the current context.
  void Append(SqlValue value);
  // Appends so many rows, from `first` on. Stored values need no Datum, and labels no hashing.
  // Requires: the whole row group comes from this reader.
  void Append(const Reader& reader, Row first, std::size_t rows);

  // Writes what has been appended since the last call.
  void Pack(Packer& out);
  void EndGroup();

 private:
  std::int64_t Encoded(Datum value);
  std::int64_t AddLabel(std::string_view label);
  void Renumber(const Operand& operand, std::size_t first);
  [[nodiscard]] bool IsAsStored(const Operand& operand) const;
  [[noreturn]] void Refuse(Datum value, const char* remedy);

  export_stream::Field field_;
  Oid type_;  // Never a domain.
  FmgrInfo output_{};
  Column values_;
  std::vector<std::string> new_labels_;
  std::int64_t labels_ = 0;
  std::size_t label_bytes_ = 0;
  absl::flat_hash_map<std::string, std::int64_t> by_text_;
  // For a dictionary's labels, in one or the other by its size: each one's place plus 1, or 0.
  std::vector<std::int32_t> by_number_;
  absl::flat_hash_map<std::int64_t, std::int32_t> by_large_number_;
};

}  // namespace shellcube::postgres
