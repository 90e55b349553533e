#include "load/id_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <format>

#include "load/csv/text_stream.h"
#include "load/file_list.h"
#include "load/input/input.h"
#include "load/missing.h"

namespace shellcube::load {
namespace {

constexpr Problem kMayBeGrouped{
    .what = kOneOrSeveral.what,
    .remedy = "Write ids with no separators or, if those group thousands, pass --decimal."};

// As a load would store it.
Parsed<std::string> IdOf(std::string_view cell, const CellType& type,
                         const pb::ColumnSchema& entity, bool is_alone, bool may_be_grouped) {
  // Lists that were joined keep each file's mark.
  if (type.kind == CellType::kText) absl::ConsumePrefix(&cell, kByteOrderMark);
  if (IsRoughFloat(cell, type)) return std::unexpected(kRoughFloat);
  if (entity.type() == pb::TYPE_TEXT) return Render(cell, type);
  const bool has_separators = type.kind == CellType::kText && HasSeparators(cell);
  if (has_separators && is_alone) return std::unexpected(kOneOrSeveral);
  const Parsed<Value> number = Convert(cell, type, entity);
  if (!number) return std::unexpected(number.error());
  std::string id = std::to_string(number->value_or(0));
  if (has_separators && !may_be_grouped && !cell.contains(id))
    return std::unexpected(kMayBeGrouped);
  return id;
}

// For each row, whether a column other than `column` has a value.
Result<std::vector<bool>> RowsWithMore(const Source& source, Piece& piece, std::size_t column,
                                       std::size_t rows) {
  std::vector<bool> has_more(rows);
  for (std::size_t other = 0; other < source.columns.size(); ++other) {
    const SourceColumn& own = source.columns[other];
    if (other == column || own.is_from_folder || own.type.kind == CellType::kOther) continue;
    const Cells cells = SC_TRY(piece.Read(other, false));
    // A stray quote in another column could hide rows.
    if (source.is_csv) SC_TRY(CheckDoubts(piece, own, cells));
    for (std::size_t row = 0; row < rows; ++row) {
      if (!absl::StripAsciiWhitespace(cells.entries[cells.codes[row]]).empty())
        has_more[row] = true;
    }
  }
  return has_more;
}

Result<std::vector<std::string>> ReadColumn(Source& source, std::size_t column,
                                            const pb::ColumnSchema& entity,
                                            const ReadOptions& options) {
  const CellType& type = source.columns[column].type;
  const bool is_alone =
      std::ranges::count(source.columns, false, &SourceColumn::is_from_folder) == 1;
  const bool may_be_grouped =
      options.spelling.decimal_mark != DecimalMark::kUnknown || !entity.format().empty();
  std::vector<std::string> ids;
  while (const std::unique_ptr<Piece> piece = SC_TRY(source.Next())) {
    const std::size_t rows = SC_TRY(piece->Open());
    const std::vector<bool> has_more = SC_TRY(RowsWithMore(source, *piece, column, rows));
    Cells cells = SC_TRY(piece->Read(column, false));
    if (const auto& nulls = source.columns[column].nulls) nulls->Apply(cells);
    SC_TRY(CheckDoubts(*piece, source.columns[column], cells));
    std::vector<bool> may_be_null(cells.entries.size());
    for (const auto& [code, problem] : cells.doubts) may_be_null[code] = IsNullOrLabel(problem);
    for (std::size_t row = 0; row < rows; ++row) {
      const std::string_view cell = cells.entries[cells.codes[row]];
      const bool is_blank =
          cells.codes[row] == Cells::kNull ||
          (type.kind == CellType::kText && absl::StripAsciiWhitespace(cell).empty() &&
           (source.is_csv || entity.type() != pb::TYPE_TEXT));
      if (is_blank && !has_more[row]) continue;
      Parsed<std::string> id = is_blank ? std::unexpected(Problem{.what = "is no id"})
                                        : IdOf(cell, type, entity, is_alone, may_be_grouped);
      if (id && may_be_null[cells.codes[row]]) id = std::unexpected(kNullOrLabel);
      if (!id) {
        return Fail(code::kBadData,
                    std::format("{}, column {}: {} {}", piece->Locate(row), entity.name(),
                                Excerpt(is_blank ? "" : Render(cell, type)), id.error().what),
                    std::format("{} Nobody has been withdrawn.", id.error().remedy));
      }
      ids.push_back(*std::move(id));
    }
  }
  return ids;
}

// Sets `options.bare_column` if the file turns out to have no header.
Result<std::vector<std::string>> ReadFile(const std::filesystem::path& path,
                                          const pb::TableSchema& schema, ReadOptions& options,
                                          Notes& notes) {
  const Sources sources = SC_TRY(OpenSources({&path, 1}, options, &schema));
  Source& source = *sources.front();
  const std::string& entity = schema.entity().name();
  const auto column = std::ranges::find(source.columns, entity, &SourceColumn::name);
  const auto own = std::ranges::count(source.columns, false, &SourceColumn::is_from_folder);
  if (std::ranges::count(source.columns, entity, &SourceColumn::name) > 1) {
    return Fail(code::kBadData, std::format("{} has two columns named '{}'", path.string(), entity),
                "Remove or rename one.");
  }
  if (column != source.columns.end() && column->is_from_folder && source.is_csv && own == 1) {
    return Fail(code::kBadData,
                std::format("{} could be a list of ids, but a folder above it names a {} too",
                            path.string(), entity),
                "Move the file, or give that id as an argument.");
  }
  if (column != source.columns.end()) {
    for (const std::string& note : source.notes) notes.Add(note);
    return ReadColumn(source, column - source.columns.begin(), schema.entity(), options);
  }
  if (source.is_csv && own == 1) {
    options.bare_column = entity;
    return ReadFile(path, schema, options, notes);
  }
  return Fail(code::kBadData, std::format("{} has no column '{}'", path.string(), entity),
              "Name the column so, or list just one id on each line.");
}

}  // namespace

Result<std::vector<std::string>> ReadIds(std::span<const std::filesystem::path> paths,
                                         const pb::TableSchema& schema, ReadOptions options,
                                         Notes& notes) {
  options.keys = {schema.entity().id()};
  options.wants_only_keys = true;
  const std::vector<std::filesystem::path> files =
      SC_TRY(ListFiles(paths, &schema, notes, /*may_repeat=*/true));
  const std::vector<Stamp> stamps = SC_TRY(StampsOf(files));
  std::vector<std::string> ids;
  const Status read = [&]() -> Status {
    const std::filesystem::path* bare = nullptr;
    bool has_headers = false;
    for (const std::filesystem::path& file : files) {
      ReadOptions own = options;
      std::ranges::move(SC_TRY(ReadFile(file, schema, own, notes)), std::back_inserter(ids));
      if (std::ranges::contains(paths, file)) continue;
      has_headers |= own.bare_column.empty();
      if (!own.bare_column.empty()) bare = &file;
    }
    if (bare == nullptr || !has_headers) return {};
    // It could as well hold a job's count of rows.
    return Fail(code::kBadData,
                std::format("{} has no column '{}', unlike other files of its folder",
                            bare->string(), schema.entity().name()),
                "Remove it or, if it lists ids, name the files as arguments.");
  }();
  SC_TRY(CheckStamps(files, stamps));
  SC_TRY(read);
  return ids;
}

}  // namespace shellcube::load
