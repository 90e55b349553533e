#include "load/parquet/parquet_source.h"

#include <arrow/io/interfaces.h>
#include <parquet/file_reader.h>

#include <algorithm>
#include <format>

#include "load/arrow_result.h"
#include "load/column_names.h"
#include "load/input/input.h"
#include "load/name_hints.h"
#include "load/parquet/parquet_column.h"
#include "load/parquet/parquet_values.h"
#include "load/parquet/shared_group.h"
#include "load/parquet/writer_metadata.h"
#include "load/stray_rows.h"
#include "load/timestamps.h"
#include "schema/schema.h"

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
  SourceColumn column{.header = descriptor.name()};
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
  } else if (logical.is_UUID()) {
    type.kind = CellType::kUuid;
  } else if (logical.is_float16()) {
    type.kind = CellType::kFloat;
  } else if (!logical.is_none() && !logical.is_string() && !logical.is_enum() &&
             !logical.is_JSON()) {
    type.kind = CellType::kOther;
  }
  return column;
}

// For one of its leaves, which are never read.
SourceColumn DescribeNested(const std::string& header, const ColumnNames& names,
                            const ReadOptions& options, const pb::TableSchema* schema) {
  const std::string name = names.Resolve(header);
  if (schema == nullptr || names.Has(name) ||
      (!options.skip_unknown && !options.wants_only_keys &&
       !std::ranges::contains(schema->skipped(), LooseName(name), LooseName))) {
    throw parquet::ParquetException("column '", header, "' is nested, and must be flat");
  }
  return {.name = name, .header = header, .type = {.kind = CellType::kOther}};
}

Cells CellsOf(const RangeIndex& index, const Stretch& stretch) {
  const auto values = std::make_shared<std::vector<std::int64_t>>(stretch.rows);
  Cells cells{.owner = values};
  for (std::int64_t row = stretch.first_in_file; std::int64_t& value : *values) {
    value = static_cast<std::int64_t>(index.start + (Int128{index.step} * row++));
    cells.codes.push_back(cells.entries.size());
    cells.entries.emplace_back(reinterpret_cast<const char*>(&value), sizeof value);
  }
  return cells;
}

// What all of a file's pieces need of its footer and of the user's options.
struct Reading {
  std::optional<RangeIndex> index;
  std::vector<std::size_t> naming_columns;  // Those in which a word may show a total.
  std::vector<std::size_t> id_columns;
  ReadOptions options;
};

class ParquetPiece : public Piece {
 public:
  ParquetPiece(const Source& source, std::shared_ptr<parquet::FileMetaData> metadata,
               const Reading& reading, std::shared_ptr<SharedGroup> group, Stretch stretch)
      : source_(source),
        metadata_(std::move(metadata)),
        reading_(reading),
        stretch_(stretch),
        group_(std::move(group)) {}

  Result<std::size_t> Open() override {
    file_ = SC_TRY(OpenInput(source_.path));
    SC_TRY(CheckForStrayRows());
    return stretch_.rows;
  }

  Result<Cells> Read(std::size_t column, bool repeats) override {
    if (column < read_ahead_.size()) return std::move(read_ahead_[column]);
    const int index = static_cast<int>(column);
    return Guarded(source_.path, [&] {
      if (reading_.index && index == metadata_->num_columns()) {
        return CellsOf(*reading_.index, stretch_);
      }
      Cells cells = ReadParquetColumn(
          *metadata_->schema()->Column(index),
          group_->Take(*file_, index, stretch_.first, static_cast<std::int64_t>(stretch_.rows)),
          stretch_.rows, repeats);
      const CellType& type = source_.columns[column].type;
      ApplyOptions(cells, type, reading_.options);
      if (type.IsTime()) DoubtEndsOfTime(cells, type, reading_.options);
      if (type.IsTime() && HasLegacyCalendar(*metadata_, index)) DoubtEarlyDays(cells, type);
      if (std::ranges::contains(reading_.naming_columns, column)) {
        DoubtNamesOfRows(cells, reading_.options);
      }
      return cells;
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
  // A header or a footer that was converted as a row has made every column text.
  Status CheckForStrayRows() {
    const auto columns = std::span(source_.columns).first(metadata_->num_columns());
    const auto is_text = [](const SourceColumn& one) { return one.type.kind == CellType::kText; };
    if (!std::ranges::all_of(columns, is_text)) return {};
    while (read_ahead_.size() < columns.size()) {
      read_ahead_.push_back(SC_TRY(Read(read_ahead_.size(), true)));
    }
    const TextRows rows{
        .count = stretch_.rows,
        .columns = columns,
        .id_columns = reading_.id_columns,
        .entries_of = [&](std::size_t column) { return std::span(read_ahead_[column].entries); },
        .code_at = [&](std::size_t row,
                       std::size_t column) { return read_ahead_[column].codes[row]; }};
    const auto stray =
        FindStrayRow(rows, reading_.options, stretch_.first_in_file == 0,
                     stretch_.first_in_file + stretch_.rows == source_.estimated_rows);
    if (!stray) return {};
    return Fail(code::kBadData, std::format("{}: {}", Locate(stray->row), stray->what),
                stray->remedy);
  }

  const Source& source_;
  std::shared_ptr<parquet::FileMetaData> metadata_;
  const Reading& reading_;
  Stretch stretch_;
  std::shared_ptr<SharedGroup> group_;
  InputFile file_;
  std::vector<Cells> read_ahead_;
};

// Of the text in a group's data pages, apart from its dictionaries, which every piece reads whole.
double TextBytes(const parquet::RowGroupMetaData& group) {
  double bytes = 0;
  for (int column = 0; column < group.num_columns(); ++column) {
    const auto chunk = group.ColumnChunk(column);
    if (chunk->type() != parquet::Type::BYTE_ARRAY) continue;
    const double dictionary = chunk->has_dictionary_page() && chunk->dictionary_page_offset() > 0
                                  ? static_cast<double>(chunk->data_page_offset()) -
                                        static_cast<double>(chunk->dictionary_page_offset())
                                  : 0;
    const double stored = std::max(static_cast<double>(chunk->total_compressed_size()), 1.0);
    bytes += static_cast<double>(chunk->total_uncompressed_size()) *
             std::clamp(1 - (dictionary / stored), 0.0, 1.0);
  }
  return bytes;
}

class ParquetSource : public Source {
 public:
  ParquetSource(const std::filesystem::path& file, const InputFile& opened,
                const ReadOptions& options, const pb::TableSchema* schema)
      : metadata_(parquet::ParquetFileReader::Open(opened)->metadata()) {
    path = file;
    bytes = opened->GetSize().ValueOr(0);
    const ColumnNames names(schema);
    const std::vector<std::string> indexes = IndexColumns(*metadata_);
    for (int i = 0; i < metadata_->num_columns(); ++i) {
      const parquet::ColumnDescriptor& descriptor = *metadata_->schema()->Column(i);
      const parquet::schema::Node& root = *metadata_->schema()->GetColumnRoot(i);
      if (root.is_group() || root.is_repeated()) {
        columns.push_back(DescribeNested(root.name(), names, options, schema));
        continue;
      }
      columns.push_back(Describe(descriptor));
      columns.back().name = names.Resolve(descriptor.name());
      CellType& type = columns.back().type;
      type.spelling = options.SpellingOf(names.Find(columns.back().name));
      // A format is about text. Among numbers, --null may follow it or be as programs show them.
      if (type.kind != CellType::kText && type.spelling.decimal_mark == DecimalMark::kComma)
        type.spelling.decimal_mark = options.spelling.decimal_mark;
      if (MayHoldIds(columns.back().name, schema)) reading_.id_columns.push_back(i);
      if (columns.back().type.kind == CellType::kText &&
          (i == 0 || NamesAPerson(columns.back().name) ||
           std::ranges::contains(indexes, descriptor.name()))) {
        reading_.naming_columns.push_back(i);
      }
    }
    for (const int i : CountsOfTime(*metadata_)) columns[i].type.kind = CellType::kOther;
    for (const auto& [i, name] : Zones(*metadata_)) {
      columns[i].zone = name;
      columns[i].type.zone = FindZone(name);
      columns[i].type.may_be_clock = MayBeClock(*metadata_, i);
      if (columns[i].type.zone) continue;
      throw parquet::ParquetException("column ", Excerpt(columns[i].header),
                                      " has the unknown time zone ", Excerpt(name));
    }
    reading_.options = options;
    for (int group = 0; group < metadata_->num_row_groups(); ++group) {
      Cut(group, static_cast<std::int64_t>(options.piece_rows));
    }
    if (std::cmp_not_equal(estimated_rows, metadata_->num_rows())) {
      throw parquet::ParquetException("its row counts disagree: it has ", metadata_->num_rows(),
                                      " rows, but its row groups have ", estimated_rows);
    }
    estimated_pieces = stretches_.size();
    if (const auto index = NamedRangeIndex(*metadata_);
        index && (schema == nullptr || names.Has(index->name))) {
      AddIndex(*index, names.Resolve(index->name));
    }
  }

  Result<std::unique_ptr<Piece>> Next() override {
    if (next_ == stretches_.size()) {
      group_.reset();
      return nullptr;
    }
    return PieceOf(stretches_[next_++], group_);
  }

  Result<std::vector<std::unique_ptr<Piece>>> Sample(std::size_t count, std::size_t rows) override {
    std::vector<std::unique_ptr<Piece>> pieces;
    std::shared_ptr<SharedGroup> group;
    const std::size_t taken = std::min(count, stretches_.size());
    for (std::size_t i = 0; i < taken; ++i) {
      Stretch stretch = stretches_[i * stretches_.size() / taken];
      stretch.rows = std::min(stretch.rows, rows * count / taken);
      pieces.push_back(PieceOf(stretch, group));
    }
    return pieces;
  }

 private:
  void AddIndex(const RangeIndex& index, const std::string& name) {
    if (std::ranges::contains(columns, name, &SourceColumn::name)) return;
    if (!index.HasLength(static_cast<std::int64_t>(estimated_rows))) {
      throw parquet::ParquetException(
          "pandas kept ", Excerpt(name),
          " as a range that no longer fits the rows; write the frame again after reset_index()");
    }
    reading_.index = index;
    columns.push_back(
        {.name = name, .header = index.name, .type = {.kind = CellType::kSigned}, .precision = 64});
  }

  void Cut(int group, std::int64_t most_rows) {
    constexpr std::int64_t kMostGroupRows = std::int64_t{1} << 36;
    const std::int64_t rows = metadata_->RowGroup(group)->num_rows();
    if (rows < 0 || rows > kMostGroupRows) throw parquet::ParquetException("a row count is wrong");
    // A piece has about three copies of its text, and every core has a piece. The rows that so much
    // takes at the longest are still enough to pay for a piece.
    constexpr double kMostTextBytes = 8 << 20;
    constexpr double kLeastRows = 1024;
    const double share = kMostTextBytes / std::max(TextBytes(*metadata_->RowGroup(group)), 1.0);
    most_rows = static_cast<std::int64_t>(std::min(
        static_cast<double>(most_rows), std::max(share * static_cast<double>(rows), kLeastRows)));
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

  // `group` is that of the piece before, if any, and becomes this one's.
  std::unique_ptr<Piece> PieceOf(Stretch stretch, std::shared_ptr<SharedGroup>& group) const {
    if (!group || group->number() != stretch.group)
      group = std::make_shared<SharedGroup>(metadata_, stretch.group);
    return std::make_unique<ParquetPiece>(*this, metadata_, reading_, group, stretch);
  }

  std::shared_ptr<parquet::FileMetaData> metadata_;
  Reading reading_;  // The last column, if there is one.
  std::vector<Stretch> stretches_;
  std::size_t next_ = 0;
  std::shared_ptr<SharedGroup> group_;
};

}  // namespace

Result<std::unique_ptr<Source>> OpenParquet(const std::filesystem::path& path,
                                            const ReadOptions& options,
                                            const pb::TableSchema* schema) {
  SC_TRY(CheckOptionsFitParquet(path, options));
  const InputFile opened = SC_TRY(OpenInput(path));
  return Guarded(path, [&]() -> std::unique_ptr<Source> {
    return std::make_unique<ParquetSource>(path, opened, options, schema);
  });
}

}  // namespace shellcube::load
