#include "cluster/saved/doubts.h"

#include <absl/strings/str_join.h>

#include <format>
#include <ranges>

#include "cluster/rights/id_words.h"
#include "cluster/saved/saved_rows.h"

namespace shellcube::cluster {
namespace {

// Half of an MD5 in hexadecimal. Codes and words are shorter, or have no digits.
constexpr int kLeastDigestLength = 16;

// It may be anybody's, since a hash can have a salt.
bool MayBeDigest(std::string_view value, std::string_view type) {
  if (value.empty()) return false;
  if (type.starts_with("uuid") || type.starts_with("bytea")) return true;
  const auto are_joined = [](char a, char b) {
    return absl::ascii_isalnum(a) && absl::ascii_isalnum(b);
  };
  return std::ranges::any_of(value | std::views::chunk_by(are_joined), [](const auto run) {
    return std::ranges::ssize(run) >= kLeastDigestLength &&
           std::ranges::any_of(run, absl::ascii_isdigit) &&
           std::ranges::any_of(run, absl::ascii_isalpha);
  });
}

// A function may have put it in an array, a list or JSON, given it a prefix, or hashed it.
bool Mentions(std::string_view value, std::string_view type, const GoneIds& gone) {
  if (gone.Has(AsId(value, type))) return true;
  const bool is_number = value.find_first_not_of("0123456789.-+e") == std::string_view::npos;
  if (is_number && !type.starts_with("text") && !type.starts_with("character")) return false;
  return MayBeDigest(value, type) ||
         std::ranges::any_of(WordsIn(value), [&](std::string_view word) { return gone.Has(word); });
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
    for (const pb::IdColumn& suspicion : Suspicions(column, state)) {
      WithdrawalKeys gone = SC_TRY(keys(suspicion));
      if (!gone.empty()) all.emplace_back(suspicion, std::move(gone));
    }
    const auto place = std::ranges::find(columns, column.name(), &pb::Shared::Column::name);
    if (all.empty() || place == columns.end()) continue;
    std::int64_t found = 0;
    for (const pb::SavedPart& part : table.parts() | std::views::drop(first)) {
      const PartRows rows = SC_TRY(ReadPart(files, table, part));
      const std::int64_t count = std::ranges::count_if(rows->rows(), [&](const auto& row) {
        const std::string& value = row.values(static_cast<int>(place - columns.begin()));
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
              std::format("values that may be withdrawn or hashed ids are in {}, and nothing "
                          "says whether they are ids there",
                          absl::StrJoin(columns, ", ")),
              std::format(
                  "The owner or the administrator must say: SECURITY LABEL FOR shellcube ON "
                  "COLUMN {} IS 'no ids', or IS the fact table's name, which deletes the rows. "
                  "Drop a column of hashed ids.",
                  columns.front()))
      .error();
}

}  // namespace shellcube::cluster
