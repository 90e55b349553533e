#include "load/parquet/shared_group.h"

#include <arrow/buffer.h>
#include <arrow/io/memory.h>
#include <parquet/column_page.h>
#include <parquet/exception.h>

#include <algorithm>
#include <utility>

namespace shellcube::load {
namespace {

using Buffer = std::shared_ptr<arrow::Buffer>;

// Shows a PageReader the headers of a chunk's pages. The reader skips bytes by reading them, so
// this is told when their content won't matter.
class HeaderStream : public arrow::io::InputStream {
 public:
  HeaderStream(arrow::io::RandomAccessFile& file, std::int64_t start)
      : file_(file), position_(start), size_(file.GetSize().ValueOr(0)) {}

  // The reader asks for 16 KiB, and again for more if that fails. Few headers pass 200 bytes.
  arrow::Result<std::string_view> Peek(std::int64_t bytes) override {
    constexpr std::int64_t kFirstTry = 512;
    if (std::exchange(header_, position_) != position_) bytes = std::min(bytes, kFirstTry);
    ARROW_ASSIGN_OR_RAISE(peeked_, file_.ReadAt(position_, bytes));
    SkipNext();
    return std::string_view(*peeked_);
  }

  arrow::Result<Buffer> Read(std::int64_t bytes) override {
    if (bytes > size_ - position_) return arrow::Status::Invalid("a page is cut short");
    const std::int64_t start = std::exchange(position_, position_ + bytes);
    if (!std::exchange(skips_, false)) return file_.ReadAt(start, bytes);
    return std::make_shared<arrow::Buffer>(std::string_view());
  }

  arrow::Result<std::int64_t> Read(std::int64_t /*bytes*/, void* /*out*/) override {
    return arrow::Status::NotImplemented("pages are read as buffers");
  }

  [[nodiscard]] arrow::Result<std::int64_t> Tell() const override { return position_; }
  arrow::Status Close() override { return arrow::Status::OK(); }
  [[nodiscard]] bool closed() const override { return false; }

  void SkipNext() { skips_ = true; }
  [[nodiscard]] std::int64_t header() const { return header_; }

 private:
  arrow::io::RandomAccessFile& file_;
  std::int64_t position_;
  const std::int64_t size_;
  std::int64_t header_ = -1;  // The offset of the latest.
  bool skips_ = false;
  Buffer peeked_;
};

}  // namespace

SharedGroup::SharedGroup(std::shared_ptr<parquet::FileMetaData> metadata, int group)
    : metadata_(std::move(metadata)), group_(group), chunks_(metadata_->num_columns()) {}

ColumnPages SharedGroup::Take(arrow::io::RandomAccessFile& file, int column, std::int64_t first_row,
                              std::int64_t rows) {
  Chunk& chunk = chunks_[column];
  if (const std::scoped_lock lock(chunk.mutex); chunk.pages.empty()) Index(file, column);

  ColumnPages taken;
  const std::int64_t end_row = first_row + rows;
  auto next = std::ranges::upper_bound(chunk.pages, first_row, {}, &Page::end_row);
  for (; next != chunk.pages.end() && (*next)->first_row < end_row; ++next) {
    Page& page = **next;
    if (taken.pages.empty()) taken.skip = first_row - page.first_row;
    const std::scoped_lock lock(page.mutex);
    if (!page.read) {
      PARQUET_ASSIGN_OR_THROW(const Buffer bytes, file.ReadAt(page.offset, page.bytes));
      page.read = Reader(std::make_shared<arrow::io::BufferReader>(bytes), column)->NextPage();
    }
    if (!page.read || page.read->type() == parquet::PageType::DICTIONARY_PAGE) {
      throw parquet::ParquetException("it changed while it was being read");
    }
    taken.pages.push_back(page.read);
    page.rows_taken += std::min(end_row, page.end_row) - std::max(first_row, page.first_row);
    if (page.rows_taken >= page.end_row - page.first_row) page.read.reset();
  }
  if (chunk.dictionary && std::ranges::any_of(taken.pages, [](const auto& page) {
        return UsesDictionary(static_cast<const parquet::DataPage&>(*page));
      })) {
    taken.pages.insert(taken.pages.begin(), chunk.dictionary);
  }
  return taken;
}

void SharedGroup::Index(arrow::io::RandomAccessFile& file, int column) {
  Chunk& chunk = chunks_[column];
  chunk.metadata = metadata_->RowGroup(group_)->ColumnChunk(column);
  std::int64_t start = chunk.metadata->data_page_offset();
  if (chunk.metadata->has_dictionary_page() && chunk.metadata->dictionary_page_offset() > 0) {
    start = std::min(start, chunk.metadata->dictionary_page_offset());
  }
  if (start < 0) throw parquet::ParquetException("a column's offset is wrong");

  const auto stream = std::make_shared<HeaderStream>(file, start);
  const std::unique_ptr<parquet::PageReader> reader = Reader(stream, column);
  std::vector<std::unique_ptr<Page>> pages;
  reader->set_data_page_filter([&](const parquet::DataPageStats& stats) {
    const std::int64_t first_row = pages.empty() ? 0 : pages.back()->end_row;
    pages.push_back(
        std::make_unique<Page>(stream->header(), 0, first_row, first_row + stats.num_values));
    stream->SkipNext();
    return true;
  });
  // Only a dictionary gets past the filter, so nothing writes over the reader's buffer.
  chunk.dictionary = reader->NextPage();
  if (chunk.dictionary && reader->NextPage()) {
    throw parquet::ParquetException("a dictionary is out of place");
  }
  const std::int64_t rows = metadata_->RowGroup(group_)->num_rows();
  if (chunk.metadata->num_values() != rows || pages.empty() || pages.back()->end_row != rows) {
    throw parquet::ParquetException("its row counts disagree, in column ", column + 1,
                                    " of row group ", group_ + 1);
  }
  for (std::size_t i = 0; i < pages.size(); ++i) {
    const std::int64_t end = i + 1 < pages.size() ? pages[i + 1]->offset : *stream->Tell();
    pages[i]->bytes = end - pages[i]->offset;
  }
  chunk.pages = std::move(pages);
}

std::unique_ptr<parquet::PageReader> SharedGroup::Reader(
    std::shared_ptr<arrow::io::InputStream> stream, int column) const {
  const parquet::ColumnChunkMetaData& chunk = *chunks_[column].metadata;
  parquet::ReaderProperties properties;
  properties.set_page_checksum_verification(true);
  // Arrow before 3.0 called compressed pages uncompressed.
  const bool is_always_compressed = metadata_->writer_version().VersionLt(
      parquet::ApplicationVersion::PARQUET_CPP_10353_FIXED_VERSION());
  return parquet::PageReader::Open(std::move(stream), chunk.num_values(), chunk.compression(),
                                   properties, *metadata_->schema()->Column(column),
                                   is_always_compressed);
}

}  // namespace shellcube::load
