#include "load/csv_source.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <arrow/buffer.h>
#include <arrow/csv/chunker.h>
#include <arrow/csv/parser.h>
#include <arrow/io/compressed.h>
#include <arrow/io/file.h>
#include <arrow/util/compression.h>

#include <algorithm>
#include <format>
#include <future>
#include <limits>

#include "load/arrow_result.h"
#include "load/csv_dialect.h"

namespace shellcube::load {
namespace {

constexpr std::size_t kHeadBytes = 2 << 20;        // What the dialect is found from.
constexpr std::size_t kLeastPieceBytes = 1 << 20;  // Also the limit on one row.
constexpr std::size_t kMostPieceBytes = 32 << 20;

using Text = std::shared_ptr<arrow::Buffer>;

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

// Only parsing tells how many rows a piece has, so a later piece learns its place by waiting.
struct Extent {
  std::uint64_t rows = 0;
  std::uint64_t lines = 0;
};
using Extents = std::vector<std::shared_future<Extent>>;

class CsvPiece : public Piece {
 public:
  CsvPiece(const Source& source, const CsvDialect& dialect, const ReadOptions& options, Text text,
           std::uint64_t file_bytes, Extents earlier)
      : source_(source),
        dialect_(dialect),
        options_(options),
        text_(std::move(text)),
        file_bytes_(file_bytes),
        earlier_(std::move(earlier)) {}

  std::shared_future<Extent> extent() { return extent_.get_future(); }

  Result<std::size_t> Open() override {
    const std::string_view text(*text_);
    std::optional<arrow::csv::InvalidRow> ragged;
    arrow::csv::ParseOptions parse = dialect_.ParseOptions();
    parse.invalid_row_handler = [&](const arrow::csv::InvalidRow& row) {
      if (IsBlank(row.text)) return arrow::csv::InvalidRowResult::Skip;
      ragged.emplace(row);
      return arrow::csv::InvalidRowResult::Error;
    };
    parser_.emplace(parse, width(), -1, std::numeric_limits<std::int32_t>::max());
    std::uint32_t used = 0;
    const arrow::Status status = parser_->Parse(text, &used);
    const std::size_t rows = parser_->num_rows();
    extent_.set_value({.rows = rows, .lines = CountLines(text)});

    if (ragged) {
      return Fail(code::kBadData,
                  std::format("{}: the row has {} fields, but the header has {}",
                              Place(rows, ragged->text.data() - text.data()),
                              ragged->actual_columns, width()),
                  "Put double quotes around any value that has the delimiter in it.");
    }
    SC_TRY(FromArrow(status, source_.path));
    if (!IsBlank(text.substr(used))) {
      return Fail(code::kBadData,
                  std::format("{}: a double quote opens a value, and none closes it within 1 MiB",
                              Place(rows, text.find_first_not_of("\r\n", used))),
                  "Write a quote that is part of a value twice, inside quotes.");
    }
    return rows;
  }

  Result<Cells> Read(std::size_t column, bool repeats) override {
    Cells cells;
    cells.codes.reserve(parser_->num_rows());
    absl::flat_hash_map<std::string_view, std::uint32_t> known;
    const auto code_of = [&](std::string_view field) -> std::uint32_t {
      if (field.empty() || std::ranges::contains(options_.nulls, field)) return Cells::kNull;
      if (repeats) {
        const auto [entry, is_new] = known.try_emplace(field, cells.entries.size());
        if (!is_new) return entry->second;
      }
      cells.entries.push_back(field);
      return cells.entries.size() - 1;
    };
    const auto visit = [&](const std::uint8_t* data, std::uint32_t size, bool quoted) {
      const std::string_view field(reinterpret_cast<const char*>(data), size);
      cells.codes.push_back(code_of(dialect_.is_padded && !quoted ? Unpadded(field) : field));
      return arrow::Status::OK();
    };
    SC_TRY(FromArrow(parser_->VisitColumn(static_cast<int>(column), visit), source_.path));
    return cells;
  }

  std::string Locate(std::size_t row) override {
    const std::string_view text(*text_);
    arrow::csv::ParseOptions parse = dialect_.ParseOptions();
    parse.invalid_row_handler = [](const auto&) { return arrow::csv::InvalidRowResult::Skip; };
    std::uint32_t offset = 0;
    if (row > 0) {
      std::ignore = arrow::csv::BlockParser(parse, width(), -1, static_cast<std::int32_t>(row))
                        .Parse(text, &offset);
    }
    return Place(row, text.find_first_not_of("\r\n", offset));
  }

  [[nodiscard]] std::uint64_t bytes() const override { return file_bytes_; }

 private:
  [[nodiscard]] int width() const { return static_cast<int>(dialect_.columns.size()); }

  [[nodiscard]] bool IsBlank(std::string_view text) const {
    return std::ranges::all_of(
        text, [&](char c) { return c == dialect_.delimiter || absl::ascii_isspace(c); });
  }

  [[nodiscard]] std::string Place(std::size_t row, std::size_t offset) const {
    Extent before{.rows = row, .lines = CountLines(std::string_view(*text_).substr(0, offset))};
    for (const auto& extent : earlier_) {
      before.rows += extent.get().rows;
      before.lines += extent.get().lines;
    }
    return std::format("{}, row {} (line {})", source_.path.string(), before.rows + 1,
                       before.lines + 1);
  }

  const Source& source_;
  const CsvDialect& dialect_;
  const ReadOptions& options_;
  Text text_;
  std::uint64_t file_bytes_;
  Extents earlier_;
  std::promise<Extent> extent_;
  std::optional<arrow::csv::BlockParser> parser_;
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

  Result<Cursor> Start() {
    Cursor cursor{.stream = SC_TRY(TextStream::Open(path, compression_))};
    SC_TRY(cursor.stream->Read({}, dialect_.body_offset));
    std::promise<Extent> header;
    header.set_value({.lines = header_lines_});
    cursor.extents.emplace_back(header.get_future());
    return cursor;
  }

  Result<std::unique_ptr<Piece>> Cut(Cursor& cursor, std::size_t rows) {
    const std::size_t wanted = std::clamp(rows * row_bytes_, kLeastPieceBytes, kMostPieceBytes);
    Text text = SC_TRY(cursor.stream->Read(cursor.unfinished_row, wanted));
    if (!cursor.stream->has_ended()) {
      arrow::csv::ParseOptions parse = dialect_.ParseOptions();
      // With no quote, the last line break ends a row, and the text needn't be lexed to find it.
      parse.newlines_in_values = std::string_view(*text).contains('"');
      // A CR at the very end may be half of a CRLF.
      const Text sure = arrow::SliceBuffer(text, 0, text->size() - 1);
      Text whole;
      Text rest;
      SC_TRY(FromArrow(arrow::csv::MakeChunker(parse)->Process(sure, &whole, &rest), path));
      std::int64_t end = whole->size();
      if (end > 0 && (*text)[end - 1] == '\r' && (*text)[end] == '\n') ++end;
      // A row that won't end stays in this piece, which reports it.
      if (std::cmp_greater(text->size() - end, kLeastPieceBytes)) end = text->size();
      cursor.unfinished_row = std::string_view(*text).substr(end);
      text = arrow::SliceBuffer(text, 0, end);
    }
    const std::uint64_t start = std::exchange(cursor.file_position, cursor.stream->file_position());
    auto piece = std::make_unique<CsvPiece>(*this, dialect_, options_, std::move(text),
                                            cursor.file_position - start, cursor.extents);
    cursor.extents.push_back(piece->extent());
    return piece;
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
