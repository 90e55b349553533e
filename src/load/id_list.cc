#include "load/id_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <format>

#include "load/csv/csv_dialect.h"
#include "load/csv/text_stream.h"
#include "load/source.h"

namespace shellcube::load {
namespace {

Result<std::vector<std::string>> ReadColumn(Source& source, std::size_t column) {
  std::vector<std::string> ids;
  while (const std::unique_ptr<Piece> piece = SC_TRY(source.Next())) {
    SC_TRY(piece->Open());
    // A stray quote in another column could hide rows.
    for (std::size_t other = 0; source.is_csv && other < source.columns.size(); ++other) {
      if (other != column)
        SC_TRY(CheckDoubts(*piece, source.columns[other], SC_TRY(piece->Read(other, false))));
    }
    const Cells cells = SC_TRY(piece->Read(column, false));
    SC_TRY(CheckDoubts(*piece, source.columns[column], cells));
    for (const std::uint32_t code : cells.codes) {
      if (code != Cells::kNull)
        ids.push_back(Render(cells.entries[code], source.columns[column].type));
    }
  }
  return ids;
}

Result<std::vector<std::string>> ReadLines(const std::filesystem::path& path,
                                           const std::string& encoding) {
  constexpr std::size_t kBlockBytes = 1 << 20;
  std::string text;
  for (const auto stream = SC_TRY(TextStream::Open(path, encoding)); !stream->has_ended();) {
    text += SC_TRY(stream->Read(kBlockBytes)).text();
  }
  std::vector<std::string> ids;
  for (std::string_view line : absl::StrSplit(absl::StripPrefix(text, kByteOrderMark),
                                              absl::ByAnyChar("\r\n"), absl::SkipWhitespace())) {
    ids.emplace_back(Unpadded(line));
  }
  return ids;
}

}  // namespace

Result<std::vector<std::string>> ReadIds(const std::filesystem::path& path,
                                         const pb::TableSchema& schema,
                                         const std::string& encoding) {
  const Sources sources = SC_TRY(OpenSources({&path, 1}, {.encoding = encoding}, &schema));
  Source& source = *sources.front();
  const std::string& entity = schema.entity().name();
  const auto column = std::ranges::find(source.columns, entity, &SourceColumn::name);
  if (column != source.columns.end()) return ReadColumn(source, column - source.columns.begin());
  if (source.is_csv && source.columns.size() == 1) return ReadLines(path, encoding);
  return Fail(code::kBadData, std::format("{} has no column '{}'", path.string(), entity),
              "Name the column so, or list just one id on each line.");
}

}  // namespace shellcube::load
