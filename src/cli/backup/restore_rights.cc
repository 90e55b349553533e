#include "cli/backup/restore_rights.h"

#include <algorithm>
#include <format>
#include <utility>

#include "backup/lineage.h"
#include "base/bytes.h"
#include "cli/access_commands.h"
#include "cluster/commit/standby.h"
#include "cluster/rights/column_rights.h"
#include "cluster/rights/shared_views.h"
#include "cluster/rights/users.h"
#include "cluster/saved/sections.h"
#include "load/erasure/records.h"
#include "schema/column_changes.h"
#include "schema/schema.h"

namespace shellcube::cli {
namespace {

pb::Grant GrantOn(const pb::Table& table, const pb::Grant& old, const pb::Table& successor) {
  pb::Grant grant;
  grant.set_table(table.id());
  grant.set_all_columns(old.all_columns());
  for (const schema::ColumnRef& granted : schema::Columns(successor.schema())) {
    if (std::ranges::contains(old.columns(), granted.column->id()) &&
        schema::FindByIdentity(table.schema(), schema::IdentityOf(*granted.column))) {
      grant.add_columns(granted.column->id());
    }
  }
  return grant;
}

void ForEachHolder(pb::Access& access, const auto& visit) {
  std::ranges::for_each(*access.mutable_users(), visit);
  std::ranges::for_each(*access.mutable_groups(), visit);
}

// The state's record, with the rights of `latest`. A grant on the successor of a restored table
// becomes one on that table.
pb::Access RightsOfBackup(const pb::State& state, const pb::Backup& restored,
                          const pb::Backup& latest) {
  pb::Access access = state.access();
  *access.mutable_users() = latest.users();
  *access.mutable_groups() = latest.groups();
  *access.mutable_shared() = latest.shared();
  if (latest.rights_unconfirmed()) access.set_unconfirmed(true);
  std::vector<std::pair<const pb::Table*, const pb::Table*>> successors;
  for (const pb::Table& saved : cluster::LiveTables(restored)) {
    if (const pb::Table* successor = backup::Successor(saved, latest))
      successors.emplace_back(cluster::FindTable(state, saved.schema().name()), successor);
  }
  for (const auto& [table, successor] : successors)
    cluster::FollowColumnChanges(access, successor->schema(), table->schema());
  for (const pb::Table& table : cluster::LiveTables(latest))
    cluster::BindSharedViews(access, table);
  ForEachHolder(access, [&](auto& holder) {
    const auto grants = std::exchange(*holder.mutable_grants(), {});
    for (const auto& [table, successor] : successors) {
      const auto grant = std::ranges::find(grants, successor->id(), &pb::Grant::table);
      if (grant != grants.end()) *holder.add_grants() = GrantOn(*table, *grant, *successor);
    }
  });
  return access;
}

// It covers what people edit. Withdrawals change shared rows, and drops fill in policies' types.
std::uint64_t DigestOfRights(const pb::Access& access) {
  pb::Access edited;
  *edited.mutable_users() = access.users();
  *edited.mutable_groups() = access.groups();
  ForEachHolder(edited, [](auto& holder) {
    for (pb::Policy& policy : *holder.mutable_policies()) {
      for (pb::Policy::Members& members : *policy.mutable_where()) {
        members.clear_type();
        members.clear_level_key();
      }
    }
  });
  std::string bytes = edited.SerializeAsString();
  for (const pb::Shared& shared : access.shared())
    bytes += std::format("{} {} ", cluster::SharedSubject(shared), shared.token());
  return Checksum(bytes);
}

bool IsEmpty(const pb::Access& access) { return access.users().empty() && access.groups().empty(); }

bool FollowsSource(const pb::State& state, const pb::Backup& latest) {
  return HasRestoredRights(state) && backup::Descends(latest, cluster::LastRestore(state));
}

// For a table that had been dropped, and so may list people who have since refused. The policies
// that go by it act as they do while it is missing.
std::vector<std::string> DetachPolicies(pb::Access& access, const std::string& table) {
  std::vector<std::string> notes;
  const auto detach = [&](auto& holders, auto subject) {
    for (auto& holder : holders) {
      for (pb::Policy& policy : *holder.mutable_policies()) {
        if (policy.participants_in() != table) continue;
        policy.set_participants_in(table + " (dropped)");  // No table can have such a name.
        notes.push_back(std::format(
            "note: policy {} of {} lets no participant be read, since the {} that it last went by "
            "is not the one restored. Add the policy again once that table is up to date.",
            policy.name(), subject(holder.name()), table));
      }
    }
  };
  detach(*access.mutable_users(), cluster::UserSubject);
  detach(*access.mutable_groups(), cluster::GroupSubject);
  return notes;
}

// A schema that analysts have written to here stays as it is, since its work is nowhere else.
void RestoreSharedAndSaved(const pb::Backup& latest, pb::State& state,
                           std::vector<std::string>& notes) {
  const auto id_of = [](const pb::Shard& shard) { return shard.key().id(); };
  const auto own_shards = std::exchange(*state.mutable_shared_rows(), latest.shared_rows());
  const auto own_schemas = std::exchange(*state.mutable_saved(), latest.saved());
  for (pb::SavedSchema& schema : *state.mutable_saved()) schema.set_is_restored(true);
  for (pb::SavedSchema own : own_schemas) {
    const pb::SavedSchema* rival = cluster::FindSaved(state, own.token());
    if (rival != nullptr && own.is_restored()) continue;
    if (rival != nullptr) {
      notes.push_back(std::format(
          "note: the schema {} has been changed in this cluster, and stays as it is", own.name()));
      erase_if(*state.mutable_shared_rows(),
               [&](const pb::Shard& shard) { return id_of(shard) == rival->shard(); });
      erase_if(*state.mutable_saved(), [&](const auto& one) { return one.token() == own.token(); });
    }
    pb::Shard shard = *std::ranges::find(own_shards, own.shard(), id_of);
    while (std::ranges::contains(state.shared_rows(), own.shard(), id_of))
      own.set_shard(own.shard() + 1);
    shard.mutable_key()->set_id(own.shard());
    *state.add_shared_rows() = std::move(shard);
    *state.add_saved() = std::move(own);
  }
  cluster::NoteEditOfSaved(state);
}

}  // namespace

bool HasRestoredRights(const pb::State& state) {
  const pb::Restore& last = cluster::LastRestore(state);
  return last.has_rights_digest() && last.rights_digest() == DigestOfRights(state.access());
}

Result<RightsOf> LaterRights(const pb::State& state, const pb::Backup& restored,
                             const Sequel& sequel) {
  const pb::Backup& latest = sequel.latest;
  if (sequel.is_own_past && (!latest.has_lineage() || backup::Descends(state, latest)))
    return RightsOf::kCluster;
  pb::Access own = state.access();
  ForEachHolder(own, [](auto& holder) { holder.clear_grants(); });  // Their tables are dropped.
  const pb::Access saved = RightsOfBackup(state, restored, latest);
  if (FollowsSource(state, latest) || DigestOfRights(own) == DigestOfRights(saved))
    return RightsOf::kBackup;
  // Once the two have had tables in common, an empty list may be the result of removals.
  if (!sequel.cluster_had_tables) {
    if (IsEmpty(own)) return RightsOf::kBackup;
    if (IsEmpty(saved)) return RightsOf::kCluster;
  }
  return Fail(code::kInvalid,
              "the cluster's users, groups, grants, policies or shared tables may have changes "
              "that the backup's lack",
              "Nothing was restored. Add '--rights backup' to replace them all by the backup's, or "
              "'--rights cluster' to keep them, with no grant on the restored tables.");
}

std::vector<std::string> RestoreRights(RightsOf whose, const pb::Backup& restored,
                                       const Sequel& sequel, pb::State& state,
                                       pb::Restore& record) {
  const pb::Backup& latest = sequel.latest;
  std::vector<std::string> notes;
  if (whose == RightsOf::kCluster) {
    notes.emplace_back(
        "note: the cluster keeps its own users, and nobody has a grant on the restored tables");
    for (const pb::ErasureRecord& seen : sequel.last_seen) {
      const pb::TableSchema& now = cluster::FindTable(state, seen.table())->schema();
      cluster::FollowColumnChanges(*state.mutable_access(), load::NamedAsRecorded(now, seen), now);
    }
  } else {
    *state.mutable_access() = RightsOfBackup(state, restored, latest);
    if (whose == RightsOf::kSource)
      erase_if(*state.mutable_saved(), [](const auto& schema) { return schema.is_restored(); });
    RestoreSharedAndSaved(latest, state, notes);
    if (whose == RightsOf::kBackup && !sequel.is_complete && !latest.users().empty())
      state.mutable_access()->set_unconfirmed(true);
    for (const pb::Table& saved : cluster::LiveTables(restored)) {
      if (backup::Successor(saved, latest) != nullptr) continue;
      notes.push_back(
          std::format("note: nobody has a grant on {}, since it had been dropped by epoch {}",
                      saved.schema().name(), latest.epoch()));
    }
  }
  for (const std::string& table : sequel.outdated)
    std::ranges::move(DetachPolicies(*state.mutable_access(), table), std::back_inserter(notes));
  if (state.access().unconfirmed()) notes.push_back(std::format("warning: {}", kUnconfirmedRights));
  cluster::NoteEditOfAccess(state);
  if (whose != RightsOf::kCluster && latest.has_lineage()) {
    record.set_rights_digest(DigestOfRights(state.access()));
    record.set_commands(latest.lineage().commands());
    record.set_last_command(latest.lineage().last_command());
  }
  return notes;
}

}  // namespace shellcube::cli
