#include "load/partition_folders.h"

#include <arrow/util/uri.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "load/column_names.h"
#include "load/missing.h"

namespace shellcube::load {
namespace {

struct Constant {
  std::optional<std::string> value;
  bool may_be_null = false;
};

using Constants = std::vector<Constant>;

// DuckDB has named the folder of NULLs "NULL", which for pyarrow and Spark is a label's.
Constant ConstantOf(std::string_view written, const ReadOptions& options) {
  std::string value = arrow::util::UriUnescape(written);
  if (value == "__HIVE_DEFAULT_PARTITION__" || std::ranges::contains(options.nulls, value))
    return {};
  const bool may_be_null = value == "NULL" && !std::ranges::contains(options.labels, value);
  return {.value = std::move(value), .may_be_null = may_be_null};
}

class PartitionPiece : public Piece {
 public:
  PartitionPiece(std::unique_ptr<Piece> own, std::size_t own_columns, const Constants& constants)
      : own_(std::move(own)), own_columns_(own_columns), constants_(constants) {}

  Result<std::size_t> Open() override { return rows_ = SC_TRY(own_->Open()); }

  Result<Cells> Read(std::size_t column, bool repeats) override {
    if (column < own_columns_) return own_->Read(column, repeats);
    Cells cells;
    const auto& [value, may_be_null] = constants_[column - own_columns_];
    if (value) cells.entries.emplace_back(*value);
    if (may_be_null) cells.doubts.push_back({.code = 1, .problem = kNullOrLabel});
    cells.codes.assign(rows_, cells.entries.size() - 1);
    return cells;
  }

  std::string Locate(std::size_t row) override { return own_->Locate(row); }
  [[nodiscard]] std::uint64_t bytes() const override { return own_->bytes(); }

 private:
  const std::unique_ptr<Piece> own_;
  const std::size_t own_columns_;
  const Constants& constants_;
  std::size_t rows_ = 0;
};

class PartitionSource : public Source {
 public:
  PartitionSource(std::unique_ptr<Source> file, std::vector<SourceColumn> all, Constants constants)
      : Source(*file), file_(std::move(file)), constants_(std::move(constants)) {
    columns = std::move(all);
    std::set<std::string> pairs;
    for (const auto& [column, constant] :
         std::views::zip(columns | std::views::drop(file_->columns.size()), constants_)) {
      pairs.insert(column.name + (constant.value ? "=" + *constant.value : "") + '\0');
    }
    for (const std::string& pair : pairs) partition += pair;
  }

  Result<std::unique_ptr<Piece>> Next() override {
    std::unique_ptr<Piece> piece = SC_TRY(file_->Next());
    return piece ? Widen(std::move(piece)) : nullptr;
  }

  Result<std::vector<std::unique_ptr<Piece>>> Sample(std::size_t count, std::size_t rows) override {
    std::vector<std::unique_ptr<Piece>> pieces = SC_TRY(file_->Sample(count, rows));
    for (std::unique_ptr<Piece>& piece : pieces) piece = Widen(std::move(piece));
    return pieces;
  }

 private:
  [[nodiscard]] std::unique_ptr<Piece> Widen(std::unique_ptr<Piece> piece) const {
    return std::make_unique<PartitionPiece>(std::move(piece), file_->columns.size(), constants_);
  }

  const std::unique_ptr<Source> file_;
  const Constants constants_;
};

}  // namespace

std::unique_ptr<Source> WithPartitionColumns(std::unique_ptr<Source> file,
                                             const ReadOptions& options,
                                             const pb::TableSchema* schema) {
  if (!file->path.parent_path().native().contains('=')) return file;
  const ColumnNames names(schema);
  std::vector<SourceColumn> columns = file->columns;
  Constants constants;
  const std::filesystem::path folders = file->path.parent_path().lexically_normal();
  // Of two folders that name one column, the inner counts.
  for (const std::string folder : folders | std::views::reverse) {
    const std::size_t equals = folder.find('=');
    if (equals == 0 || equals == std::string::npos) continue;
    const std::string name = names.Resolve(arrow::util::UriUnescape(folder.substr(0, equals)));
    if ((schema != nullptr && !names.Has(name)) ||
        std::ranges::contains(columns, name, &SourceColumn::name)) {
      continue;
    }
    columns.push_back({.name = name,
                       .type = {.spelling = options.SpellingOfPrograms()},
                       .is_spelled = true,
                       .is_from_folder = true});
    constants.push_back(ConstantOf(folder.substr(equals + 1), options));
  }
  if (constants.empty()) return file;
  return std::make_unique<PartitionSource>(std::move(file), std::move(columns),
                                           std::move(constants));
}

}  // namespace shellcube::load
