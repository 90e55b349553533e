#include "load/erasure/padded_ids.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <format>
#include <set>

#include "load/cells.h"
#include "load/commit/stored.h"
#include "load/csv/csv_dialect.h"
#include "load/erasure/withdrawn_lists.h"
#include "schema/labels.h"

namespace shellcube::load {
namespace {

constexpr std::string_view kSeparators = ",;| \t\r\n";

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

// The ids that it might hold, were it a list or a row. Any of its separators may belong to the ids
// themselves, so it is cut at each choice of them.
std::vector<std::string> PiecesOf(std::string_view id) {
  std::vector<std::string> choices;
  for (const char c : kSeparators) {
    if (!id.contains(c)) continue;
    for (const std::string& others : std::vector(choices)) choices.push_back(others + c);
    choices.emplace_back(1, c);
  }
  std::vector<std::string> pieces;
  for (const std::string& chosen : choices) {
    for (const std::string_view piece : absl::StrSplit(id, absl::ByAnyChar(chosen)))
      pieces.push_back(Loose(piece));
  }
  std::erase(pieces, "");
  return pieces;
}

std::int64_t KeyOfText(std::string_view id) { return cluster::WithdrawalKey(id).value_or(0); }

struct Known {
  // For each listed id without its spaces, the spellings that have facts.
  absl::flat_hash_map<std::string, std::vector<std::string>> spellings;
  absl::flat_hash_map<std::string, std::string> alike;  // By its Loose form, one that has facts.
  std::vector<WithdrawnList> lists;                     // Of each table.
  bool has_padded_ids = false;
  std::set<char> separators;  // Those that are inside ids of the tables.

  // One that has facts, and that `bare` joins to more text as none of the tables' ids does.
  [[nodiscard]] std::string_view IdWithin(std::string_view bare) const {
    const auto is_foreign = [&](char c) { return bare.contains(c) && !separators.contains(c); };
    if (std::ranges::none_of(kSeparators, is_foreign)) return {};
    for (const std::string& piece : PiecesOf(bare)) {
      if (!alike.at(piece).empty()) return alike.at(piece);
    }
    return {};
  }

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
    const auto search = [&](const pb::File&, const pb::DictionaryDelta& delta) {
      for (const pb::ColumnDelta& column : delta.columns()) {
        if (column.id() != table.schema().entity().id()) continue;
        for (const std::string_view id : schema::SplitLabels(column.labels())) {
          const std::string bare = Bare(id);
          has_padded_ids |= bare != id;
          for (const char c : kSeparators) {
            if (bare.contains(c)) separators.insert(c);
          }
          if (const auto found = spellings.find(bare); found != spellings.end()) {
            found->second.emplace_back(id);
          }
          if (const auto found = alike.find(Loose(id)); found != alike.end()) found->second = id;
        }
      }
      return Status();
    };
    return ForEachDelta(files, SoleShard(table, pb::SHARD_KIND_DICTIONARY), search);
  }
};

Result<Known> Look(const Session& session, std::span<const TableId> tables,
                   std::span<const std::string> listed) {
  Known known;
  for (const std::string& id : listed) {
    known.spellings[Bare(id)];
    known.alike[Loose(id)];
    for (const std::string& piece : PiecesOf(Bare(id))) known.alike[piece];
  }
  const cluster::SnapshotPtr latest = SC_TRY(session.Reach());
  cluster::Files files(session.cluster.network(), latest->state.nodes());
  for (const pb::Table& table : latest->state.tables()) {
    const bool is_live = std::ranges::contains(tables, TableId{table.id()});
    if (!is_live && !std::ranges::contains(tables, TableId{table.origin()})) continue;
    SC_TRY(known.Read(files, table));
    if (is_live) known.lists.push_back(SC_TRY(FetchList(files, table)));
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
                                               std::span<const std::string> listed) {
  const Known known = SC_TRY(session.Persist<Known>([&] { return Look(session, tables, listed); }));
  std::vector<std::string> ids;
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
    } else if (const std::string_view inner = known.IdWithin(bare);
               !inner.empty() && !known.HasLeft(bare)) {
      return Fail(code::kBadData,
                  std::format("the id {} has no facts, but {} has, which is a part of it",
                              Excerpt(id), Excerpt(inner)),
                  "Give each id as an argument or a line of its own. Nobody has been withdrawn.");
    } else {
      ids.emplace_back(bare);
      // With no facts to go by, a later batch may have either.
      if (bare != id && twins.empty() && !known.HasLeft(bare)) ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace shellcube::load
