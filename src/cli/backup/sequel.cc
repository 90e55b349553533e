#include "cli/backup/sequel.h"

#include <algorithm>
#include <format>
#include <ranges>
#include <vector>

#include "cli/backup/lineage.h"
#include "cluster/snapshot.h"

namespace shellcube::cli {
namespace {

std::size_t CountWithdrawn(const LaterErasures& erasures, const pb::Backup& chosen) {
  std::size_t count = 0;
  for (int index = 0; index < chosen.tables_size(); ++index) {
    count += erasures.of(index).Withdrawn().size();
  }
  return count;
}

// Whether the last table of that name that the cluster dropped, after this one, was another.
bool WasMadeAgain(const pb::State& state, const pb::Table& table) {
  const pb::ErasureRecord identity = load::IdentityOf(table);
  const auto last =
      std::ranges::find_last(state.dropped_tables(), identity.table(), &pb::ErasureRecord::table);
  return !last.empty() && !load::IsSameTable(last.front(), identity) &&
         std::ranges::any_of(state.dropped_tables(), std::bind_front(load::IsSameTable, identity));
}

}  // namespace

Result<Sequel> ReadSequel(const BackupFolder& folder, const pb::Backup& chosen,
                          std::span<const BackupFolder::Manifest> later) {
  Sequel sequel{.latest = chosen, .erasures = SC_TRY(LaterErasures::After(folder, chosen))};
  const auto take = [&](BackupFolder::Manifest manifest) -> Status {
    sequel.latest = SC_TRY(folder.ReadManifest(manifest));
    return sequel.erasures.Add(sequel.latest);
  };
  for (const BackupFolder::Manifest manifest : later) {
    if (const Status taken = take(manifest); !taken) {
      return Fail(
          taken.error().sqlstate,
          std::format(
              "what was withdrawn, retracted or revoked up to epoch {} is unknown, since {}",
              manifest.epoch, taken.error().cause),
          "Nothing was restored. Use another copy of the folder, or see \"A damaged folder\" in "
          "docs/backup.md.");
    }
  }
  for (const pb::Table& table : cluster::LiveTables(chosen)) {
    if (Successor(table, sequel.latest) == nullptr) sequel.outdated.insert(table.schema().name());
  }
  return sequel;
}

Status AddCluster(std::string_view id, const pb::State& state, const pb::Backup& chosen,
                  Sequel& sequel) {
  const auto is_of_backups = [&](const pb::ErasureRecord& dropped) {
    return std::ranges::any_of(sequel.erasures.records(),
                               std::bind_front(load::IsSameTable, std::cref(dropped)));
  };
  const bool has_restored =
      std::ranges::contains(state.restores(), chosen.cluster(), &pb::Restore::cluster);
  const bool has_dropped = std::ranges::any_of(state.dropped_tables(), is_of_backups);
  sequel.is_own_past =
      id == chosen.cluster() && (chosen.has_lineage() ? Descends(state, chosen) : has_dropped);
  sequel.cluster_had_tables = sequel.is_own_past || has_dropped || has_restored;
  sequel.is_complete = sequel.is_own_past && Descends(state, sequel.latest) &&
                       std::ranges::none_of(state.dropped_tables(), &pb::ErasureRecord::is_partial);
  for (const pb::Table& table : cluster::LiveTables(chosen)) {
    if (WasMadeAgain(state, table)) sequel.outdated.insert(table.schema().name());
  }

  std::vector<pb::ErasureRecord> records;
  for (const auto& [index, dropped] : std::views::enumerate(state.dropped_tables())) {
    // Only the clock orders two histories. What ended before the backup is no later removal.
    const bool is_older =
        dropped.dropped_unix_s() != 0 && dropped.dropped_unix_s() < chosen.taken_unix_s();
    if (sequel.is_own_past || !is_older || is_of_backups(dropped)) records.push_back(dropped);
    if (!sequel.is_own_past && !is_of_backups(dropped) && (is_older || !sequel.cluster_had_tables))
      sequel.unrelated.push_back(static_cast<int>(index));
  }
  const std::size_t before = CountWithdrawn(sequel.erasures, chosen);
  sequel.erasures.AddDropped(records);
  if (sequel.cluster_had_tables || CountWithdrawn(sequel.erasures, chosen) == before) return {};
  return Fail(code::kInvalid,
              "the cluster has withdrawn participants from tables that the backups never had, and "
              "they may or may not be the backup's participants",
              "Restore into a new cluster. Repeat those withdrawals there, unless they were a "
              "trial: logs/changes.jsonl lists them.");
}

}  // namespace shellcube::cli
