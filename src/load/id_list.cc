#include "load/id_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <format>

#include "load/csv/text_stream.h"

namespace shellcube::load {
namespace {

// As a load would store it.
Parsed<std::string> IdOf(std::string_view cell, const CellType& type,
                         const pb::ColumnSchema& entity, bool is_alone) {
  if (type.kind == CellType::kText) {
    // Lists that were joined keep each file's mark.
    absl::ConsumePrefix(&cell, kByteOrderMark);
    if (is_alone && entity.type() != pb::TYPE_TEXT && HasSeparators(cell)) {
      return std::unexpected(kOneOrSeveral);
    }
  }
  if (IsRoughFloat(cell, type)) return std::unexpected(kRoughFloat);
  if (entity.type() == pb::TYPE_TEXT) return Render(cell, type);
  return Convert(cell, type, entity).transform([](const Value& id) {
    return std::to_string(id.value_or(0));
  });
}

Result<std::vector<std::string>> ReadColumn(Source& source, std::size_t column,
                                            const pb::ColumnSchema& entity) {
  const CellType& type = source.columns[column].type;
  std::vector<std::string> ids;
  while (const std::unique_ptr<Piece> piece = SC_TRY(source.Next())) {
    std::vector<bool> has_more(SC_TRY(piece->Open()));
    // A stray quote in another column could hide rows.
    for (std::size_t other = 0; source.is_csv && other < source.columns.size(); ++other) {
      if (other == column || source.columns[other].is_from_folder) continue;
      const Cells cells = SC_TRY(piece->Read(other, false));
      SC_TRY(CheckDoubts(*piece, source.columns[other], cells));
      for (std::size_t row = 0; row < has_more.size(); ++row) {
        if (!absl::StripAsciiWhitespace(cells.entries[cells.codes[row]]).empty())
          has_more[row] = true;
      }
    }
    const Cells cells = SC_TRY(piece->Read(column, false));
    SC_TRY(CheckDoubts(*piece, source.columns[column], cells));
    for (std::size_t row = 0; row < has_more.size(); ++row) {
      const std::string_view cell = cells.entries[cells.codes[row]];
      const bool is_blank =
          cells.codes[row] == Cells::kNull ||
          (type.kind == CellType::kText && absl::StripAsciiWhitespace(cell).empty() &&
           (source.is_csv || entity.type() != pb::TYPE_TEXT));
      if (is_blank && !has_more[row]) continue;
      Parsed<std::string> id = is_blank ? std::unexpected(Problem{.what = "is no id"})
                                        : IdOf(cell, type, entity, source.columns.size() == 1);
      if (!id) {
        return Fail(code::kBadData,
                    std::format("{}, column {}: {} {}", piece->Locate(row), entity.name(),
                                Excerpt(Render(cell, type)), id.error().what),
                    std::format("{} Nobody has been withdrawn.", id.error().remedy));
      }
      ids.push_back(*std::move(id));
    }
  }
  return ids;
}

}  // namespace

Result<std::vector<std::string>> ReadIds(const std::filesystem::path& path,
                                         const pb::TableSchema& schema, ReadOptions options,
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
  if (column != source.columns.end()) {
    for (const std::string& note : source.notes) notes.Add(note);
    return ReadColumn(source, column - source.columns.begin(), schema.entity());
  }
  if (source.is_csv && own == 1) {
    options.bare_column = entity;
    return ReadIds(path, schema, std::move(options), notes);
  }
  return Fail(code::kBadData, std::format("{} has no column '{}'", path.string(), entity),
              "Name the column so, or list just one id on each line.");
}

}  // namespace shellcube::load
