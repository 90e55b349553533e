#include "load/erasure/padded_ids.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <format>

#include "cluster/transfer/deltas.h"
#include "load/cells.h"
#include "load/csv/csv_dialect.h"
#include "load/erasure/hidden_ids.h"
#include "load/erasure/withdrawn_lists.h"

namespace shellcube::load {
namespace {

// Quotes that follow a space have yet to be taken off.
std::string Bare(std::string_view id) {
  return absl::StripLeadingAsciiWhitespace(id) != id ? Unpadded(id)
                                                     : std::string(absl::StripAsciiWhitespace(id));
}

// Without what pasting leaves around an id, or a keyboard changes in it.
std::string Loose(std::string_view id) {
  // The last are a no-break space, a zero-width one, a byte order mark and curly quotes.
  static constexpr auto kDebris =
      std::to_array<std::string_view>({" ", "\t", ",", ";", "'", "\"", "\u00a0", "\u200b", "\ufeff",
                                       "\u2018", "\u2019", "\u201c", "\u201d"});
  const auto strip = [&](std::string_view debris) {
    return absl::ConsumePrefix(&id, debris) || absl::ConsumeSuffix(&id, debris);
  };
  while (std::ranges::any_of(kDebris, strip)) {
  }
  return absl::AsciiStrToLower(id);
}

std::int64_t KeyOfText(std::string_view id) { return cluster::WithdrawalKey(id).value_or(0); }

struct Known {
  // For each listed id without its spaces, the spellings that have facts.
  absl::flat_hash_map<std::string, std::vector<std::string>> spellings;
  absl::flat_hash_map<std::string, std::string> alike;  // By its Loose form, one that has facts.
  std::vector<WithdrawnList> lists;                     // Of each table.
  bool has_padded_ids = false;

  // Whether an earlier withdrawal was meant for all the tables, though it may have been cut short.
  [[nodiscard]] bool HasLeft(std::string_view id) const {
    const std::int64_t key = KeyOfText(id);
    return std::ranges::all_of(lists, [&](const auto& list) { return list.all.contains(key); }) ||
           std::ranges::any_of(
               lists, [&](const auto& list) { return list.from_every_table.contains(key); });
  }

  // Whether it is, or was before its purge, an id as the tables write it. Spaces that may be stray
  // are never listed without the bare id.
  [[nodiscard]] bool IsStored(std::string_view id, std::string_view bare) const {
    return std::ranges::contains(spellings.at(bare), id) ||
           std::ranges::any_of(lists, [&](const WithdrawnList& list) {
             return list.all.contains(KeyOfText(id)) && !list.all.contains(KeyOfText(bare));
           });
  }

  [[nodiscard]] bool ListsBoth(std::string_view id, std::string_view bare) const {
    return std::ranges::any_of(lists, [&](const WithdrawnList& list) {
      return list.all.contains(KeyOfText(id)) && list.all.contains(KeyOfText(bare));
    });
  }

  Status Read(cluster::Files& files, const pb::Table& table) {
    return ForEachTextId(files, table, [&](std::string_view id) {
      const std::string bare = Bare(id);
      has_padded_ids |= bare != id;
      if (const auto found = spellings.find(bare); found != spellings.end())
        found->second.emplace_back(id);
      if (const auto found = alike.find(Loose(id)); found != alike.end()) found->second = id;
    });
  }
};

Result<Known> Look(const Session& session, std::span<const TableId> tables,
                   std::span<const std::string> listed) {
  Known known;
  for (const std::string& id : listed) {
    known.spellings[Bare(id)];
    known.alike[Loose(id)];
  }
  const cluster::SnapshotPtr latest = SC_TRY(session.Reach());
  cluster::Files files(session.cluster.network(), latest->state.nodes());
  for (const pb::Table* table : WithFrozenCopies(latest->state, tables)) {
    SC_TRY(known.Read(files, *table));
    if (std::ranges::contains(tables, TableId{table->id()}))
      known.lists.push_back(SC_TRY(FetchList(files, *table)));
  }
  return known;
}

std::unexpected<Error> Twins(std::string_view listed, std::string_view stored,
                             std::string_view how = "spaces") {
  return Fail(code::kBadData,
              std::format("the id {} has no facts, but {} has, which differs only in {}",
                          Excerpt(listed), Excerpt(stored), how),
              "Write each id as the table has it. Nobody has been withdrawn.");
}

}  // namespace

Result<std::vector<std::string>> SettlePadding(const Session& session,
                                               std::span<const TableId> tables,
                                               std::span<const std::string> listed,
                                               std::span<const std::string> literal) {
  const Known known = SC_TRY(session.Persist<Known>([&] { return Look(session, tables, listed); }));
  std::vector<std::string> ids;
  std::vector<std::string> strangers;
  std::vector<std::string> barred;  // A repeat must succeed, and these may have had facts.
  for (const std::string& id : listed) {
    const std::string bare = Bare(id);
    const std::vector<std::string>& twins = known.spellings.at(bare);
    // An earlier use of the list proves nothing, but an id in another case may have been real.
    const std::string& alike = known.alike.at(Loose(id));
    if (twins.empty() && !alike.empty() &&
        !(absl::EqualsIgnoreCase(bare, Bare(alike)) &&
          (known.HasLeft(id) || known.HasLeft(bare)))) {
      return Twins(id, alike, "case, quotes, separators or spaces");
    }
    if (twins.empty() && !std::ranges::contains(literal, bare, Bare))
      (known.HasLeft(id) || known.HasLeft(bare) ? barred : strangers).push_back(bare);
    if (known.IsStored(id, bare) || known.HasLeft(id)) {
      ids.push_back(id);
      if (bare == id) continue;
      if (known.HasLeft(bare)) {
        ids.push_back(bare);
      } else if (known.ListsBoth(id, bare) && !twins.empty() && !std::ranges::contains(twins, id)) {
        return Twins(id, twins.front());
      }
    } else if (known.has_padded_ids && !twins.empty()) {
      return Twins(id, twins.front());
    } else {
      ids.emplace_back(bare);
      // With no facts to go by, a later batch may have either.
      if (bare != id && twins.empty() && !known.HasLeft(bare)) ids.push_back(id);
    }
  }
  if (const auto hidden = SC_TRY(FindHiddenId(session, tables, strangers))) {
    return Fail(code::kBadData, *hidden,
                "Give each id as the table has it, as an argument or a line of plain text. If this "
                "is another person's id, pass it to --label too. Nobody has been withdrawn.");
  }
  if (const auto hidden = SC_TRY(FindHiddenId(session, tables, barred)))
    session.tell(std::format("warning: {}. That one is not withdrawn by it.", *hidden));
  return ids;
}

}  // namespace shellcube::load
