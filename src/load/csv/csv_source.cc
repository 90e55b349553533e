#include "load/csv/csv_source.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <format>

#include "cluster/runtime/process.h"
#include "load/csv/csv_piece.h"

namespace shellcube::load {
namespace {

constexpr std::size_t kHeadBytes = 2 << 20;  // What the dialect is found from.
constexpr std::size_t kLeastPieceBytes = TextBlock::kRoomBefore;
// Bounds the text that each core holds, however wide the rows are.
constexpr std::size_t kMostPieceBytes = 32 << 20;

class CsvSource : public Source {
 public:
  explicit CsvSource(ReadOptions options) : options_(std::move(options)) {}

  Status Inspect(const std::filesystem::path& file, const pb::TableSchema* schema) {
    path = file;
    is_csv = true;
    const auto stream = SC_TRY(TextStream::Open(path, options_.encoding));
    bytes = stream->file_bytes();
    TextBlock block = SC_TRY(stream->Read(kHeadBytes));
    if (stream->has_ended()) block.EndLine();
    if (options_.has_escapes == true) HideEscapedDelimiters(block, options_.Delimiters());
    const std::string_view head = block.text();
    dialect_ = SC_TRY(FindDialect(head, options_, schema).transform_error([&](Error error) {
      error.cause = std::format("cannot read {}: {}", path.string(), error.cause);
      return error;
    }));
    columns = dialect_.columns;
    header_lines_ = CountLines(head.substr(0, dialect_.body_offset));
    if (columns.front().name.empty()) {
      notes.emplace_back("Skipped a first column with no name. If it holds ids, give it one.");
    }
    if (dialect_.has_titles) {
      notes.push_back(std::format("Skipped the title of {}, above the header on line {}.",
                                  absl::Utf8SafeCEscape(path.string()), header_lines_));
    }
    if (dialect_.comments.comments == Comments::kSkipProse) {
      notes.push_back(std::format("Skipped the comments of {}, which begin with #.",
                                  absl::Utf8SafeCEscape(path.string())));
    }
    const std::size_t rows = CountLines(head.substr(dialect_.body_offset));
    row_bytes_ = (head.size() - dialect_.body_offset + 1) / (rows + 1) + 1;
    estimated_rows = rows * bytes / std::max<std::uint64_t>(stream->file_position(), 1);
    // With no entity, a row of only delimiters is a fact.
    const bool skips_gaps = schema == nullptr || schema->has_entity();
    if ((skips_gaps || columns.size() > 1) &&
        SC_TRY(IsBlank(head.substr(dialect_.body_offset), *stream, skips_gaps))) {
      estimated_rows = 0;
    }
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
    EarlierPieces earlier;
    std::uint64_t file_position = 0;
  };

  // Whether `text` and the rest of the stream are.
  Result<bool> IsBlank(std::string_view text, TextStream& rest, bool skips_gaps) const {
    std::string blanks = " \r\n";
    if (skips_gaps) blanks += {dialect_.syntax.delimiter, dialect_.syntax.has_quotes ? '"' : ' '};
    for (TextBlock block; text.find_first_not_of(blanks) == std::string_view::npos;) {
      if (rest.has_ended()) return true;
      block = SC_TRY(rest.Read(kHeadBytes));
      text = block.text();
    }
    return false;
  }

  [[nodiscard]] std::size_t PieceBytes(std::size_t rows) const {
    // New labels are copied several times on their way to the book.
    static const std::size_t kMostBytes = std::clamp<std::size_t>(
        cluster::UsableMemoryBytes() / 256, kLeastPieceBytes, kMostPieceBytes);
    return std::clamp(rows * row_bytes_, kLeastPieceBytes, kMostBytes);
  }

  Result<Cursor> Start() {
    Cursor cursor{.stream = SC_TRY(TextStream::Open(path, options_.encoding)),
                  .earlier = EarlierPieces(header_lines_)};
    SC_TRY(cursor.stream->Take(dialect_.body_offset));
    return cursor;
  }

  Result<std::unique_ptr<Piece>> Cut(Cursor& cursor, std::size_t rows) {
    CsvBlock block{.text = SC_TRY(cursor.stream->Take(PieceBytes(rows)))};
    const std::uint64_t start = std::exchange(cursor.file_position, cursor.stream->file_position());
    block.file_bytes = cursor.file_position - start;
    block.is_first = cursor.earlier.extents.size() == 1;
    block.is_last = cursor.stream->has_ended();
    return MakeCsvPiece(*this, dialect_, options_, std::move(block), cursor.earlier);
  }

  ReadOptions options_;
  CsvDialect dialect_;
  std::size_t header_lines_ = 0;
  std::size_t row_bytes_ = 1;
  std::optional<Cursor> cursor_;
};

}  // namespace

Result<std::unique_ptr<Source>> OpenCsv(const std::filesystem::path& path,
                                        const ReadOptions& options, const pb::TableSchema* schema) {
  auto source = std::make_unique<CsvSource>(options);
  SC_TRY(source->Inspect(path, schema));
  return source;
}

}  // namespace shellcube::load
