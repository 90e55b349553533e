#include "load/csv_source.h"

#include <arrow/buffer.h>
#include <arrow/csv/chunker.h>
#include <arrow/io/compressed.h>
#include <arrow/io/file.h>
#include <arrow/util/compression.h>

#include <algorithm>
#include <format>
#include <future>

#include "load/arrow_result.h"
#include "load/csv_cut.h"
#include "load/csv_piece.h"

namespace shellcube::load {
namespace {

constexpr std::size_t kHeadBytes = 2 << 20;        // What the dialect is found from.
constexpr std::size_t kLeastPieceBytes = 1 << 20;  // Also the limit on one row.
constexpr std::size_t kMostPieceBytes = 32 << 20;

// A file's bytes, decompressed, with a line break after the last line.
class TextStream {
 public:
  static Result<std::unique_ptr<TextStream>> Open(const std::filesystem::path& path,
                                                  arrow::Compression::type compression) {
    auto stream = std::make_unique<TextStream>();
    stream->path_ = path;
    stream->file_ = SC_TRY(FromArrow(arrow::io::ReadableFile::Open(path), path));
    stream->text_ = stream->file_;
    if (compression != arrow::Compression::UNCOMPRESSED) {
      stream->codec_ = SC_TRY(FromArrow(arrow::util::Codec::Create(compression), path));
      stream->text_ = SC_TRY(FromArrow(
          arrow::io::CompressedInputStream::Make(stream->codec_.get(), stream->file_), path));
    }
    return stream;
  }

  // `prefix`, and then up to `bytes` more.
  Result<Text> Read(std::string_view prefix, std::size_t bytes) {
    const auto wanted = static_cast<std::int64_t>(bytes);
    Text text = SC_TRY(FromArrow(arrow::AllocateBuffer(std::ssize(prefix) + wanted), path_));
    char* const start = text->mutable_data_as<char>();
    char* end = std::ranges::copy(prefix, start).out;
    const std::int64_t got = SC_TRY(FromArrow(text_->Read(wanted, end), path_));
    end += got;
    has_ended_ = got < wanted;
    if (has_ended_ && end != start && end[-1] != '\n' && end[-1] != '\r') *end++ = '\n';
    return arrow::SliceBuffer(text, 0, end - start);
  }

  [[nodiscard]] bool has_ended() const { return has_ended_; }
  [[nodiscard]] std::uint64_t file_position() const { return file_->Tell().ValueOr(0); }

 private:
  std::filesystem::path path_;
  std::shared_ptr<arrow::io::ReadableFile> file_;
  std::unique_ptr<arrow::util::Codec> codec_;
  std::shared_ptr<arrow::io::InputStream> text_;
  bool has_ended_ = false;
};

class CsvSource : public Source {
 public:
  CsvSource(arrow::Compression::type compression, ReadOptions options)
      : compression_(compression), options_(std::move(options)) {}

  Status Inspect(const std::filesystem::path& file, const pb::TableSchema* schema) {
    path = file;
    is_csv = true;
    std::error_code ignored;
    bytes = std::filesystem::file_size(file, ignored);
    const auto stream = SC_TRY(TextStream::Open(path, compression_));
    const Text text = SC_TRY(stream->Read({}, kHeadBytes));
    const std::string_view head(*text);
    dialect_ = SC_TRY(FindDialect(head, options_, schema).transform_error([&](Error error) {
      error.cause = std::format("cannot read {}: {}", path.string(), error.cause);
      return error;
    }));
    columns = dialect_.columns;
    header_lines_ = CountLines(head.substr(0, dialect_.body_offset));
    const std::size_t rows = CountLines(head.substr(dialect_.body_offset));
    row_bytes_ = (head.size() - dialect_.body_offset + 1) / (rows + 1) + 1;
    estimated_rows = rows * bytes / std::max<std::uint64_t>(stream->file_position(), 1);
    estimated_pieces = (estimated_rows * row_bytes_ / PieceBytes(options_.piece_rows)) + 1;
    return {};
  }

  Result<std::unique_ptr<Piece>> Next() override {
    if (!cursor_) cursor_ = SC_TRY(Start());
    if (!cursor_->stream->has_ended()) return Cut(*cursor_, options_.piece_rows);
    cursor_.reset();
    return nullptr;
  }

  Result<std::vector<std::unique_ptr<Piece>>> Sample(std::size_t count, std::size_t rows) override {
    Cursor cursor = SC_TRY(Start());
    std::vector<std::unique_ptr<Piece>> pieces;
    while (pieces.size() < count && !cursor.stream->has_ended()) {
      pieces.push_back(SC_TRY(Cut(cursor, rows)));
    }
    return pieces;
  }

 private:
  struct Cursor {
    std::unique_ptr<TextStream> stream;
    std::string unfinished_row;
    std::uint64_t file_position = 0;
    Extents extents;
  };

  [[nodiscard]] std::size_t PieceBytes(std::size_t rows) const {
    return std::clamp(rows * row_bytes_, kLeastPieceBytes, kMostPieceBytes);
  }

  Result<Cursor> Start() {
    Cursor cursor{.stream = SC_TRY(TextStream::Open(path, compression_))};
    SC_TRY(cursor.stream->Read({}, dialect_.body_offset));
    std::promise<Extent> header;
    header.set_value({.lines = header_lines_});
    cursor.extents.emplace_back(header.get_future());
    return cursor;
  }

  Result<std::int64_t> EndOfRows(const Text& text) {
    if (const auto end = EndOfWholeRows(std::string_view(*text), dialect_.delimiter)) return *end;
    Text whole;
    Text rest;
    SC_TRY(FromArrow(arrow::csv::MakeChunker(dialect_.ParseOptions())->Process(text, &whole, &rest),
                     path));
    return whole->size();
  }

  Result<std::unique_ptr<Piece>> Cut(Cursor& cursor, std::size_t rows) {
    Text text = SC_TRY(cursor.stream->Read(cursor.unfinished_row, PieceBytes(rows)));
    if (!cursor.stream->has_ended()) {
      // A CR at the very end may be half of a CRLF.
      std::int64_t end = SC_TRY(EndOfRows(arrow::SliceBuffer(text, 0, text->size() - 1)));
      if (end > 0 && (*text)[end - 1] == '\r' && (*text)[end] == '\n') ++end;
      // A row that won't end stays in this piece, which reports it.
      if (std::cmp_greater(text->size() - end, kLeastPieceBytes)) end = text->size();
      cursor.unfinished_row = std::string_view(*text).substr(end);
      text = arrow::SliceBuffer(text, 0, end);
    }
    const std::uint64_t start = std::exchange(cursor.file_position, cursor.stream->file_position());
    return MakeCsvPiece(*this, dialect_, options_, std::move(text), cursor.file_position - start,
                        cursor.extents);
  }

  arrow::Compression::type compression_;
  ReadOptions options_;
  CsvDialect dialect_;
  std::size_t header_lines_ = 0;
  std::size_t row_bytes_ = 1;
  std::optional<Cursor> cursor_;
};

}  // namespace

Result<std::unique_ptr<Source>> OpenCsv(const std::filesystem::path& path,
                                        arrow::Compression::type compression,
                                        const ReadOptions& options, const pb::TableSchema* schema) {
  auto source = std::make_unique<CsvSource>(compression, options);
  SC_TRY(source->Inspect(path, schema));
  return source;
}

}  // namespace shellcube::load
