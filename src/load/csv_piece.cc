#include "load/csv_piece.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <arrow/csv/parser.h>

#include <algorithm>
#include <format>
#include <limits>

#include "load/arrow_result.h"

namespace shellcube::load {
namespace {

constexpr std::size_t kWindowBytes = 256 << 10;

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
    const Status parsed = Parse();
    extent_.set_value({.rows = rows_, .lines = CountLines(std::string_view(*text_))});
    return parsed.transform([&] { return rows_; });
  }

  Result<Cells> Read(std::size_t column, bool repeats) override {
    const Fields& fields = columns_[column];
    Cells cells{.codes = std::vector<std::uint32_t>(rows_)};
    absl::flat_hash_map<std::string_view, std::uint32_t> known;
    for (std::size_t i = 0, start = 0; i < fields.filled.size(); ++i) {
      const auto [row, size] = fields.filled[i];
      const std::string_view field(&fields.text[std::exchange(start, start + size)], size);
      std::uint32_t code = cells.entries.size();
      if (repeats) code = known.try_emplace(field, code).first->second;
      if (code == cells.entries.size()) cells.entries.push_back(field);
      cells.codes[row] = code;
    }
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
  // The fields of a column that aren't NULL, end to end.
  struct Fields {
    std::string text;
    std::vector<std::pair<std::uint32_t, std::uint32_t>> filled;  // Row and size.
  };

  struct Field {
    std::string_view text;
    std::uint32_t row = 0;
    bool is_quoted = false;
  };

  // Takes a few rows at a time, so that they are still in cache when they are turned into columns.
  Status Parse() {
    const std::string_view text(*text_);
    columns_.resize(width());
    for (std::size_t start = 0, window = kWindowBytes; start < text.size();) {
      const std::size_t end = std::min(text.find('\n', start + window), text.size() - 1) + 1;
      const std::size_t used = SC_TRY(ParseRows(text.substr(start, end - start)));
      if (start == 0 && used > 0) ReserveLikeTheFirst(used);
      start += used;
      window = used == 0 ? 2 * window : kWindowBytes;
      if (end < text.size() || start == end) continue;
      return Fail(code::kBadData,
                  std::format("{}: a double quote opens a value, and none closes it within 1 MiB",
                              Place(rows_, text.find_first_not_of("\r\n", start))),
                  "Write a quote that is part of a value twice, inside quotes.");
    }
    return {};
  }

  // Returns how many bytes the whole rows took.
  Result<std::size_t> ParseRows(std::string_view window) {
    std::optional<arrow::csv::InvalidRow> ragged;
    arrow::csv::ParseOptions parse = dialect_.ParseOptions();
    parse.invalid_row_handler = [&](const arrow::csv::InvalidRow& row) {
      if (IsBlank(row.text)) return arrow::csv::InvalidRowResult::Skip;
      ragged.emplace(row);
      return arrow::csv::InvalidRowResult::Error;
    };
    arrow::csv::BlockParser parser(parse, width(), -1, std::numeric_limits<std::int32_t>::max());
    std::uint32_t used = 0;
    const arrow::Status status = parser.Parse(window, &used);
    if (ragged) {
      return Fail(code::kBadData,
                  std::format("{}: the row has {} fields, but the header has {}",
                              Place(rows_ + parser.num_rows(),
                                    ragged->text.data() - text_->data_as<char>()),
                              ragged->actual_columns, width()),
                  "Put double quotes around any value that has the delimiter in it.");
    }
    SC_TRY(FromArrow(status, source_.path));
    for (int column = 0; column < width(); ++column) Append(parser, column);
    rows_ += parser.num_rows();
    return used;
  }

  void Append(const arrow::csv::BlockParser& parser, int column) {
    // Which fields are empty is hard to predict, so the others are first listed without a branch.
    listed_.resize(parser.num_rows() + 1);
    Field* end = listed_.data();
    std::uint32_t next_row = rows_;
    std::size_t bytes = 0;
    std::ignore =
        parser.VisitColumn(column, [&](const std::uint8_t* data, std::uint32_t size, bool quoted) {
          *end = {{reinterpret_cast<const char*>(data), size}, next_row++, quoted};
          end += size == 0 ? 0 : 1;
          bytes += size;
          return arrow::Status::OK();
        });

    Fields& fields = columns_[column];
    const bool trims = dialect_.is_padded || options_.trim;
    const std::size_t before = fields.text.size();
    fields.text.resize_and_overwrite(before + bytes, [&](char* start, std::size_t) {
      char* out = start + before;
      for (auto [field, row, is_quoted] : std::span(listed_.data(), end)) {
        if (trims) field = is_quoted ? absl::StripAsciiWhitespace(field) : Unpadded(field);
        if (field.empty() || std::ranges::contains(options_.nulls, field)) continue;
        out = std::ranges::copy(field, out).out;
        fields.filled.emplace_back(row, field.size());
      }
      return out - start;
    });
  }

  // Growing hundreds of columns step by step would copy each of them twice over.
  void ReserveLikeTheFirst(std::size_t bytes) {
    const std::size_t times = (static_cast<std::size_t>(text_->size()) / bytes * 9 / 8) + 1;
    for (Fields& fields : columns_) {
      fields.text.reserve(fields.text.size() * times);
      fields.filled.reserve(fields.filled.size() * times);
    }
  }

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
  std::vector<Fields> columns_;
  std::vector<Field> listed_;
  std::size_t rows_ = 0;
};

}  // namespace

std::unique_ptr<Piece> MakeCsvPiece(const Source& source, const CsvDialect& dialect,
                                    const ReadOptions& options, Text text, std::uint64_t file_bytes,
                                    Extents& extents) {
  auto piece =
      std::make_unique<CsvPiece>(source, dialect, options, std::move(text), file_bytes, extents);
  extents.push_back(piece->extent());
  return piece;
}

}  // namespace shellcube::load
