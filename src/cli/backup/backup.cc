// The command that copies one epoch to a folder.
#include <atomic>
#include <ctime>
#include <format>
#include <limits>
#include <map>
#include <print>
#include <ranges>
#include <set>

#include "base/file_digest.h"
#include "base/parallel.h"
#include "cli/backup/backup_folder.h"
#include "cli/backup/later_erasures.h"
#include "cli/command.h"
#include "cli/connection.h"
#include "cluster/catalog/users.h"
#include "cluster/cluster.h"
#include "cluster/transfer/files.h"

namespace shellcube::cli {
namespace {

struct BackupOptions {
  std::filesystem::path folder;
  std::size_t keep = std::numeric_limits<std::size_t>::max();
};

// Epochs of two clusters would overwrite each other.
Status CheckOwner(const BackupFolder& folder, const cluster::Config& config) {
  const std::vector<std::uint64_t> epochs = SC_TRY(folder.Epochs());
  for (const std::uint64_t epoch : epochs) {
    const auto backup = folder.ReadManifest(epoch);
    if (!backup) continue;
    if (backup->cluster() == config.id) break;
    return Fail(code::kInvalid, "the folder holds another cluster's backups", "Use a new folder.");
  }
  return {};
}

// A restore takes the highest epoch for the last word on withdrawals and grants.
Status CheckIsLatest(const BackupFolder& folder, std::uint64_t epoch) {
  const std::vector<std::uint64_t> epochs = SC_TRY(folder.Epochs());
  if (epochs.empty() || epochs.back() <= epoch) return {};
  return Fail(code::kInvalid,
              std::format("the folder has epoch {}, but the cluster has gone back to {}",
                          epochs.back(), epoch),
              "Keep that folder for what the cluster has lost, and use a new one.");
}

// Takes the files' holders out of `backup`, and returns each distinct file with them.
std::vector<pb::File> DetachFiles(pb::Backup& backup) {
  std::map<Digest, pb::File> files;
  for (pb::Table& table : *backup.mutable_tables()) {
    for (pb::Shard& shard : *table.mutable_shards()) {
      shard.clear_homes();
      for (pb::File& file : *shard.mutable_files()) {
        files.emplace(DigestOf(file), file);
        file.clear_holders();
      }
    }
  }
  return files | std::views::values | std::ranges::to<std::vector>();
}

// Names the first backup that holds facts which have since been withdrawn, for each table.
Status WarnOfWithdrawn(const BackupFolder& folder, const pb::Backup& latest) {
  std::set<std::string> named;
  for (const std::uint64_t epoch : SC_TRY(folder.Epochs())) {
    const auto earlier = folder.ReadManifest(epoch);
    if (!earlier) continue;
    auto erasures = LaterErasures::After(folder, *earlier);
    if (!erasures || !erasures->Add(latest)) continue;
    for (const auto& [index, table] : std::views::enumerate(earlier->tables())) {
      const bool holds_withdrawn = !erasures->withdrawn(static_cast<int>(index)).empty() ||
                                   !table.erasing().rows().entities().empty();
      if (table.origin() != 0) continue;
      if (!holds_withdrawn || !named.insert(table.schema().name()).second) continue;
      std::println(
          stderr,
          "warning: the backup of epoch {} predates a withdrawal from {}, or its purge. A restore "
          "repeats "
          "the withdrawal, but the folder holds the facts until --keep deletes that epoch.",
          epoch, table.schema().name());
    }
  }
  return {};
}

Status Backup(const cluster::Config& config, cluster::Cluster& cluster,
              const BackupOptions& options) {
  const auto folder = SC_TRY(BackupFolder::Open(options.folder, BackupFolder::Access::kWrite));
  SC_TRY(CheckOwner(folder, config));
  const std::time_t began = std::time(nullptr);
  const cluster::SnapshotPtr pinned = SC_TRY(cluster::PublishedWithAccess(cluster));

  SC_TRY(CheckIsLatest(folder, pinned->state.epoch()));

  pb::Backup backup;
  backup.set_cluster(config.id);
  backup.set_taken_unix_s(began);
  backup.set_epoch(pinned->state.epoch());
  *backup.mutable_tables() = pinned->state.tables();
  *backup.mutable_releases() = pinned->state.releases();
  *backup.mutable_dropped_tables() = pinned->state.dropped_tables();
  const pb::Access& access = pinned->state.access();
  *backup.mutable_users() = access.users();
  *backup.mutable_groups() = access.groups();
  *backup.mutable_shared() = access.shared();
  const std::vector<pb::File> wanted = DetachFiles(backup);
  cluster::Files files(cluster.network(), pinned->state.nodes());
  std::atomic<std::uint64_t> copied_files = 0;
  std::atomic<std::uint64_t> copied_bytes = 0;
  SC_TRY(ParallelFor(wanted.size(), kFilesAtOnce, [&](std::size_t index) -> Status {
    const pb::File& file = wanted[index];
    if (folder.Read(file)) return {};
    ++copied_files;
    copied_bytes += file.bytes();
    return folder.Write(file, SC_TRY(files.Get(file)).view);
  }));
  SC_TRY(folder.WriteManifest(backup));
  std::println("backed up epoch {}: copied {} of {} files, {} bytes", backup.epoch(),
               copied_files.load(), wanted.size(), copied_bytes.load());
  SC_TRY(folder.Prune(options.keep));
  return WarnOfWithdrawn(folder, backup);
}

const Command kBackup("backup",
                      "Copies the current epoch to a folder, apart from files already there",
                      [](CLI::App& app) -> ClusterAction {
                        auto options = std::make_shared<BackupOptions>();
                        app.add_option("--to", options->folder, "The backup folder")->required();
                        app.add_option("--keep", options->keep,
                                       "Then deletes all but this many latest epochs")
                            ->check(CLI::PositiveNumber);
                        return [options](const cluster::Config& config) {
                          const auto copy = [&](auto& cluster) {
                            return Backup(config, cluster, *options);
                          };
                          return WithCluster(config, copy, kFilesAtOnce / 2);
                        };
                      });

}  // namespace
}  // namespace shellcube::cli
