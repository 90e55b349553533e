#include "cli/backup/restore_tables.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <print>
#include <ranges>

#include "backup/erase_again.h"
#include "base/file_digest.h"
#include "cluster/commit/commit_rules.h"
#include "cluster/commit/standby.h"
#include "cluster/derived/tables.h"
#include "cluster/erasure/marking.h"
#include "cluster/erasure/marks.h"
#include "cluster/erasure/releases.h"
#include "cluster/placement/placement.h"
#include "load/erasure/erase.h"
#include "load/erasure/records.h"

namespace shellcube::cli {
namespace {

// Analysts' tables go with their users, so they are the latest backup's, and keep their ids. One
// that an analyst has made or changed in this cluster stays. Only the others have a first epoch,
// which is that of their restore.
void TakeDerived(const Sequel& sequel, pb::State& state) {
  erase_if(*state.mutable_tables(),
           [](const pb::Table& own) { return own.has_derived() && own.first_epoch() != 0; });
  for (const pb::Table& saved : cluster::DerivedTables(sequel.latest)) {
    if (std::ranges::none_of(cluster::DerivedTables(state), [&](const pb::Table& own) {
          return own.id() == saved.id() || (own.schema().name() == saved.schema().name() &&
                                            own.derived().owner() == saved.derived().owner());
        })) {
      (*state.add_tables() = saved).set_first_epoch(state.epoch() + 1);
    } else {
      std::println(stderr, "note: the cluster keeps its own table {}", saved.schema().name());
    }
  }
}

// A release may have been dropped to be rid of a batch, so it stays dropped. The cluster's others
// stay, without the tables that it has dropped.
Status AddReleases(const pb::State& base, const pb::Backup& backup, const Sequel& sequel,
                   pb::State& state) {
  const auto has = [](const auto& releases, const pb::Release& release) {
    return std::ranges::any_of(releases,
                               std::bind_front(cluster::IsSameRelease, std::cref(release)));
  };
  *state.mutable_releases() = backup.releases();
  for (const pb::Release& release : backup.releases()) {
    // Up to 0.3.0, a cluster kept no record of the releases that it dropped.
    const bool was_dropped = !has(base.releases(), release) &&
                             (sequel.is_own_past || has(base.dropped_releases(), release));
    if (was_dropped || !has(sequel.latest.releases(), release)) {
      cluster::DropRelease(state, release.name());
    }
  }
  for (const pb::Release& own : base.releases()) {
    if (has(backup.releases(), own) || has(sequel.latest.dropped_releases(), own)) continue;
    if (cluster::FindRelease(state, own.name())) {
      return Fail(code::kDuplicate,
                  std::format("the cluster has another release named {}", own.name()),
                  "Drop it first, or restore into a new cluster.");
    }
    *state.add_releases() = own;
  }
  for (const pb::Release& dropped : sequel.latest.dropped_releases()) {
    if (!has(state.dropped_releases(), dropped)) *state.add_dropped_releases() = dropped;
  }
  return {};
}

// One table is in those of its releases that the cluster has, and brings no other.
void LeaveOtherReleases(const pb::State& base, pb::Backup& backup) {
  pb::State alone;
  alone.mutable_tables()->Swap(backup.mutable_tables());
  *alone.mutable_releases() = backup.releases();
  for (const pb::Release& release : backup.releases()) {
    if (std::ranges::none_of(base.releases(),
                             std::bind_front(cluster::IsSameRelease, std::cref(release)))) {
      cluster::DropRelease(alone, release.name());
    }
  }
  backup.mutable_tables()->Swap(alone.mutable_tables());
}

// So that a trial's withdrawals take nobody from what is shared of the restored tables.
void MarkUnrelated(const pb::Backup& backup, const Sequel& sequel, pb::State& state) {
  for (const int index : sequel.unrelated) {
    if (index >= state.dropped_tables_size()) continue;  // It is of a present table.
    pb::ErasureRecord& dropped = *state.mutable_dropped_tables(index);
    for (const pb::Table& table : cluster::LiveTables(backup)) {
      const pb::ErasureRecord identity = load::IdentityOf(table);
      if (!dropped.withdrawn().empty() &&
          cluster::IsSameEntity(dropped.entity(), identity.entity()) &&
          std::ranges::none_of(dropped.unrelated(), std::bind_front(load::IsSameTable, identity))) {
        *dropped.add_unrelated() = identity;
      }
    }
  }
}

// So that `create`, shared tables and later restores know who left the tables that are not back,
// and so that later restores know what has left the others since the backup.
void AddRecords(const pb::Backup& backup, const Sequel& sequel, Scope scope, pb::State& state) {
  for (pb::ErasureRecord record : sequel.erasures.records()) {
    if (scope == Scope::kOneTable && record.table() != backup.tables(0).schema().name()) continue;
    const auto is_back = [&](const pb::Table& table) {
      pb::ErasureRecord saved = load::IdentityOf(table);
      if (!load::IsSameTable(record, saved)) return false;
      load::RecordRemovals(table, saved);
      // The table takes these in.
      *saved.mutable_withdrawn() = record.withdrawn();
      return load::HasRemovals(saved, record);
    };
    const auto is_known = [&](const auto& own) { return load::Supersedes(own, record); };
    if (record.dropped_epoch() == 0) {
      if (record.withdrawn().empty() && record.retracted().empty() && record.batches().empty() &&
          record.column_changes().empty()) {
        continue;
      }
      if (std::ranges::any_of(cluster::LiveTables(backup), is_back)) continue;
      record.set_dropped_epoch(state.epoch() + 1);
    }
    if (std::ranges::none_of(state.dropped_tables(), is_known)) {
      load::AddRecord(*state.mutable_dropped_tables(), record);
    }
  }
}

// It changes whenever anybody is withdrawn, or a table is dropped.
std::string WhoHasLeft(const pb::State& state) {
  std::string lists;
  for (const pb::Table& table : cluster::LiveTables(state)) {
    for (const pb::File& file : cluster::SoleShard(table, pb::SHARD_KIND_WITHDRAWN).files())
      lists += DigestOf(file).Hex();
  }
  for (const pb::ErasureRecord& dropped : state.dropped_tables())
    lists += dropped.SerializeAsString();
  return lists;
}

}  // namespace

Status Narrow(pb::Backup& backup, const std::string& table) {
  std::vector<std::string> names;
  std::uint32_t id = 0;
  for (const pb::Table& saved : cluster::LiveTables(backup)) {
    names.push_back(saved.schema().name());
    if (names.back() == table) id = saved.id();
  }
  if (id == 0) {
    return Fail(code::kNotFound,
                std::format("the backup of epoch {} has no table '{}'", backup.epoch(), table),
                std::format("It has {}.", names.empty() ? "none" : absl::StrJoin(names, ", ")));
  }
  erase_if(*backup.mutable_tables(),
           [&](const pb::Table& saved) { return saved.id() != id && saved.origin() != id; });
  erase_if(*backup.mutable_shapes(), [&](const pb::Shapes& log) { return log.table() != id; });
  return {};
}

void KeepPlaces(const pb::State& base, pb::State& state) {
  const auto own = cluster::IndexShards(base);
  for (pb::Shard& shard : cluster::MutableShardsOf(state)) {
    if (const auto found = own.find(cluster::IdOf(shard.key())); found != own.end())
      *shard.mutable_homes() = found->second->homes();
  }
  cluster::KeepHolders(base, state);
}

void ForgetOutdone(const Sequel& sequel, pb::State& state) {
  erase_if(*state.mutable_dropped_tables(), [&](const pb::ErasureRecord& own) {
    return std::ranges::any_of(sequel.erasures.records(), [&](const pb::ErasureRecord& saved) {
      return saved.dropped_epoch() == 0 && load::IsSameTable(saved, own) &&
             load::Supersedes(saved, own);
    });
  });
}

Prepared WithTables(const pb::State& base, const pb::Backup& backup, Scope scope) {
  Prepared prepared{.state = base};
  pb::State& state = prepared.state;
  state.set_epoch(std::max(base.epoch(), backup.epoch()));
  if (scope == Scope::kRefresh)
    erase_if(*state.mutable_tables(), [](const pb::Table& own) { return !own.has_derived(); });
  // To the gateways, a table that keeps its id has only had some loads and alters.
  for (const pb::Table& saved : backup.tables()) {
    if (saved.has_derived()) continue;
    const pb::Table* own = cluster::FindTable(base, saved.schema().name());
    const bool stays = scope == Scope::kRefresh && cluster::IsLive(saved) && own != nullptr &&
                       load::IsSameTable(load::IdentityOf(*own), load::IdentityOf(saved));
    if (!stays) state.set_last_table_id(state.last_table_id() + 1);
    prepared.ids[saved.id()] = TableId{stays ? own->id() : state.last_table_id()};
  }
  for (const pb::Table& saved : backup.tables()) {
    if (saved.has_derived()) continue;
    pb::Table& table = *state.add_tables() = saved;
    table.set_id(std::to_underlying(prepared.ids[saved.id()]));
    if (saved.origin() != 0) table.set_origin(std::to_underlying(prepared.ids[saved.origin()]));
    for (pb::Shard& shard : *table.mutable_shards()) shard.mutable_key()->set_table(table.id());
  }
  return prepared;
}

Result<Prepared> Prepare(net::Network& network, const cluster::Change& change,
                         const backup::BackupFolder& folder, const pb::Backup& backup,
                         const Sequel& sequel, Scope scope, RightsOf whose) {
  const pb::State& base = change.base()->state;
  pb::Backup wanted = backup;
  if (scope == Scope::kOneTable) LeaveOtherReleases(base, wanted);
  Prepared prepared = WithTables(base, wanted, scope);
  pb::State& state = prepared.state;
  if (whose != RightsOf::kCluster) TakeDerived(sequel, state);
  if (scope != Scope::kOneTable) SC_TRY(AddReleases(base, backup, sequel, state));
  MarkUnrelated(backup, sequel, state);
  if (whose == RightsOf::kSource) ForgetOutdone(sequel, state);
  AddRecords(backup, sequel, scope, state);
  // A cluster's own next backup settles these. A standby would be asked again at every refresh.
  if (!sequel.is_own_past && !sequel.retractions.undone.empty())
    backup::ForgetUndone(backup, *state.mutable_dropped_tables());
  if (scope == Scope::kRefresh) KeepPlaces(base, state);
  cluster::AssignHomes(state);
  cluster::Files files(network, base.nodes());
  SC_TRY(backup::StoreFiles(folder, files, change.id(), state, prepared.stored));
  for (const auto& [index, saved] : std::views::enumerate(backup.tables())) {
    if (!cluster::IsLive(saved)) continue;
    const TableId id = prepared.ids[saved.id()];
    prepared.has_erased |= SC_TRY(backup::EraseAgain(
        folder, files, change.id(), sequel.erasures.of(static_cast<int>(index)), id, state));
    cluster::RecountFacts(network, change.id(), base.nodes(), *cluster::FindTable(state, id));
  }
  return prepared;
}

bool Install(const Prepared& prepared, const pb::State& base, Scope scope, pb::State& state) {
  const pb::State& restored = prepared.state;
  const auto stamps = [](const pb::Table& table) {
    return std::pair(table.derived().stamp(), table.derived().definition().stamp());
  };
  if (state.last_table_id() != base.last_table_id() || !state.access().settled() ||
      !std::ranges::equal(state.releases(), base.releases(), cluster::IsSameRelease) ||
      state.restores_size() != base.restores_size() ||
      cluster::LastRestore(state).SerializeAsString() !=
          cluster::LastRestore(base).SerializeAsString()) {
    return false;
  }
  if (scope == Scope::kOneTable) {
    if (WhoHasLeft(state) != WhoHasLeft(base)) return false;
    for (const pb::Table& table : restored.tables() | std::views::drop(base.tables_size()))
      *state.add_tables() = table;
  } else {
    if (!std::ranges::equal(cluster::DerivedTables(state), cluster::DerivedTables(base), {}, stamps,
                            stamps)) {
      return false;
    }
    if (std::ranges::any_of(cluster::DerivedTables(state), cluster::AwaitsPurge))
      state.set_erasure_version(state.version() + 1);
    *state.mutable_tables() = restored.tables();
    *state.mutable_releases() = restored.releases();
    *state.mutable_dropped_releases() = restored.dropped_releases();
  }
  *state.mutable_dropped_tables() = restored.dropped_tables();
  state.set_last_table_id(restored.last_table_id());
  cluster::AssignHomes(state);
  return true;
}

}  // namespace shellcube::cli
