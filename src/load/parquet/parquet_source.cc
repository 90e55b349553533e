#include "load/parquet/parquet_source.h"

#include <parquet/file_reader.h>

#include <algorithm>
#include <format>

#include "load/arrow_result.h"
#include "load/parquet/parquet_column.h"

namespace shellcube::load {
namespace {

// Rows of one row group.
struct Stretch {
  int group = 0;
  std::int64_t first = 0;
  std::size_t rows = 0;
  std::int64_t first_in_file = 0;
};

// The Parquet library reports damage by throwing.
template <class Work>
auto Guarded(const std::filesystem::path& path, Work work) -> Result<decltype(work())> {
  try {
    return work();
  } catch (const std::exception& error) {
    return Unreadable(path, error.what());
  }
}

std::unique_ptr<parquet::ParquetFileReader> OpenReader(
    const std::filesystem::path& path, std::shared_ptr<parquet::FileMetaData> metadata) {
  parquet::ReaderProperties properties;
  properties.set_page_checksum_verification(true);
  return parquet::ParquetFileReader::OpenFile(path, false, properties, std::move(metadata));
}

CellType::Kind PlainKind(parquet::Type::type physical) {
  switch (physical) {
    case parquet::Type::BOOLEAN:
      return CellType::kBoolean;
    case parquet::Type::INT32:
    case parquet::Type::INT64:
      return CellType::kSigned;
    case parquet::Type::INT96:
      return CellType::kTimestamp;
    case parquet::Type::FLOAT:
    case parquet::Type::DOUBLE:
      return CellType::kFloat;
    default:
      return CellType::kText;
  }
}

SourceColumn Describe(const parquet::ColumnDescriptor& descriptor) {
  const parquet::LogicalType& logical = *descriptor.logical_type();
  SourceColumn column{.name = FoldName(descriptor.name())};
  CellType& type = column.type;
  type.kind = PlainKind(descriptor.physical_type());
  column.precision = descriptor.physical_type() == parquet::Type::INT32 ? 32 : 64;
  if (type.kind == CellType::kTimestamp) type.scale = 9;

  if (logical.is_decimal() && descriptor.type_precision() <= 38) {
    if (type.kind == CellType::kText) type.kind = CellType::kBigEndianDecimal;
    type.scale = descriptor.type_scale();
    column.precision = descriptor.type_precision();
  } else if (logical.is_int()) {
    const auto& integer = static_cast<const parquet::IntLogicalType&>(logical);
    if (!integer.is_signed()) type.kind = CellType::kUnsigned;
    column.precision = integer.bit_width() + (integer.is_signed() ? 0 : 1);
  } else if (logical.is_date()) {
    type.kind = CellType::kDate;
  } else if (logical.is_timestamp()) {
    using Unit = parquet::LogicalType::TimeUnit;
    const auto unit = static_cast<const parquet::TimestampLogicalType&>(logical).time_unit();
    type.kind = CellType::kTimestamp;
    type.scale = unit == Unit::MILLIS ? 3 : (unit == Unit::MICROS ? 6 : 9);
  } else if (logical.is_float16()) {
    type.kind = CellType::kFloat;
  } else if (!logical.is_none() && !logical.is_string() && !logical.is_enum() &&
             !logical.is_JSON()) {
    type.kind = CellType::kOther;
  }
  return column;
}

class ParquetPiece : public Piece {
 public:
  ParquetPiece(const Source& source, std::shared_ptr<parquet::FileMetaData> metadata,
               Stretch stretch)
      : source_(source), metadata_(std::move(metadata)), stretch_(stretch) {}

  Result<std::size_t> Open() override {
    return Guarded(source_.path, [&] {
      file_ = OpenReader(source_.path, metadata_);
      group_ = file_->RowGroup(stretch_.group);
      return stretch_.rows;
    });
  }

  Result<Cells> Read(std::size_t column, bool repeats) override {
    const int index = static_cast<int>(column);
    return Guarded(source_.path, [&] {
      return ReadParquetColumn(*metadata_->schema()->Column(index),
                               group_->GetColumnPageReader(index), stretch_.first, stretch_.rows,
                               repeats);
    });
  }

  std::string Locate(std::size_t row) override {
    return std::format("{}, row {}", source_.path.string(), stretch_.first_in_file + row + 1);
  }

  [[nodiscard]] std::uint64_t bytes() const override {
    return static_cast<std::uint64_t>(Int128{source_.bytes} * stretch_.rows /
                                      source_.estimated_rows);
  }

 private:
  const Source& source_;
  std::shared_ptr<parquet::FileMetaData> metadata_;
  Stretch stretch_;
  std::unique_ptr<parquet::ParquetFileReader> file_;
  std::shared_ptr<parquet::RowGroupReader> group_;
};

class ParquetSource : public Source {
 public:
  ParquetSource(const std::filesystem::path& file, const ReadOptions& options)
      : metadata_(OpenReader(file, nullptr)->metadata()) {
    path = file;
    bytes = std::filesystem::file_size(file);
    for (int i = 0; i < metadata_->num_columns(); ++i) {
      const parquet::ColumnDescriptor& descriptor = *metadata_->schema()->Column(i);
      const parquet::schema::Node& root = *metadata_->schema()->GetColumnRoot(i);
      if (root.is_group() || root.is_repeated()) {
        throw parquet::ParquetException("column '", root.name(), "' is nested, and must be flat");
      }
      columns.push_back(Describe(descriptor));
      if (options.spelling.decimal_mark != DecimalMark::kUnknown) {
        columns.back().type.spelling.decimal_mark = options.spelling.decimal_mark;
      }
      columns.back().type.spelling.date_order = options.spelling.date_order;
    }
    for (int group = 0; group < metadata_->num_row_groups(); ++group) {
      Cut(group, static_cast<std::int64_t>(options.piece_rows));
    }
    estimated_pieces = stretches_.size();
  }

  Result<std::unique_ptr<Piece>> Next() override {
    return next_ < stretches_.size() ? PieceOf(stretches_[next_++]) : nullptr;
  }

  Result<std::vector<std::unique_ptr<Piece>>> Sample(std::size_t count, std::size_t rows) override {
    std::vector<std::unique_ptr<Piece>> pieces;
    const std::size_t taken = std::min(count, stretches_.size());
    for (std::size_t i = 0; i < taken; ++i) {
      Stretch stretch = stretches_[i * stretches_.size() / taken];
      stretch.rows = std::min(stretch.rows, rows * count / taken);
      pieces.push_back(PieceOf(stretch));
    }
    return pieces;
  }

 private:
  void Cut(int group, std::int64_t most_rows) {
    constexpr std::int64_t kMostGroupRows = std::int64_t{1} << 36;
    const std::int64_t rows = metadata_->RowGroup(group)->num_rows();
    if (rows < 0 || rows > kMostGroupRows) throw parquet::ParquetException("a row count is wrong");
    const std::int64_t pieces = (rows + most_rows - 1) / most_rows;
    const std::int64_t each = pieces == 0 ? 0 : (rows + pieces - 1) / pieces;
    for (std::int64_t first = 0; first < rows; first += each) {
      stretches_.push_back({.group = group,
                            .first = first,
                            .rows = static_cast<std::size_t>(std::min(each, rows - first)),
                            .first_in_file = static_cast<std::int64_t>(estimated_rows) + first});
    }
    estimated_rows += rows;
  }

  [[nodiscard]] std::unique_ptr<Piece> PieceOf(Stretch stretch) const {
    return std::make_unique<ParquetPiece>(*this, metadata_, stretch);
  }

  std::shared_ptr<parquet::FileMetaData> metadata_;
  std::vector<Stretch> stretches_;
  std::size_t next_ = 0;
};

}  // namespace

Result<std::unique_ptr<Source>> OpenParquet(const std::filesystem::path& path,
                                            const ReadOptions& options) {
  return Guarded(path, [&]() -> std::unique_ptr<Source> {
    return std::make_unique<ParquetSource>(path, options);
  });
}

}  // namespace shellcube::load
