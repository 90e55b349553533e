#include "load/source.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>

#include <algorithm>
#include <format>

#include "base/bytes.h"
#include "base/parallel.h"
#include "fragment/facts.h"
#include "fragment/simd.h"
#include "load/arrow_result.h"
#include "load/column_names.h"
#include "load/csv/csv_source.h"
#include "load/input/input.h"
#include "load/missing.h"
#include "load/parquet/parquet_source.h"
#include "load/partition_folders.h"
#include "load/timestamps.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

namespace fs = std::filesystem;

Result<std::unique_ptr<Source>> OpenSource(const fs::path& path, const ReadOptions& options,
                                           const pb::TableSchema* schema) {
  const InputFile file = SC_TRY(OpenInput(path));
  const std::string head = SC_TRY(FromArrow(file->Read(10), path))->ToString();
  if (head.starts_with("PAR1") || path.extension() == ".parquet") {
    return OpenParquet(path, options, schema);
  }
  if (head.starts_with("PK\3\4") || head.starts_with("\xd0\xcf\x11\xe0") ||
      head.starts_with("\xfd"
                       "7zXZ")) {
    return Fail(code::kUnsupported,
                std::format("{} is a workbook, or a zip or xz archive", path.string()),
                "Save it as CSV, which may be compressed with gzip, zstd, bzip2 or lz4.");
  }
  if (head.starts_with("ARROW1")) {
    return Fail(code::kUnsupported, std::format("{} is an Arrow or Feather file", path.string()),
                "Save it as Parquet.");
  }
  return OpenCsv(path, options, schema);
}

void ApplySchema(const pb::TableSchema& schema, const ReadOptions& options, Source& source) {
  const ColumnNames names(&schema);
  for (SourceColumn& column : source.columns) {
    if (const pb::ColumnSchema* known = names.Find(column.name)) {
      column.is_key = options.IsKey(*known);
      if (!known->nulls().empty() || !options.nulls.empty())
        column.nulls = std::make_shared<NullCodes>(*known, column.type, options.nulls);
      continue;
    }
    if (source.is_csv && !options.nulls.empty()) {
      column.nulls = std::make_shared<NullCodes>(pb::ColumnSchema::default_instance(), column.type,
                                                 options.nulls);
    }
    column.is_skipped = std::ranges::contains(schema.skipped(), LooseName(column.name), LooseName);
    if (column.is_skipped || !options.skip_unknown || IsArtefact(column.name)) continue;
    column.is_skipped = true;
    source.notes.push_back(
        std::format("Column {} is skipped, since the table lacks it.", Excerpt(column.name)));
  }
}

}  // namespace

Spelling ReadOptions::SpellingOf(const pb::ColumnSchema* column) const {
  if (column == nullptr) return SpellingOfPrograms();
  const bool is_given = schema::IsDated(column->type())
                            ? spelling.date_order != DateOrder::kUnknown
                            : spelling.decimal_mark != DecimalMark::kUnknown;
  if (!is_given && !column->format().empty()) return DeclaredSpelling(*column);
  return DoubtsPoint(*column) ? spelling : SpellingOfPrograms();
}

bool ReadOptions::DoubtsPoint(const pb::ColumnSchema& column) const {
  return (column.type() == pb::TYPE_INTEGER || column.type() == pb::TYPE_BIGINT) &&
         (ColumnId{column.id()} == kEntityColumn || IsKey(column));
}

Result<Sources> OpenSources(std::span<const fs::path> files, const ReadOptions& options,
                            const pb::TableSchema* schema) {
  fragment::ChooseSimd();
  ReadOptions fitted = options;
  if (schema != nullptr) {
    fitted.piece_rows =
        std::min(options.piece_rows, kMostFactsBytes / fragment::BytesPerRow(*schema));
  }
  Sources sources(files.size());
  SC_TRY(ParallelFor(files.size(), ThreadsFor(files), [&](std::size_t i) -> Status {
    sources[i] = WithPartitionColumns(SC_TRY(OpenSource(files[i], fitted, schema)), fitted, schema);
    if (schema != nullptr) ApplySchema(*schema, options, *sources[i]);
    return {};
  }));
  return sources;
}

std::uint64_t EstimatedRows(const Sources& sources) {
  std::uint64_t rows = 0;
  for (const auto& source : sources) rows += source->estimated_rows;
  return rows;
}

Status CheckDoubts(Piece& piece, const SourceColumn& column, const Cells& cells) {
  for (const auto& [code, problem] : cells.doubts) {
    if (IsNullOrLabel(problem) || IsInfiniteTime(cells.entries[code], column.type)) continue;
    const auto use = std::ranges::find(cells.codes, code);
    if (use == cells.codes.end()) continue;
    return Fail(
        code::kBadData,
        std::format("{}, column {}: {} {}", piece.Locate(use - cells.codes.begin()), column.name,
                    Excerpt(Render(cells.entries[code], column.type)), problem.what),
        std::string(problem.remedy));
  }
  return {};
}

std::string FoldName(std::string_view name) {
  std::string folded = absl::AsciiStrToLower(absl::StripAsciiWhitespace(name));
  absl::StrReplaceAll({{"\r\n", " "}, {"\n", " "}, {"\r", " "}, {"\t", " "}}, &folded);
  if (folded.size() <= schema::kMaxNameBytes) return folded;
  // Tables keep these names, so the rule can never change.
  const std::string hash = std::format("_{:08x}", static_cast<std::uint32_t>(Checksum(folded)));
  std::size_t kept = schema::kMaxNameBytes - hash.size();
  while (kept > 0 && (folded[kept] & 0xc0) == 0x80) --kept;
  return folded.substr(0, kept) + hash;
}

}  // namespace shellcube::load
