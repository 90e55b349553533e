#include "cli/export/parquet_file.h"

#include <arrow/io/memory.h>
#include <fcntl.h>
#include <parquet/arrow/schema.h>
#include <parquet/arrow/writer.h>
#include <parquet/exception.h>
#include <parquet/file_writer.h>
#include <parquet/statistics.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <map>

#include "base/file.h"

namespace shellcube::cli {
namespace {

constexpr std::string_view kMagic = "PAR1";

std::shared_ptr<parquet::WriterProperties> PropertiesFor(const arrow::Schema& schema) {
  parquet::WriterProperties::Builder properties;
  properties.compression(parquet::Compression::SNAPPY)
      ->enable_store_decimal_as_integer()
      ->max_row_group_length(INT32_MAX)
      ->disable_write_page_index();  // It would hold offsets into the small file.
  for (const auto& field : schema.fields()) {
    // To find the least and greatest label, Arrow would hash every value after all.
    if (field->type()->id() == arrow::Type::DICTIONARY)
      properties.disable_statistics(field->name());
  }
  return properties.build();
}

void Describe(const parquet::ColumnChunkMetaData& chunk, std::int64_t shift,
              parquet::ColumnChunkMetaDataBuilder& moved) {
  std::map<parquet::Encoding::type, std::int32_t> dictionary_pages;
  std::map<parquet::Encoding::type, std::int32_t> data_pages;
  for (const parquet::PageEncodingStats& pages : chunk.encoding_stats()) {
    const bool is_dictionary = pages.page_type == parquet::PageType::DICTIONARY_PAGE;
    (is_dictionary ? dictionary_pages : data_pages)[pages.encoding] += pages.count;
  }
  if (const auto statistics = chunk.statistics()) {
    parquet::EncodedStatistics encoded = statistics->Encode();
    encoded.set_is_signed(moved.descr()->sort_order() == parquet::SortOrder::SIGNED);
    moved.SetStatistics(encoded);
  }
  const bool has_dictionary = chunk.has_dictionary_page();
  moved.Finish(chunk.num_values(), has_dictionary ? chunk.dictionary_page_offset() + shift : 0,
               /*index_page_offset=*/-1, chunk.data_page_offset() + shift,
               chunk.total_compressed_size(), chunk.total_uncompressed_size(), has_dictionary,
               has_dictionary && data_pages.contains(parquet::Encoding::PLAIN), dictionary_pages,
               data_pages);
}

void Require(bool succeeded, std::string_view action, const std::filesystem::path& path) {
  if (!succeeded) throw parquet::ParquetException(FailFromErrno(action, path).error().cause);
}

// NFS lacks the first way, exFAT the second, and mounts of object stores both. The third takes the
// name with an empty file, which a crash can leave behind. The caller removes `from`.
bool RenameUnlessTaken(const char* from, const char* to) {
  if (renameat2(AT_FDCWD, from, AT_FDCWD, to, RENAME_NOREPLACE) == 0) return true;
  if (errno != EINVAL) return false;
  if (link(from, to) == 0) return true;
  if (errno != EPERM && errno != EOPNOTSUPP && errno != ENOSYS) return false;
  const int empty = open(to, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (empty < 0) return false;
  if (close(empty) == 0 && rename(from, to) == 0) return true;
  const int cause = errno;
  unlink(to);
  errno = cause;
  return false;
}

}  // namespace

ParquetFile::ParquetFile(std::filesystem::path path, const arrow::Schema& schema)
    : path_(std::move(path)),
      // Tools that read a folder of Parquet files skip the hidden ones.
      partial_path_(path_.parent_path() / ("." + path_.filename().string() + ".partial-XXXXXX")),
      properties_(PropertiesFor(schema)) {
  PARQUET_THROW_NOT_OK(parquet::arrow::ToParquetSchema(&schema, *properties_, &schema_));
  footer_ = parquet::FileMetaDataBuilder::Make(schema_.get(), properties_);
  const int descriptor = mkostemp(partial_path_.data(), O_CLOEXEC);
  Require(descriptor >= 0, "create", path_);
  PARQUET_ASSIGN_OR_THROW(file_, arrow::io::FileOutputStream::Open(descriptor));
}

ParquetFile::~ParquetFile() { unlink(partial_path_.c_str()); }

void ParquetFile::Add(const arrow::Table& rows) {
  if (rows.num_rows() == 0) return;
  PARQUET_ASSIGN_OR_THROW(const auto memory, arrow::io::BufferOutputStream::Create());
  PARQUET_ASSIGN_OR_THROW(const auto writer,
                          parquet::arrow::FileWriter::Open(
                              *rows.schema(), arrow::default_memory_pool(), memory, properties_));
  PARQUET_THROW_NOT_OK(writer->WriteTable(rows, rows.num_rows()));
  PARQUET_THROW_NOT_OK(writer->Close());
  PARQUET_ASSIGN_OR_THROW(const auto bytes, memory->Finish());
  const std::unique_ptr<parquet::RowGroupMetaData> group = writer->metadata()->RowGroup(0);

  const std::scoped_lock lock(mutex_);
  PARQUET_ASSIGN_OR_THROW(const std::int64_t size, file_->Tell());
  const std::int64_t skipped = size == 0 ? 0 : std::ssize(kMagic);
  PARQUET_THROW_NOT_OK(file_->Write(bytes->data() + skipped,
                                    std::ssize(kMagic) + group->total_compressed_size() - skipped));
  sync_file_range(file_->file_descriptor(), size, 0, SYNC_FILE_RANGE_WRITE);  // So Finish is quick.
  parquet::RowGroupMetaDataBuilder& moved = *footer_->AppendRowGroup();
  moved.set_num_rows(rows.num_rows());
  for (int column = 0; column < group->num_columns(); ++column)
    Describe(*group->ColumnChunk(column), size - skipped, *moved.NextColumnChunk());
  moved.Finish(group->total_byte_size());
}

bool ParquetFile::Finish(const std::shared_ptr<const arrow::KeyValueMetadata>& notes,
                         bool overwrites) {
  PARQUET_ASSIGN_OR_THROW(const std::int64_t size, file_->Tell());
  if (size == 0) PARQUET_THROW_NOT_OK(file_->Write(kMagic));
  parquet::WriteFileMetaData(*footer_->Finish(notes), file_.get());
  Require(fsync(file_->file_descriptor()) == 0, "write", path_);
  PARQUET_THROW_NOT_OK(file_->Close());
  const bool is_named = overwrites ? rename(partial_path_.c_str(), path_.c_str()) == 0
                                   : RenameUnlessTaken(partial_path_.c_str(), path_.c_str());
  if (!is_named && !overwrites && errno == EEXIST) return false;
  Require(is_named, "create", path_);
  const std::filesystem::path parent = std::filesystem::absolute(path_).parent_path();
  const Descriptor folder(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // A folder that can only be written to is synced with its whole file system.
  const Descriptor file(folder.get() < 0 ? open(path_.c_str(), O_RDONLY | O_CLOEXEC) : -1);
  Require((folder.get() < 0 ? syncfs(file.get()) : fsync(folder.get())) == 0, "sync", parent);
  return true;
}

}  // namespace shellcube::cli
