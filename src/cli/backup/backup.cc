// The command that copies one epoch to a folder.
#include <ctime>
#include <format>
#include <map>
#include <optional>
#include <print>
#include <ranges>
#include <set>

#include "backup/backup_folder.h"
#include "backup/copy_files.h"
#include "backup/later_erasures.h"
#include "backup/lineage.h"
#include "base/file_digest.h"
#include "cli/command.h"
#include "cli/connection.h"
#include "cli/finish_purges.h"
#include "cluster/catalog/outcomes.h"
#include "cluster/cluster.h"
#include "cluster/commit/records.h"
#include "cluster/rights/shared.h"
#include "cluster/rights/users.h"
#include "cluster/transfer/files.h"
#include "cluster/transfer/shape_logs.h"
#include "cluster/witness/lineage.h"
#include "net/anchors.h"

namespace shellcube::cli {
namespace {

struct BackupOptions {
  std::filesystem::path folder;
  std::optional<std::size_t> keep;
  bool verify_all = false;
};

std::unexpected<Error> GoneBack(const pb::Backup& last, std::uint64_t epoch) {
  return Fail(
      code::kInvalid,
      std::format("the folder has epoch {}, but the cluster has gone back to {}", last.epoch(),
                  epoch < last.epoch() ? std::to_string(epoch) : "before that backup"),
      "Keep that folder for what the cluster has lost, and use a new one.");
}

// How many versions an original's catalog may lack, since 0.2.0 skipped one at each election. A
// copy's lacks more: the backup's commits, and all of 0.2.0's, which couldn't start a moved
// cluster.
std::uint64_t Leeway(const pb::Root& root, const pb::State& state, const pb::Backup& last) {
  const std::uint64_t commits =
      state.restores().empty() ? last.epoch() + std::ranges::distance(cluster::LiveTables(last))
                               : 0;
  if (root.lineage_size() == cluster::kLineageLength) return commits;
  // 0.2.0's versions have no ids, and it skipped at most every second.
  return std::max(commits, (root.version() - root.lineage_size()) / 2);
}

// Releases up to 0.3.1 recorded no address in a backup. But a copy can't use its original's
// catalog, and a catalog that has replaced another has had fewer roots than there have been
// versions.
Status CheckWasNeverMoved(const cluster::Config& config, cluster::Catalog& catalog,
                          const pb::State& state, const pb::Backup& last) {
  const auto has_stayed = [&](const cluster::Member& member) {
    const pb::Node* node = cluster::FindNode(state, NodeId{member.id});
    return node != nullptr && !node->is_newly_addressed() && node->address() == member.Address();
  };
  const std::vector<cluster::Member> nodes = config.WithRole(net::Role::kNode);
  const std::optional<cluster::Entry> root = SC_TRY(catalog.Get(cluster::kRootKey));
  if (2 * std::ranges::count_if(nodes, has_stayed) > std::ssize(nodes) && root &&
      root->writes + Leeway(SC_TRY(cluster::DecodeRoot(root->value)), state, last) >=
          state.version()) {
    return {};
  }
  return Fail(code::kInvalid,
              "the folder may hold the backups of another copy of this cluster, since an earlier "
              "release wrote them, and this one has had a new catalog or new addresses",
              "Use a new folder.");
}

// Only its addresses tell a cluster from a copy of its disks.
Status CheckIsNoCopy(const cluster::Config& config, cluster::Catalog& catalog,
                     const pb::State& state, const pb::Backup& last) {
  if (last.anchors().empty()) return CheckWasNeverMoved(config, catalog, state, last);
  const std::vector<std::string> anchors(last.anchors().begin(), last.anchors().end());
  if (net::AreOneCluster(anchors, config.CredentialsFor(net::Role::kAdmin).anchors)) return {};
  return Fail(code::kInvalid,
              "the folder holds the backups of another copy of this cluster, at " + last.anchors(0),
              "Use a new folder.");
}

// A restore takes the folder's last backup for the last word on withdrawals and grants, so each
// must come of the one before. Gives that one, if there is any.
Result<std::optional<pb::Backup>> ReadLast(const backup::BackupFolder& folder,
                                           const cluster::Config& config, cluster::Catalog& catalog,
                                           const pb::State& state) {
  const auto manifests = SC_TRY(folder.Manifests());
  if (manifests.empty()) return std::nullopt;
  Result<pb::Backup> last = folder.ReadManifest(manifests.back());
  if (!last) {
    return Fail(last.error().sqlstate,
                "the folder's last backup may not be this cluster's, since " + last.error().cause,
                "Use a new folder, or see \"A damaged folder\" in docs/guide/backup.md.");
  }
  if (last->cluster() != config.id) {
    return Fail(code::kInvalid, "the folder holds another cluster's backups", "Use a new folder.");
  }
  SC_TRY(CheckIsNoCopy(config, catalog, state, *last));
  if (last->epoch() > state.epoch() || (last->has_lineage() && !backup::Descends(state, *last))) {
    return GoneBack(*last, state.epoch());
  }
  return *std::move(last);
}

// Takes the files' holders out of `backup`, and returns each distinct file with them.
std::vector<pb::File> DetachFiles(pb::Backup& backup) {
  std::map<Digest, pb::File> files;
  const auto detach = [&](pb::Shard& shard) {
    shard.clear_homes();
    for (pb::File& file : *shard.mutable_files()) {
      files.emplace(DigestOf(file), file);
      file.clear_holders();
    }
  };
  for (pb::Table& table : *backup.mutable_tables())
    std::ranges::for_each(*table.mutable_shards(), detach);
  std::ranges::for_each(*backup.mutable_shared_rows(), detach);
  return files | std::views::values | std::ranges::to<std::vector>();
}

// Names the first backup that holds facts which have since been withdrawn, for each table.
Status WarnOfWithdrawn(const backup::BackupFolder& folder, const pb::Backup& latest) {
  std::set<std::string> named;
  for (const backup::BackupFolder::Manifest manifest : SC_TRY(folder.Manifests())) {
    const pb::Backup earlier = SC_TRY(folder.ReadManifest(manifest));
    auto erasures = backup::LaterErasures::After(folder, earlier);
    if (!erasures) {
      std::println(stderr, "warning: the backup of epoch {} may hold withdrawn facts, since {}",
                   manifest.epoch, erasures.error().cause);
      continue;
    }
    SC_TRY(erasures->Add(latest));
    for (const auto& [index, table] : std::views::enumerate(earlier.tables())) {
      if (table.origin() != 0) continue;
      const backup::Removals& later = erasures->of(static_cast<int>(index));
      const bool holds_withdrawn =
          !later.Withdrawn().empty() || !Unpurged(earlier.tables(), table).empty() ||
          std::ranges::any_of(later.column_changes, &pb::ColumnChange::has_dropped);
      if (!holds_withdrawn || !named.insert(table.schema().name()).second) continue;
      std::println(
          stderr,
          "warning: the backup of epoch {} predates a withdrawal from {}, a column's drop or a "
          "purge. "
          "A restore repeats it, but the folder holds the facts until --keep deletes that epoch.",
          manifest.epoch, table.schema().name());
    }
  }
  return {};
}

// Only its author can say which of such a table's rows are the withdrawn's.
Status CheckNoneIsSetAside(const pb::State& state) {
  for (const pb::Shared& shared : state.access().shared()) {
    if (shared.set_aside().empty() || !cluster::MayKeepWithdrawn(shared, state)) continue;
    return Fail(code::kInvalid, cluster::SharedSubject(shared) + " is set aside");
  }
  return {};
}

// `reached` says whether withdrawals have reached all of its shared tables.
Result<pb::Backup> CopyEpoch(const cluster::Config& config, cluster::Cluster& cluster,
                             const backup::BackupFolder& folder, backup::SoundFiles& sound,
                             Status& reached) {
  const std::time_t began = std::time(nullptr);
  const auto reviewed = cluster::ReviewShared(cluster);
  const cluster::SnapshotPtr pinned = SC_TRY(cluster::PublishedWithAccess(cluster));
  const std::optional<pb::Backup> last =
      SC_TRY(ReadLast(folder, config, cluster.catalog(), pinned->state));

  reached = reviewed.and_then([&](const auto&) { return CheckNoneIsSetAside(pinned->state); });
  pb::Backup backup;
  backup.set_cluster(config.id);
  for (const cluster::Member& anchor : config.Anchors()) backup.add_anchors(anchor.Address());
  backup.set_taken_unix_s(began);
  backup.set_epoch(pinned->state.epoch());
  backup.set_last_stamp(pinned->state.last_stamp());
  backup::SetLineage(backup, pinned->state);
  *backup.mutable_tables() = pinned->state.tables();
  *backup.mutable_releases() = pinned->state.releases();
  *backup.mutable_dropped_releases() = pinned->state.dropped_releases();
  *backup.mutable_dropped_tables() = pinned->state.dropped_tables();
  const pb::Access& access = pinned->state.access();
  *backup.mutable_users() = access.users();
  *backup.mutable_groups() = access.groups();
  *backup.mutable_shared() = access.shared();
  *backup.mutable_shared_rows() = pinned->state.shared_rows();
  backup.set_rights_unconfirmed(access.unconfirmed());
  cluster::BackUpShapes(config, cluster.network(), backup);
  const std::vector<pb::File> wanted = DetachFiles(backup);
  SC_TRY(folder.Claim(backup));
  cluster::PinnedReader files(cluster, pinned);
  const backup::Copied copied = SC_TRY(backup::CopyFiles(files, folder, wanted, sound));
  if (last && !last->has_lineage() && !SC_TRY(backup::Covers(folder, backup, *last))) {
    return GoneBack(*last, backup.epoch());
  }
  SC_TRY(folder.WriteManifest(backup));
  std::println(
      "backed up epoch {}: copied {} of {} files, {} bytes, and verified {} bytes of the rest",
      backup.epoch(), copied.files, wanted.size(), copied.bytes, copied.verified_bytes);
  return backup;
}

Status Backup(const cluster::Config& config, cluster::Cluster& cluster,
              const BackupOptions& options) {
  const auto folder =
      SC_TRY(backup::BackupFolder::Open(options.folder, backup::BackupFolder::Access::kWrite));
  const auto earlier = SC_TRY(folder.Manifests());
  backup::SoundFiles sound;
  Status reached;
  // The facts are safe first, however long a purge takes.
  pb::Backup backup = SC_TRY(CopyEpoch(config, cluster, folder, sound, reached));
  std::vector<TableId> unpurged;
  for (const pb::Table& table : cluster::LiveTables(backup))
    std::ranges::copy(Unpurged(backup.tables(), table), std::back_inserter(unpurged));
  Status purged;
  if (!unpurged.empty() || cluster::HaveMarkedRows(backup.shared())) {
    std::println("it holds facts that are yet to be purged, so it is made again after that");
    purged = FinishPurges(cluster, unpurged);
    if (purged && cluster::HaveMarkedRows(backup.shared()))
      purged = cluster::PurgeShared(cluster, {.purpose = "purge of shared tables"});
    if (purged) {
      const backup::BackupFolder::Manifest first = SC_TRY(folder.Manifests()).back();
      backup = SC_TRY(CopyEpoch(config, cluster, folder, sound, reached));
      // One command takes only one of the places that are kept.
      if (first.epoch != backup.epoch() &&
          !std::ranges::contains(earlier, first.epoch, &backup::BackupFolder::Manifest::epoch)) {
        SC_TRY(folder.RemoveManifest(first));
      }
    }
  }
  const std::size_t keep = options.keep.value_or(SIZE_MAX);
  if (options.keep || options.verify_all) SC_TRY(backup::VerifyEpochs(folder, keep, sound));
  SC_TRY(folder.Prune(config.id, options.keep));
  SC_TRY(WarnOfWithdrawn(folder, backup));
  if (!options.keep && cluster::HaveMarkedRows(backup.shared()))
    std::println(stderr, "warning: the backup holds withdrawn rows of a shared table");
  if (!reached && !options.keep)
    std::println(stderr, "warning: the backup may hold the withdrawn, since {}",
                 reached.error().cause);
  if (purged) purged = reached;
  if (purged || !options.keep) return {};
  return Fail(purged.error().sqlstate,
              "the backup is whole, but holds facts that were withdrawn or retracted, since " +
                  purged.error().cause,
              "Run it again once 'shellcube status' says purged.");
}

const Command kBackup("backup",
                      "Copies the current epoch to a folder, apart from files already there",
                      [](CLI::App& app) -> ClusterAction {
                        auto options = std::make_shared<BackupOptions>();
                        app.add_option("--to", options->folder, "The backup folder")->required();
                        app.add_option("--keep", options->keep,
                                       "Then deletes all but this many latest epochs")
                            ->check(CLI::PositiveNumber);
                        app.add_flag("--verify-all", options->verify_all,
                                     "Verifies the folder's earlier epochs too, as --keep does");
                        return [options](const cluster::Config& config) {
                          const auto copy = [&](auto& cluster) {
                            const auto began = std::chrono::steady_clock::now();
                            Status done = Backup(config, cluster, *options);
                            cluster::RecordOutcome(cluster.catalog(), cluster::kBackupOutcome,
                                                   done.has_value(), began);
                            return done;
                          };
                          return WithCluster(config, copy, backup::kFilesAtOnce / 2);
                        };
                      });

}  // namespace
}  // namespace shellcube::cli
