#include "backup/own_folder.h"

#include <absl/strings/strip.h>

#include <chrono>
#include <format>
#include <thread>

#include "backup/lineage.h"
#include "cluster/commit/lease.h"
#include "load/input/s3.h"
#include "net/anchors.h"

namespace shellcube::backup {
namespace {

using namespace std::chrono_literals;

// Outlasts an election in the catalog. A killed backup holds up the next for as long.
constexpr auto kLockLasts = 10s;
constexpr auto kLockPatience = 2 * kLockLasts;

// Only its addresses tell a cluster from a copy of its disks. Releases up to 0.3.1 recorded none.
Status CheckIsNoCopy(const cluster::Config& config, const pb::Backup& last, bool adopts) {
  if (last.anchors().empty()) {
    if (adopts) return {};
    return Fail(code::kInvalid,
                "an earlier release wrote the folder's last backup, which doesn't say whether it "
                "is of this cluster or of another copy of this cluster",
                "If this cluster made it, add --adopt-folder once. Otherwise use a new folder.");
  }
  const std::vector<std::string> anchors(last.anchors().begin(), last.anchors().end());
  if (net::AreOneCluster(anchors, config.CredentialsFor(net::Role::kAdmin).anchors)) return {};
  return Fail(code::kInvalid,
              "the folder holds the backups of another copy of this cluster, at " + last.anchors(0),
              "Use a new folder.");
}

// Only one cluster may write under a URL, so that cluster's catalog can have the lock.
Result<BackupFolder::Fence> LockInCatalog(cluster::Catalog& catalog, std::string_view url) {
  const std::string key = std::format("backup/locks/{}", absl::StripSuffix(url, "/"));
  const auto lease =
      std::make_shared<cluster::Lease>(catalog, SC_TRY(catalog.Grant(kLockLasts)), kLockLasts);
  for (const auto deadline = std::chrono::steady_clock::now() + kLockPatience;;
       std::this_thread::sleep_for(200ms)) {
    SC_TRY(catalog.Apply({.guards = {{key, cluster::Transaction::Guard::kCreated, 0}},
                          .puts = {{key, "", lease->id()}}}));
    const auto held = SC_TRY(catalog.Get(key));
    if (held && held->lease == lease->id()) break;
    if (std::chrono::steady_clock::now() > deadline) {
      return Fail(code::kConflict, std::format("another backup is using {}", url),
                  "Wait for it to finish.");
    }
  }
  return [lease]() -> Status {
    if (!lease->ended() && lease->lapses() == 0) return {};
    return Fail(code::kConflict,
                "the backup has lost its lock, since it was paused or cut off from the catalog",
                "Run the same command again.");
  };
}

}  // namespace

Result<std::optional<pb::Backup>> ReadLast(const BackupFolder& folder,
                                           const cluster::Config& config, bool adopts) {
  const auto manifests = SC_TRY(folder.Manifests());
  if (manifests.empty()) return std::nullopt;
  Result<pb::Backup> last = folder.ReadManifest(manifests.back());
  if (!last && last.error().Is(code::kCorrupt)) {
    return Fail(code::kCorrupt,
                "the folder's last backup may not be this cluster's, since " + last.error().cause,
                "Use a new folder, or see \"A damaged folder\" in docs/guide/backup.md.");
  }
  if (!last) return std::unexpected(last.error());
  if (last->cluster() != config.id) {
    return Fail(code::kInvalid, "the folder holds another cluster's backups", "Use a new folder.");
  }
  SC_TRY(CheckIsNoCopy(config, *last, adopts));
  return *std::move(last);
}

Status CheckFollows(const pb::State& state, const pb::Backup& last) {
  if (last.epoch() > state.epoch() || (last.has_lineage() && !Descends(state, last)))
    return GoneBack(last, state.epoch());
  return {};
}

std::unexpected<Error> GoneBack(const pb::Backup& last, std::uint64_t epoch) {
  return Fail(
      code::kInvalid,
      std::format("the folder has epoch {}, but the cluster has gone back to {}", last.epoch(),
                  epoch < last.epoch() ? std::to_string(epoch) : "before that backup"),
      "Keep that folder for what the cluster has lost, and use a new one.");
}

Result<BackupFolder> OpenForBackup(const Location& location, cluster::Catalog& catalog) {
  if (!location.key_file.empty() && !load::IsS3(location.path)) {
    using std::filesystem::absolute;
    const auto way =
        std::filesystem::proximate(absolute(location.key_file), absolute(location.path));
    if (*way.begin() != "..") {
      return Fail(code::kInvalid, "the key file is inside the backup folder",
                  "Keep it where those who can read the backups can't.");
    }
  }
  BackupFolder::Fence fence;
  if (load::IsS3(location.path)) fence = SC_TRY(LockInCatalog(catalog, location.path));
  return BackupFolder::Open(location, Access::kWrite, std::move(fence));
}

}  // namespace shellcube::backup
