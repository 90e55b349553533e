// Sends a statement's rows to the client as pure/export_stream.h describes.
#pragma once

#include "postgres/export/column.h"

namespace shellcube::postgres {

// Comes from Own.
class ExportSender {
 public:
  void Describe(TupleDesc columns);
  // It may be changed until the first row.
  export_stream::Header& header() { return header_; }

  void Add(TupleTableSlot* row);
  // The rest of a table, with a reader for each column. Allocates in the current memory context.
  void Add(std::span<const Reader* const> readers, Row row);
  // Sends what is left, and ends the COPY.
  void Finish();

  [[nodiscard]] std::uint64_t rows() const { return rows_; }

 private:
  void Added(std::size_t rows);
  void Flush(bool ends_group);
  void Send(export_stream::Message kind, absl::FunctionRef<void()> pack);

  export_stream::Header header_;
  std::vector<ExportColumn> columns_;
  std::vector<const Reader*> readers_;  // Of the row group, if it has any.
  Packer message_;
  std::string bytes_;
  bool has_begun_ = false;
  std::size_t unsent_rows_ = 0;
  std::size_t group_rows_ = 0;
  std::uint64_t rows_ = 0;
};

}  // namespace shellcube::postgres
