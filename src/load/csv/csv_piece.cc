#include "load/csv/csv_piece.h"

#include <absl/strings/ascii.h>
#include <arrow/buffer.h>
#include <arrow/csv/chunker.h>
#include <arrow/csv/parser.h>

#include <algorithm>
#include <format>

#include "load/arrow_result.h"
#include "load/csv/csv_columns.h"
#include "load/csv/csv_cut.h"
#include "load/stray_rows.h"

namespace shellcube::load {
namespace {

using Extent = EarlierPieces::Extent;

// Rows are taken a window at a time, so that they are still in cache when they are coded.
constexpr std::size_t kWindowBytes = 16 << 10;
constexpr std::size_t kWindowBytesEachColumn = 128;
constexpr std::size_t kLexedBytes = 256 << 10;

static_assert(TextBlock::kReadableAfter >= CsvColumns::kKeyBytes);

template <class T>
std::shared_future<T> Ready(T value) {
  std::promise<T> promise;
  promise.set_value(std::move(value));
  return promise.get_future();
}

class CsvPiece : public Piece {
 public:
  CsvPiece(const Source& source, const CsvDialect& dialect, const ReadOptions& options,
           CsvBlock block, EarlierPieces& earlier)
      : source_(source),
        dialect_(dialect),
        options_(options),
        block_(std::move(block)),
        earlier_(earlier),
        columns_(dialect, options) {
    earlier.extents.emplace_back(extent_.get_future());
    earlier.unfinished_row = unfinished_row_.get_future();
  }

  Result<std::size_t> Open() override {
    const Result<std::string> rest = FetchWholeRows();
    unfinished_row_.set_value(rest.value_or(""));
    const Status parsed = rest.and_then([&](const auto&) { return Parse(); });
    extent_.set_value({.rows = columns_.rows(), .lines = lines_});
    SC_TRY(parsed);
    SC_TRY(CheckDoubtsOfRows(kCommentOrFact));
    const TextRows rows{.count = columns_.rows(),
                        .columns = dialect_.columns,
                        .id_columns = dialect_.id_columns,
                        .entries_of = std::bind_front(&CsvColumns::EntriesOf, &columns_),
                        .code_at = std::bind_front(&CsvColumns::CodeAt, &columns_)};
    if (const auto stray = FindStrayRow(rows, options_, block_.is_first, block_.is_last)) {
      return Fail(code::kBadData, std::format("{}: {}", Locate(stray->row), stray->what),
                  stray->remedy);
    }
    SC_TRY(CheckDoubtsOfRows(kRowsOrValue));
    return columns_.rows();
  }

  Result<Cells> Read(std::size_t column, bool /*repeats*/) override {
    return columns_.Take(column);
  }

  std::string Locate(std::size_t row) override {
    std::uint32_t offset = 0;
    if (row > 0) {
      std::ignore = arrow::csv::BlockParser(dialect_.SkippingRaggedRows(), width(), -1,
                                            static_cast<std::int32_t>(row))
                        .Parse(text(), &offset);
    }
    return Place(row, text().find_first_not_of("\r\n", offset));
  }

  [[nodiscard]] std::uint64_t bytes() const override { return block_.file_bytes; }

 private:
  // The number of facts would be wrong even if nobody reads the value.
  Status CheckDoubtsOfRows(const Problem& problem) {
    for (std::size_t column = 0; column < dialect_.columns.size(); ++column) {
      for (const Cells::Doubt& doubt : columns_.DoubtsOf(column)) {
        if (doubt.problem.what != problem.what) continue;
        std::vector only{doubt};
        Cells cells = columns_.Take(column);
        cells.doubts = std::move(only);
        return CheckDoubts(*this, dialect_.columns[column], cells);
      }
    }
    return {};
  }

  // Returns the start of a row that is left for the next piece.
  Result<std::string> FetchWholeRows() {
    text_ = SC_TRY(block_.text());
    text_.Prepend(earlier_.unfinished_row.get());
    if (block_.is_last || text().empty()) {
      text_.EndLine();
      return "";
    }
    // A CR at the very end may be half of a CRLF.
    std::size_t end = SC_TRY(EndOfRows(text().substr(0, text().size() - 1)));
    if (end > 0 && text().substr(end - 1, 2) == "\r\n") ++end;
    // A row that won't end stays in this piece, which reports it.
    if (text().size() - end > TextBlock::kRoomBefore) end = text().size();
    std::string rest(text().substr(end));
    text_.Shorten(end);
    return rest;
  }

  Result<std::size_t> EndOfRows(std::string_view some) const {
    if (const auto end = EndOfWholeRows(some, dialect_.syntax)) return *end;
    std::shared_ptr<arrow::Buffer> whole;
    std::shared_ptr<arrow::Buffer> rest;
    SC_TRY(FromArrow(arrow::csv::MakeChunker(dialect_.ParseOptions())
                         ->Process(std::make_shared<arrow::Buffer>(some), &whole, &rest),
                     source_.path));
    return whole->size();
  }

  [[nodiscard]] std::string RemedyFor(const arrow::csv::InvalidRow& ragged) const {
    if (ragged.text.starts_with('#'))
      return "If lines that begin with # are comments, pass --comments.";
    if (ragged.actual_columns < width()) {
      return "If the line is a note, remove it. If the file never quotes, pass --no-quotes.";
    }
    if (ragged.text.contains(std::string{'\\', dialect_.syntax.delimiter})) {
      return "If the file is in PostgreSQL's text format, pass --escapes.";
    }
    return "Put double quotes around any value that has the delimiter in it, and give every "
           "column a name.";
  }

  Status Parse() {
    text_.Shorten(dialect_.comments.Remove({text_.data(), text().size()}, options_));
    if (options_.has_escapes == true) HideEscapedDelimiters(text_, {&dialect_.syntax.delimiter, 1});
    FieldList list;
    for (std::string_view rest = text(); !rest.empty();) {
      if (width() > 1) {
        ListFields(rest.substr(0, kWindowBytes + (kWindowBytesEachColumn * width())),
                   dialect_.syntax, width(), list);
        columns_.Add(rest.data(), list);
      }
      std::size_t used = list.bytes > 0 ? list.bytes : SC_TRY(Lex(rest));
      if (rest.substr(used - 1, 2) == "\r\n") ++used;
      lines_ += CountLines(rest.substr(0, used));
      rest.remove_prefix(used);
    }
    return {};
  }

  // Takes some rows of any kind from the front, and returns their bytes.
  Result<std::size_t> Lex(std::string_view rest) {
    for (std::size_t window = kLexedBytes;; window *= 2) {
      const std::size_t end = std::min(rest.find('\n', window), rest.size() - 1) + 1;
      if (const std::size_t used = SC_TRY(LexRows(rest.substr(0, end))); used > 0) return used;
      if (end == rest.size()) break;
    }
    const std::size_t start = text().find_first_not_of("\r\n", text().size() - rest.size());
    return Fail(code::kBadData,
                std::format("{}: a double quote opens a value, and none closes it within 1 MiB",
                            Place(columns_.rows(), start)),
                "Write a quote that is part of a value twice, inside quotes. If the file never "
                "quotes, pass --no-quotes.");
  }

  // Returns how many bytes the whole rows took.
  Result<std::size_t> LexRows(std::string_view window) {
    std::optional<arrow::csv::InvalidRow> ragged;
    arrow::csv::ParseOptions parse = dialect_.ParseOptions();
    parse.invalid_row_handler = [&](const arrow::csv::InvalidRow& row) {
      if (IsBlank(row.text)) return arrow::csv::InvalidRowResult::Skip;
      ragged.emplace(row);
      return arrow::csv::InvalidRowResult::Error;
    };
    arrow::csv::BlockParser parser(parse, width(), -1, kAnyRows);
    std::uint32_t used = 0;
    const arrow::Status status = parser.Parse(window, &used);
    if (ragged) {
      return Fail(code::kBadData,
                  std::format("{}: the row has {} fields, but the header has {}",
                              Place(columns_.rows() + parser.num_rows(),
                                    ragged->text.data() - text().data()),
                              ragged->actual_columns, width()),
                  RemedyFor(*ragged));
    }
    SC_TRY(FromArrow(status, source_.path));
    SC_TRY(CheckQuotes(window.substr(0, used)));
    columns_.Add(parser);
    return used;
  }

  Status CheckQuotes(std::string_view rows) const {
    const std::optional<std::size_t> stray = FindTextAfterQuote(rows, dialect_.syntax);
    if (!stray) return {};
    arrow::csv::BlockParser before(dialect_.SkippingRaggedRows(), width(), -1, kAnyRows);
    std::uint32_t used = 0;
    std::ignore = before.Parse(rows.substr(0, *stray), &used);
    return Fail(code::kBadData,
                std::format("{}: a value goes on after its closing double quote",
                            Place(columns_.rows() + before.num_rows(),
                                  rows.data() - text().data() + *stray)),
                "Write a quote that is part of a value twice, and not after a backslash. In R, use "
                "write.csv or qmethod = \"double\". If the file never quotes, pass --no-quotes.");
  }

  [[nodiscard]] std::string_view text() const { return text_.text(); }
  [[nodiscard]] int width() const { return static_cast<int>(dialect_.columns.size()); }

  [[nodiscard]] bool IsBlank(std::string_view row) const {
    return std::ranges::all_of(
        row, [&](char c) { return c == dialect_.syntax.delimiter || absl::ascii_isspace(c); });
  }

  [[nodiscard]] std::string Place(std::size_t row, std::size_t offset) const {
    Extent before{.rows = row, .lines = CountLines(text().substr(0, offset))};
    for (const auto& extent : earlier_.extents) {
      before.rows += extent.get().rows;
      before.lines += extent.get().lines;
    }
    return std::format("{}, row {} (line {})", source_.path.string(), before.rows + 1,
                       before.lines + 1);
  }

  const Source& source_;
  const CsvDialect& dialect_;
  const ReadOptions& options_;
  CsvBlock block_;
  const EarlierPieces earlier_;
  std::promise<std::string> unfinished_row_;
  std::promise<Extent> extent_;
  TextBlock text_;
  CsvColumns columns_;
  std::uint64_t lines_ = 0;
};

}  // namespace

EarlierPieces::EarlierPieces(std::uint64_t header_lines)
    : extents{Ready(Extent{.lines = header_lines})}, unfinished_row(Ready(std::string())) {}

std::unique_ptr<Piece> MakeCsvPiece(const Source& source, const CsvDialect& dialect,
                                    const ReadOptions& options, CsvBlock block,
                                    EarlierPieces& earlier) {
  return std::make_unique<CsvPiece>(source, dialect, options, std::move(block), earlier);
}

}  // namespace shellcube::load
