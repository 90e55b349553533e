// The command that fills a new cluster from a backup.
#include <absl/strings/str_join.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <format>
#include <optional>
#include <print>

#include "base/parallel.h"
#include "cli/await_gateways.h"
#include "cli/backup_folder.h"
#include "cli/command.h"
#include "cluster/change.h"
#include "cluster/files.h"
#include "cluster/placement.h"
#include "cluster/users.h"

namespace shellcube::cli {
namespace {

struct RestoreOptions {
  std::filesystem::path folder;
  std::optional<std::uint64_t> epoch;
};

Result<pb::Backup> Choose(const BackupFolder& folder, const RestoreOptions& options) {
  const std::vector<std::uint64_t> epochs = SC_TRY(folder.Epochs());
  if (epochs.empty()) {
    return Fail(code::kNotFound,
                std::format("{} holds no finished backup", options.folder.string()));
  }
  const std::uint64_t epoch = options.epoch.value_or(epochs.back());
  if (!std::ranges::contains(epochs, epoch)) {
    return Fail(code::kNotFound, std::format("the folder has no backup of epoch {}", epoch),
                std::format("It has {}.", absl::StrJoin(epochs, ", ")));
  }
  return folder.ReadManifest(epoch);
}

// Whether an earlier try committed.
bool IsRestored(const pb::State& state, const pb::Backup& backup) {
  using google::protobuf::util::MessageDifferencer;
  return std::ranges::equal(state.tables(), backup.tables(), [](const auto& a, const auto& b) {
    return MessageDifferencer::Equals(a.schema(), b.schema()) &&
           std::ranges::equal(a.batch_log(), b.batch_log(), [](const auto& x, const auto& y) {
             return MessageDifferencer::Equals(x, y);
           });
  });
}

std::unexpected<Error> NotEmpty() {
  return Fail(code::kInvalid, "the cluster already has tables",
              "Restore into a new cluster, or drop its tables first.");
}

// The tables get new ids, since the cluster may have had others. Slices stay as they are: if the
// cluster is larger, the controller splits them afterwards.
pb::State WithTables(pb::State state, const pb::Backup& backup) {
  for (const pb::Table& saved : backup.tables()) {
    pb::Table& table = *state.add_tables() = saved;
    state.set_last_table_id(state.last_table_id() + 1);
    table.set_id(state.last_table_id());
    for (pb::Shard& shard : *table.mutable_shards()) shard.mutable_key()->set_table(table.id());
  }
  cluster::AssignHomes(state);
  return state;
}

Status StoreFiles(const BackupFolder& folder, cluster::Files& files, std::uint64_t change,
                  pb::State& state) {
  std::vector<std::pair<const pb::Shard*, pb::File*>> all;
  for (pb::Table& table : *state.mutable_tables()) {
    for (pb::Shard& shard : *table.mutable_shards()) {
      for (pb::File& file : *shard.mutable_files()) all.emplace_back(&shard, &file);
    }
  }
  return ParallelFor(all.size(), kFilesAtOnce, [&](std::size_t index) -> Status {
    const auto [shard, file] = all[index];
    const pb::File stored = SC_TRY(files.Put(change, *shard, SC_TRY(folder.Read(*file))));
    *file->mutable_holders() = stored.holders();
    return {};
  });
}

Result<cluster::SnapshotPtr> RestoreTables(cluster::Cluster& cluster, const BackupFolder& folder,
                                           const pb::Backup& backup) {
  const auto change = SC_TRY(cluster::Change::Begin(
      cluster, {.purpose = std::format("restore of epoch {}", backup.epoch())}));
  const pb::State& base = change->base()->state;
  if (IsRestored(base, backup)) {
    SC_TRY(cluster.Publish(change->base()->root));
    return change->base();
  }
  if (!base.tables().empty()) return NotEmpty();
  pb::State restored = WithTables(base, backup);
  cluster::Files files(cluster.network(), base.nodes());
  SC_TRY(StoreFiles(folder, files, change->id(), restored));
  return change->Commit([&](pb::State& state) -> Result<cluster::Effect> {
    if (state.last_table_id() != base.last_table_id()) return NotEmpty();
    *state.mutable_tables() = restored.tables();
    state.set_last_table_id(restored.last_table_id());
    cluster::AssignHomes(state);
    // Committing adds one, which gives the backup's own epoch unless the cluster is past it.
    if (backup.epoch() > state.epoch()) state.set_epoch(backup.epoch() - 1);
    return backup.epoch() == 0 ? cluster::Effect::kNewLayout : cluster::Effect::kNewEpoch;
  });
}

// Users that the cluster already has are left as they are.
Status RestoreUsers(cluster::Catalog& catalog, const pb::Backup& backup, const pb::State& state) {
  for (const pb::User& saved : backup.users()) {
    pb::User user = saved;
    user.clear_grants();
    for (pb::Grant grant : saved.grants()) {
      const auto table = std::ranges::find(backup.tables(), grant.table(), &pb::Table::id);
      if (table == backup.tables().end()) continue;
      grant.set_table(state.tables(static_cast<int>(table - backup.tables().begin())).id());
      *user.add_grants() = grant;
    }
    SC_TRY(cluster::EditUser(catalog, user.name(), [&](std::optional<pb::User>& present) {
      if (!present) present = user;
      return Status();
    }));
  }
  return {};
}

Status Restore(const cluster::Config& config, const RestoreOptions& options) {
  const auto folder = SC_TRY(BackupFolder::Open(options.folder, BackupFolder::Access::kRead));
  const pb::Backup backup = SC_TRY(Choose(folder, options));
  const auto network =
      SC_TRY(net::Network::Create(config.CredentialsFor(net::Role::kAdmin), kFilesAtOnce / 2));
  cluster::Cluster cluster(config, *network);
  const cluster::SnapshotPtr restored = SC_TRY(RestoreTables(cluster, folder, backup));
  SC_TRY(RestoreUsers(cluster.catalog(), backup, restored->state));
  SC_TRY(AwaitGateways(config, cluster));
  std::println("restored epoch {} of the backup; the cluster is at epoch {}", backup.epoch(),
               restored->state.epoch());
  return {};
}

const Command kRestore("restore", "Fills a new cluster, of any size, from a backup",
                       [](CLI::App& app) -> ClusterAction {
                         auto options = std::make_shared<RestoreOptions>();
                         app.add_option("--from", options->folder, "The backup folder")->required();
                         app.add_option("--epoch", options->epoch,
                                        "The epoch to restore, if not the latest");
                         return [options](const cluster::Config& config) {
                           return Restore(config, *options);
                         };
                       });

}  // namespace
}  // namespace shellcube::cli
