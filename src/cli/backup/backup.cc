// The command that copies one epoch to a folder or a bucket.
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
#include "backup/own_folder.h"
#include "base/file_digest.h"
#include "base/test_point.h"
#include "cli/backup_places.h"
#include "cli/command.h"
#include "cli/connection.h"
#include "cli/finish_purges.h"
#include "cluster/catalog/outcomes.h"
#include "cluster/cluster.h"
#include "cluster/erasure/marks.h"
#include "cluster/rights/shared.h"
#include "cluster/rights/users.h"
#include "cluster/transfer/files.h"
#include "cluster/transfer/shape_logs.h"

namespace shellcube::cli {
namespace {

struct BackupOptions {
  backup::Location location;
  std::optional<std::size_t> keep;
  bool verify_all = false;
  bool adopt_folder = false;
  bool forget = false;
};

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
      const bool holds_withdrawn = !later.Withdrawn().empty() ||
                                   !Unpurged(earlier.tables(), table).empty() ||
                                   !later.drops.empty();
      if (!holds_withdrawn || !named.insert(table.schema().name()).second) continue;
      std::println(
          stderr,
          "warning: the backup of epoch {} predates a withdrawal from {}, a column's drop or a "
          "purge. A restore repeats it, but the folder holds the facts until --keep deletes that "
          "epoch.",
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

// What can fail though the backup is whole.
struct Withdrawals {
  Status reached;  // Earlier ones have reached all of its shared tables.
  Status follow;   // Later ones will reach it.
};

Result<pb::Backup> CopyEpoch(const cluster::Config& config, cluster::Cluster& cluster,
                             const backup::BackupFolder& folder, const BackupOptions& options,
                             backup::SoundFiles& sound, Withdrawals& withdrawals) {
  const bool adopts = options.adopt_folder;
  const std::time_t began = std::time(nullptr);
  const auto reviewed = cluster::ReviewShared(cluster);
  const cluster::SnapshotPtr pinned = SC_TRY(cluster::PublishedWithAccess(cluster));
  const std::optional<pb::Backup> last = SC_TRY(backup::ReadLast(folder, config, adopts));
  if (last) SC_TRY(backup::CheckFollows(pinned->state, *last));

  withdrawals.reached =
      reviewed.and_then([&](const auto&) { return CheckNoneIsSetAside(pinned->state); });
  pb::Backup backup;
  backup.set_cluster(config.id);
  for (const cluster::Member& anchor : config.Anchors()) backup.add_anchors(anchor.Address());
  backup.set_taken_unix_s(began);
  backup.set_epoch(pinned->state.epoch());
  backup.set_erasure_version(pinned->state.erasure_version());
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
  *backup.mutable_saved() = pinned->state.saved();
  backup.set_rights_unconfirmed(access.unconfirmed());
  cluster::BackUpShapes(config, cluster.network(), backup);
  const std::vector<pb::File> wanted = DetachFiles(backup);
  SC_TRY(folder.Claim(backup));
  const backup::Copied copied = SC_TRY(backup::CopyFiles(cluster, pinned, folder, wanted, sound));
  SC_TRY(FailPoint("backup.copied"));
  SC_TRY(
      backup::ReadLast(folder, config, adopts));  // Two clusters may have found one bucket empty.
  if (last && !last->has_lineage() && !SC_TRY(backup::Covers(folder, backup, *last))) {
    return backup::GoneBack(*last, backup.epoch());
  }
  const Result<std::uint64_t> told =
      FollowWithdrawals(config, cluster, options.location, folder, pinned->state.version());
  SC_TRY(folder.WriteManifest(backup));
  SC_TRY(FailPoint("backup.written"));
  withdrawals.follow = told.transform(
      [&](std::uint64_t version) { NoteTold(cluster, options.location.path, version); });
  std::println(
      "backed up epoch {}: copied {} of {} files, {} bytes, and verified {} bytes of the rest",
      backup.epoch(), copied.files, wanted.size(), copied.bytes, copied.verified_bytes);
  return backup;
}

Status Backup(const cluster::Config& config, cluster::Cluster& cluster,
              const BackupOptions& options) {
  const auto folder = SC_TRY(backup::OpenForBackup(options.location, cluster.catalog()));
  const auto earlier = SC_TRY(folder.Manifests());
  backup::SoundFiles sound;
  Withdrawals withdrawals;
  // The facts are safe first, however long a purge takes.
  pb::Backup backup = SC_TRY(CopyEpoch(config, cluster, folder, options, sound, withdrawals));
  std::vector<TableId> unpurged;
  for (const pb::Table& table : backup.tables()) {
    if (cluster::AwaitsPurge(table)) unpurged.push_back(TableId{table.id()});
  }
  Status purged;
  if (!unpurged.empty() || cluster::HaveMarkedRows(backup.shared())) {
    std::println("it holds facts that are yet to be purged, so it is made again after that");
    purged = FinishPurges(cluster, unpurged);
    if (purged && cluster::HaveMarkedRows(backup.shared()))
      purged = cluster::PurgeShared(cluster,
                                    {.purpose = "purge of shared tables", .suits_standby = true});
    if (purged) {
      const backup::BackupFolder::Manifest first = SC_TRY(folder.Manifests()).back();
      backup = SC_TRY(CopyEpoch(config, cluster, folder, options, sound, withdrawals));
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
  SC_TRY(folder.RemoveNoticesBefore(backup));
  SC_TRY(WarnOfWithdrawn(folder, backup));
  if (!options.keep && cluster::HaveMarkedRows(backup.shared()))
    std::println(stderr, "warning: the backup holds withdrawn rows of a shared table");
  const Status& reached = withdrawals.reached;
  if (!reached && !options.keep)
    std::println(stderr, "warning: the backup may hold the withdrawn, since {}",
                 reached.error().cause);
  if (const Status& follow = withdrawals.follow; !follow) {
    return Fail(
        follow.error().sqlstate,
        "the backup is whole, but withdrawals would not reach it, since " + follow.error().cause,
        "Run it again once the cluster takes changes.");
  }
  if (purged) purged = reached;
  if (purged || !options.keep) return {};
  return Fail(purged.error().sqlstate,
              "the backup is whole, but holds facts that were withdrawn or retracted, since " +
                  purged.error().cause,
              "Run it again once 'shellcube status' says purged.");
}

const Command kBackup(
    "backup", "Copies the current epoch to a folder or S3, apart from files already there",
    [](CLI::App& app) -> ClusterAction {
      auto options = std::make_shared<BackupOptions>();
      app.add_option("--to", options->location.path, "The backup folder, or s3://BUCKET/PREFIX")
          ->type_name(kFolderOrUrl)
          ->required();
      app.add_option("--key-file", options->location.key_file,
                     "Encrypts everything with the key in this file")
          ->type_name("FILE");
      app.add_option("--keep", options->keep, "Then deletes all but this many latest epochs")
          ->check(CLI::PositiveNumber);
      app.add_flag("--verify-all", options->verify_all,
                   "Verifies the folder's earlier epochs too, as --keep does");
      app.add_flag(
          "--adopt-folder", options->adopt_folder,
          "Confirms that this cluster made the folder's backups, if 0.3.1 or earlier wrote them");
      app.add_flag("--forget", options->forget,
                   "Backs nothing up, but stops telling that place of withdrawals");
      return [options](const cluster::Config& config) {
        const auto copy = [&](auto& cluster) {
          if (options->forget) return ForgetPlace(cluster, options->location.path);
          const auto began = std::chrono::steady_clock::now();
          Status done = Backup(config, cluster, *options);
          cluster::RecordOutcome(cluster.catalog(), cluster::kBackupOutcome, done.has_value(),
                                 began);
          return done;
        };
        return WithCluster(config, copy, backup::kFilesAtOnce / 2);
      };
    });

}  // namespace
}  // namespace shellcube::cli
