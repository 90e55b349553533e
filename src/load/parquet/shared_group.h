// Lets the pieces of one large row group read each of its pages once.
#pragma once

#include <arrow/io/type_fwd.h>
#include <parquet/column_reader.h>
#include <parquet/metadata.h>

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "load/parquet/parquet_column.h"

namespace shellcube::load {

// A page is kept from when the first of its rows is asked for until the last has been.
// Thread-safety: any number of threads may use one at once.
class SharedGroup {
 public:
  SharedGroup(std::shared_ptr<parquet::FileMetaData> metadata, int group);

  [[nodiscard]] int number() const { return group_; }

  // Throws parquet::ParquetException if the file is damaged.
  ColumnPages Take(arrow::io::RandomAccessFile& file, int column, std::int64_t first_row,
                   std::int64_t rows);

 private:
  struct Page {
    std::int64_t offset = 0;
    std::int64_t bytes = 0;
    std::int64_t first_row = 0;
    std::int64_t end_row = 0;
    std::mutex mutex;  // Of the rest.
    std::int64_t rows_taken = 0;
    std::shared_ptr<parquet::Page> read;
  };
  struct Chunk {
    std::mutex mutex;  // Held while the rest is filled in.
    std::unique_ptr<parquet::ColumnChunkMetaData> metadata;
    std::shared_ptr<parquet::Page> dictionary;
    std::vector<std::unique_ptr<Page>> pages;
  };

  void Index(arrow::io::RandomAccessFile& file, int column);
  std::unique_ptr<parquet::PageReader> Reader(std::shared_ptr<arrow::io::InputStream> stream,
                                              int column) const;

  const std::shared_ptr<parquet::FileMetaData> metadata_;
  const int group_;
  std::vector<Chunk> chunks_;
};

}  // namespace shellcube::load
