#include "load/source.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <arrow/buffer.h>
#include <arrow/io/file.h>

#include <algorithm>
#include <format>

#include "base/parallel.h"
#include "fragment/facts.h"
#include "fragment/simd.h"
#include "load/arrow_result.h"
#include "load/column_names.h"
#include "load/csv/csv_source.h"
#include "load/parquet/parquet_source.h"
#include "load/partition_folders.h"

namespace shellcube::load {
namespace {

namespace fs = std::filesystem;

bool IsData(const fs::path& path) {
  const std::string name = path.filename();
  return !name.starts_with('.') && !name.starts_with('_') && !name.ends_with(".toml") &&
         !name.ends_with(".md") && !absl::StartsWithIgnoreCase(name, "readme");
}

Status AddFiles(const fs::path& path, std::vector<fs::path>& files) {
  std::error_code error;
  const fs::file_status status = fs::status(path, error);
  if (fs::is_regular_file(status)) {
    files.push_back(path);
    return {};
  }
  std::vector<fs::path> children;
  if (fs::is_directory(status)) {
    for (fs::directory_iterator entry(path, error), end; !error && entry != end;
         entry.increment(error)) {
      if (IsData(entry->path())) children.push_back(entry->path());
    }
  } else if (!error) {
    return Fail(code::kInvalid, std::format("{} is not a regular file", path.string()),
                "Save it to a file first: a batch is known by its files' bytes.");
  }
  if (error) {
    return Fail(code::kIo, std::format("cannot read {}: {}", path.string(), error.message()));
  }
  std::ranges::sort(children);
  for (const fs::path& child : children) SC_TRY(AddFiles(child, files));
  return {};
}

Result<std::unique_ptr<Source>> OpenSource(const fs::path& path, const ReadOptions& options,
                                           const pb::TableSchema* schema) {
  const auto file = SC_TRY(FromArrow(arrow::io::ReadableFile::Open(path), path));
  const std::string head = SC_TRY(FromArrow(file->Read(10), path))->ToString();
  if (head.starts_with("PAR1") || path.extension() == ".parquet") {
    std::unique_ptr<Source> source = SC_TRY(OpenParquet(path, options));
    const ColumnNames names(schema);
    for (SourceColumn& column : source->columns) column.name = names.Resolve(column.name);
    return source;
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

}  // namespace

Result<std::vector<fs::path>> ListFiles(std::span<const fs::path> paths) {
  std::vector<fs::path> files;
  for (const fs::path& path : paths) {
    const std::size_t before = files.size();
    SC_TRY(AddFiles(path, files));
    if (files.size() == before) {
      return Fail(code::kNotFound, std::format("the folder {} has no data files", path.string()));
    }
  }
  std::vector<fs::path> real(files.size());
  std::ranges::transform(files, real.begin(), [](const fs::path& file) {
    std::error_code ignored;
    return fs::weakly_canonical(file, ignored);
  });
  std::ranges::sort(real);
  if (const auto twice = std::ranges::adjacent_find(real); twice != real.end()) {
    return Fail(code::kInvalid, std::format("{} is named twice", twice->string()),
                "Name it once, or its facts would count double.");
  }
  return files;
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
  SC_TRY(ParallelFor(files.size(), CoreCount(), [&](std::size_t i) -> Status {
    sources[i] = WithPartitionColumns(SC_TRY(OpenSource(files[i], fitted, schema)), fitted, schema);
    return {};
  }));
  return sources;
}

std::string FoldName(std::string_view name) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace(name));
}

}  // namespace shellcube::load
