#include "cluster/saved/doubts.h"

#include <absl/strings/str_join.h>

#include <format>
#include <ranges>

#include "cluster/rights/id_words.h"
#include "cluster/saved/saved_rows.h"

namespace shellcube::cluster {
namespace {

// Whether the word is only some of the digits of a hash or a UUID, which has any by chance.
bool IsInDigest(std::string_view word, std::string_view value) {
  constexpr std::size_t kLeastLength = 32;  // Of an MD5.
  constexpr std::string_view kDigits = "0123456789abcdefABCDEF-";
  const auto at = static_cast<std::size_t>(word.data() - value.data());
  const std::size_t first = value.find_last_not_of(kDigits, at) + 1;
  const std::string_view run = value.substr(first, value.find_first_not_of(kDigits, at) - first);
  return std::ranges::all_of(word, absl::ascii_isdigit) && run.size() >= kLeastLength &&
         std::ranges::any_of(run, absl::ascii_isalpha);
}

// A function may have put it in an array, a list or JSON, or given it a prefix.
bool Mentions(std::string_view value, std::string_view type, const GoneIds& gone) {
  if (gone.Has(AsId(value, type))) return true;
  const bool is_number = value.find_first_not_of("0123456789.-+e") == std::string_view::npos;
  if (is_number && !type.starts_with("text") && !type.starts_with("character")) return false;
  return std::ranges::any_of(WordsIn(value), [&](std::string_view word) {
    return gone.Has(word) && !IsInDigest(word, value);
  });
}

std::string NameOf(const pb::SavedObject& table, const pb::IdColumn& column) {
  const std::string name = NameInKey(table.key());
  return std::format("{}.{}", name.substr(name.find(' ') + 1), column.name());
}

}  // namespace

Result<bool> AddDoubts(SchemaFiles& files, const pb::State& state, KeysOfColumn keys,
                       pb::SavedObject& table, int first) {
  const int before = table.doubts_size();
  const auto& columns = table.definition().columns();
  for (const pb::IdColumn& column : table.ids().columns()) {
    const std::string doubt = NameOf(table, column);
    if (std::ranges::contains(table.doubts(), doubt)) continue;
    std::vector<GoneIds> all;
    bool is_text_entity = false;
    for (const pb::IdColumn& suspicion : Suspicions(column, state)) {
      WithdrawalKeys gone = SC_TRY(keys(suspicion));
      if (gone.empty()) continue;
      all.emplace_back(suspicion, std::move(gone));
      is_text_entity |=
          suspicion.entity().name() == column.name() && suspicion.entity().type() == pb::TYPE_TEXT;
    }
    const auto place = std::ranges::find(columns, column.name(), &pb::Shared::Column::name);
    if (all.empty() || place == columns.end()) continue;
    // A uuid has lost its id's spelling, which the lists of the withdrawn go by.
    const bool is_respelt = is_text_entity && place->type() == "uuid";
    std::int64_t found = 0;
    for (const pb::SavedPart& part : table.parts() | std::views::drop(first)) {
      const PartRows rows = SC_TRY(ReadPart(files, table, part));
      const std::int64_t count = std::ranges::count_if(rows->rows(), [&](const auto& row) {
        const std::string& value = row.values(static_cast<int>(place - columns.begin()));
        if (is_respelt) return !value.empty();
        return std::ranges::any_of(
            all, [&](const GoneIds& gone) { return Mentions(value, place->type(), gone); });
      });
      found += part.is_removal() ? -count : count;
    }
    if (found > 0) table.add_doubts(doubt);
  }
  return table.doubts_size() != before;
}

Result<std::vector<std::string>> FindDoubts(net::Network& network, const pb::State& state,
                                            KeysOfColumn keys) {
  std::vector<std::string> names;
  Sections sections(network);
  for (const pb::SavedSchema& schema : state.saved()) {
    if (schema.doubts().empty()) continue;
    const SectionPtr section = SC_TRY(sections.Of(state, schema.token()));
    SchemaFiles files(network, state, schema.token());
    for (pb::SavedObject table : section->objects()) {
      if (table.doubts().empty()) continue;
      table.clear_doubts();
      SC_TRY(AddDoubts(files, state, keys, table));
      names.insert(names.end(), table.doubts().begin(), table.doubts().end());
    }
  }
  return names;
}

Result<std::vector<std::string>> DoubtedColumns(net::Network& network, const pb::State& state,
                                                const pb::ColumnSchema& entity) {
  const auto is_of_entity = [&](const pb::IdColumn& suspicion) {
    return IsSameEntity(suspicion.entity(), entity);
  };
  std::vector<std::string> names;
  Sections sections(network);
  for (const pb::SavedSchema& schema : state.saved()) {
    const SectionPtr section = SC_TRY(sections.Of(state, schema.token()));
    for (const pb::SavedObject& table : section->objects()) {
      for (const pb::IdColumn& column : table.ids().columns()) {
        if (!table.parts().empty() && std::ranges::any_of(Suspicions(column, state), is_of_entity))
          names.push_back(NameOf(table, column));
      }
    }
  }
  return names;
}

Error DoubtError(std::span<const std::string> columns) {
  return Fail(code::kInvalid,
              std::format("values that may be withdrawn ids are in {}, and nothing "
                          "says whether they are ids there",
                          absl::StrJoin(columns, ", ")),
              std::format(
                  "The owner or the administrator must say: SECURITY LABEL FOR shellcube ON "
                  "COLUMN {} IS 'no ids', or IS the fact table's name, which deletes the rows.",
                  columns.front()))
      .error();
}

}  // namespace shellcube::cluster
