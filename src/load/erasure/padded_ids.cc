#include "load/erasure/padded_ids.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <format>

#include "load/cells.h"
#include "load/commit/stored.h"
#include "load/csv/csv_dialect.h"
#include "schema/labels.h"

namespace shellcube::load {
namespace {

// Quotes that follow a space have yet to be taken off.
std::string Bare(std::string_view id) {
  return absl::StripLeadingAsciiWhitespace(id) != id ? Unpadded(id)
                                                     : std::string(absl::StripAsciiWhitespace(id));
}

struct Known {
  // For each listed id without its spaces, the spellings that have facts.
  absl::flat_hash_map<std::string, std::vector<std::string>> spellings;
  absl::flat_hash_set<std::int64_t> withdrawn;
  bool has_padded_ids = false;

  [[nodiscard]] bool Has(std::string_view id, std::string_view bare) const {
    return withdrawn.contains(cluster::WithdrawalKey(id).value_or(0)) ||
           std::ranges::contains(spellings.at(bare), id);
  }

  Status Read(cluster::Files& files, const pb::Table& table) {
    const auto search = [&](const pb::File&, const pb::DictionaryDelta& delta) {
      for (const pb::ColumnDelta& column : delta.columns()) {
        if (column.id() != table.schema().entity().id()) continue;
        for (const std::string_view id : schema::SplitLabels(column.labels())) {
          const std::string bare = Bare(id);
          has_padded_ids |= bare != id;
          if (const auto found = spellings.find(bare); found != spellings.end()) {
            found->second.emplace_back(id);
          }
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
  for (const std::string& id : listed) known.spellings[Bare(id)];
  const cluster::SnapshotPtr latest = SC_TRY(session.Reach());
  cluster::Files files(session.cluster.network(), latest->state.nodes());
  for (const pb::Table& table : latest->state.tables()) {
    const bool is_live = std::ranges::contains(tables, TableId{table.id()});
    if (!is_live && !std::ranges::contains(tables, TableId{table.origin()})) continue;
    SC_TRY(known.Read(files, table));
    if (!is_live) continue;
    known.withdrawn.merge(
        SC_TRY(FetchWithdrawn(files, SoleShard(table, pb::SHARD_KIND_WITHDRAWN))));
  }
  return known;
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
    if (known.Has(id, bare)) {
      ids.push_back(id);
    } else if (known.has_padded_ids && !twins.empty()) {
      return Fail(code::kBadData,
                  std::format("the id {} has no facts, but {} has, which differs only in spaces",
                              Excerpt(id), Excerpt(twins.front())),
                  "Write each id as the table has it. Nobody has been withdrawn.");
    } else {
      ids.emplace_back(bare);
      // With no facts to go by, a later batch may have either.
      if (bare != id && !known.Has(bare, bare)) ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace shellcube::load
