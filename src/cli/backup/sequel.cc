#include "cli/backup/sequel.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <ranges>
#include <vector>

#include "backup/lineage.h"
#include "cli/quantities.h"
#include "cluster/snapshot.h"

namespace shellcube::cli {
namespace {

Status CheckNoneIsDoubtful(const backup::LaterErasures& erasures, const pb::Backup& chosen) {
  std::vector<std::string> counts;
  for (const auto& [index, table] : std::views::enumerate(chosen.tables())) {
    const std::size_t count = erasures.of(static_cast<int>(index)).Undecided().size();
    if (count != 0)
      counts.push_back(std::format("{} in {}", Counted(count, "id"), table.schema().name()));
  }
  if (counts.empty()) return {};
  return Fail(
      code::kInvalid,
      std::format(
          "withdrawals from other tables may or may not be meant for {}. They were made from "
          "tables that the backups never had or whose ids have another type, or by a release that "
          "didn't record --only",
          absl::StrJoin(counts, " and ")),
      "Nothing was restored. Find them in logs/changes.jsonl, and add "
      "'--doubtful-withdrawals apply' if those people left every study, or "
      "'--doubtful-withdrawals ignore' if it was a trial, other people or --only.");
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

Result<Sequel> ReadSequel(const backup::BackupFolder& folder, const pb::Backup& chosen,
                          std::span<const backup::BackupFolder::Manifest> later,
                          std::vector<pb::Backup> notices) {
  auto erasures = SC_TRY(backup::LaterErasures::After(folder, chosen));
  Sequel sequel{.latest = chosen, .erasures = std::move(erasures)};
  const auto take = [&](backup::BackupFolder::Manifest manifest) -> Status {
    sequel.latest = SC_TRY(folder.ReadManifest(manifest));
    if (sequel.latest.cluster() != chosen.cluster())
      return Fail(code::kInvalid, "that is another cluster's backup");
    return sequel.erasures.Add(sequel.latest);
  };
  for (const backup::BackupFolder::Manifest manifest : later) {
    if (const Status taken = take(manifest); !taken) {
      return Fail(
          taken.error().sqlstate,
          std::format(
              "what was withdrawn, retracted or revoked up to epoch {} is unknown, since {}",
              manifest.epoch, taken.error().cause),
          "Nothing was restored. Use another copy of the folder, or see \"A damaged folder\" in "
          "docs/guide/backup.md.");
    }
  }
  std::erase_if(notices, [&](const pb::Backup& notice) {
    return notice.cluster() != chosen.cluster() ||
           backup::Descends(sequel.latest, notice.lineage());
  });
  for (const pb::Backup& notice : notices) SC_TRY(sequel.erasures.Add(notice));
  sequel.notices = std::move(notices);
  for (const pb::Table& table : cluster::LiveTables(chosen)) {
    if (backup::Successor(table, sequel.latest) == nullptr)
      sequel.outdated.insert(table.schema().name());
  }
  return sequel;
}

Status AddCluster(std::string_view id, const pb::State& state, const pb::Backup& chosen,
                  std::optional<backup::Doubtful> choice, Sequel& sequel) {
  const auto is_of_backups = [&](const pb::ErasureRecord& dropped) {
    return std::ranges::any_of(sequel.erasures.records(),
                               std::bind_front(load::IsSameTable, std::cref(dropped)));
  };
  const bool has_restored =
      std::ranges::contains(state.restores(), chosen.cluster(), &pb::Restore::cluster);
  const bool has_dropped = std::ranges::any_of(state.dropped_tables(), is_of_backups);
  sequel.is_own_past = id == chosen.cluster() &&
                       (chosen.has_lineage() ? backup::Descends(state, chosen) : has_dropped);
  sequel.cluster_had_tables = sequel.is_own_past || has_dropped || has_restored;
  sequel.is_complete = sequel.is_own_past && backup::Descends(state, sequel.latest) &&
                       std::ranges::none_of(state.dropped_tables(), &pb::ErasureRecord::is_partial);
  for (const pb::Table& table : cluster::LiveTables(chosen)) {
    if (WasMadeAgain(state, table)) sequel.outdated.insert(table.schema().name());
    const auto last = std::ranges::find_last(state.dropped_tables(), table.schema().name(),
                                             &pb::ErasureRecord::table);
    if (!last.empty() && load::IsSameTable(last.front(), load::IdentityOf(table)))
      sequel.last_seen.push_back(last.front());
  }

  const auto is_foreign = [&](const pb::ErasureRecord& dropped) {
    return !sequel.is_own_past && !is_of_backups(dropped);
  };
  // An earlier restore has settled that.
  const auto is_unrelated = [&](const pb::ErasureRecord& dropped) {
    return is_foreign(dropped) && std::ranges::any_of(dropped.unrelated(), is_of_backups);
  };
  std::vector<pb::ErasureRecord> records;
  std::ranges::remove_copy_if(state.dropped_tables(), std::back_inserter(records), is_unrelated);
  sequel.erasures.AddDropped(records, is_foreign);
  if (!choice) SC_TRY(CheckNoneIsDoubtful(sequel.erasures, chosen));
  sequel.erasures.Resolve(choice.value_or(backup::Doubtful::kApply));

  const bool ignores_foreign =
      choice ? *choice == backup::Doubtful::kIgnore : !sequel.cluster_had_tables;
  for (const auto& [index, dropped] : std::views::enumerate(state.dropped_tables())) {
    if (ignores_foreign ? is_foreign(dropped) : is_unrelated(dropped))
      sequel.unrelated.push_back(static_cast<int>(index));
  }

  load::ErasureRecords later = sequel.erasures.records();
  if (sequel.is_own_past) later.MergeFrom(state.dropped_tables());
  sequel.retractions = backup::FindLaterRetractions(chosen, later, state.dropped_tables());
  return {};
}

}  // namespace shellcube::cli
