// Collects an export's messages into Arrow's arrays. Text stays coded, with each label once.
#pragma once

#include <arrow/api.h>

#include <memory>
#include <vector>

#include "base/error.h"
#include "cli/export/digits.h"
#include "postgres/pure/export_stream.h"

namespace shellcube::cli {

std::shared_ptr<arrow::Schema> SchemaOf(const std::vector<export_stream::Field>& fields);

// Thread-safety: one thread at a time. Arrow's failures, which are lack of memory, are thrown as
// parquet::ParquetException.
class RowGroup {
 public:
  explicit RowGroup(const std::vector<export_stream::Field>& fields);

  // Reads the rest of a kRows message, and gives its number of rows.
  Result<std::size_t> Add(Unpacker& in);
  // Takes the rows so far, which are right only while it fits.
  std::shared_ptr<arrow::Table> Finish();

  // Whether its fields hold every value that it has ever read.
  [[nodiscard]] bool Fits() const;
  [[nodiscard]] const Digits& digits(std::size_t field) const { return builders_[field].digits; }

 private:
  struct Builder {
    export_stream::Field field;
    std::unique_ptr<arrow::ArrayBuilder> values;
    std::vector<std::string> labels;
    Digits digits;
  };

  static bool Append(Builder& builder, Column column);

  std::shared_ptr<arrow::Schema> schema_;
  std::vector<Builder> builders_;
};

}  // namespace shellcube::cli
