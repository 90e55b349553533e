// A Parquet file to which many threads add row groups. Arrow's own writer compresses a row group on
// one thread at a time, so here each thread writes a small file in memory, whose pages are moved.
#pragma once

#include <arrow/api.h>
#include <arrow/io/file.h>
#include <parquet/metadata.h>

#include <filesystem>
#include <memory>
#include <mutex>

#include "base/error.h"

namespace shellcube::cli {

// Until Finish, it has another name and no footer, and it is removed if it is dropped. Failures
// are thrown as parquet::ParquetException. Thread-safety: any thread may call Add.
class ParquetFile {
 public:
  ParquetFile(std::filesystem::path path, const arrow::Schema& schema);
  ParquetFile(const ParquetFile&) = delete;
  ParquetFile& operator=(const ParquetFile&) = delete;
  ~ParquetFile();

  void Add(const arrow::Table& rows);
  // Makes it durable, and then gives it its name. False if that is taken, unless it `overwrites`.
  [[nodiscard]] bool Finish(const std::shared_ptr<const arrow::KeyValueMetadata>& notes,
                            bool overwrites);

 private:
  std::filesystem::path path_;
  std::string partial_path_;
  std::shared_ptr<parquet::WriterProperties> properties_;
  std::shared_ptr<parquet::SchemaDescriptor> schema_;
  std::mutex mutex_;
  std::shared_ptr<arrow::io::FileOutputStream> file_;
  std::unique_ptr<parquet::FileMetaDataBuilder> footer_;
};

}  // namespace shellcube::cli
