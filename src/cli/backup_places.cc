#include "cli/backup_places.h"

#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <cstdlib>
#include <format>

#include "backup/own_folder.h"
#include "backup/withdrawal_notices.h"
#include "base/test_point.h"
#include "cli/file_owner.h"
#include "cluster/commit/change.h"
#include "load/input/s3.h"

namespace shellcube::cli {
namespace {

namespace fs = std::filesystem;

// Outlasts an election in the catalog. A backup must not wait long for a cluster that can't commit.
constexpr std::chrono::seconds kPatience{20};
// The catalog has a place under this until the state can take it.
constexpr const char* kWaiting = "backup/waiting-places-v1/";

std::string FullName(const std::string& path) {
  return std::string(absl::StripSuffix(
      load::IsS3(path) ? path : fs::weakly_canonical(fs::absolute(path)).string(), "/"));
}

std::string EndpointFor(const std::string& location) {
  if (!load::IsS3(location)) return "";
  for (const char* name : {"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}) {
    if (const char* given = std::getenv(name)) return given;  // NOLINT(concurrency-mt-unsafe)
  }
  return "";
}

pb::BackupPlace* FindPlace(pb::State& state, const std::string& location) {
  auto& places = *state.mutable_backup_places();
  const auto found = std::ranges::find(places, location, &pb::BackupPlace::location);
  return found != places.end() ? &*found : nullptr;
}

// `edit` says whether it has changed them. If it doesn't, the cluster needn't be able to commit.
Result<cluster::SnapshotPtr> EditPlaces(cluster::Cluster& cluster,
                                        const std::function<bool(pb::State&)>& edit) {
  const cluster::SnapshotPtr latest = SC_TRY(cluster.Published());
  pb::State trial;
  *trial.mutable_backup_places() = latest->state.backup_places();
  trial.set_withdrawal_version(latest->state.withdrawal_version());
  if (!edit(trial)) return latest;
  return cluster::CommitChange(
      cluster, {.purpose = "note of a backup", .patience = kPatience, .suits_standby = true},
      [&](pb::State& state) -> Result<cluster::Effect> {
        return edit(state) ? cluster::Effect::kNewLayout : cluster::Effect::kNone;
      });
}

// A known place keeps what it has been told of.
Result<cluster::SnapshotPtr> Remember(cluster::Cluster& cluster, const pb::BackupPlace& place) {
  return EditPlaces(cluster, [&](pb::State& state) {
    pb::BackupPlace* known = FindPlace(state, place.location());
    if (known == nullptr) {
      *state.add_backup_places() = place;
      return true;
    }
    if (known->key_file() == place.key_file() && known->endpoint() == place.endpoint())
      return false;
    known->set_key_file(place.key_file());
    known->set_endpoint(place.endpoint());
    return true;
  });
}

// Gives a state that has every place.
Result<cluster::SnapshotPtr> RememberWaiting(cluster::Cluster& cluster) {
  for (const cluster::Entry& entry : SC_TRY(cluster.catalog().List(kWaiting))) {
    if (pb::BackupPlace place; place.ParseFromString(entry.value)) SC_TRY(Remember(cluster, place));
    SC_TRY(cluster.catalog().Apply(
        {.guards = {{.key = entry.key, .revision = entry.modified}}, .deleted_keys = {entry.key}}));
  }
  return cluster.Published();
}

void NoteAllTold(cluster::Cluster& cluster, const std::vector<std::string>& locations,
                 std::uint64_t version) {
  std::ignore = EditPlaces(cluster, [&](pb::State& state) {
    bool has_changed = false;
    for (const std::string& location : locations) {
      pb::BackupPlace* place = FindPlace(state, location);
      if (place == nullptr ||
          place->told_version() >= std::min(version, state.withdrawal_version()))
        continue;
      place->set_told_version(version);
      has_changed = true;
    }
    return has_changed;
  });
}

Status WriteNotice(const cluster::Config& config, cluster::Cluster& cluster, const pb::State& state,
                   const backup::BackupFolder& folder) {
  cluster::Files files(cluster.network(), state.nodes());
  const pb::Backup notice = SC_TRY(backup::NoticeOf(config.id, files, state));
  std::optional<AsOwnerOf> owner;
  if (!load::IsS3(folder.path())) owner.emplace(folder.path());
  SC_TRY(FailPoint("withdraw.before_notice"));
  SC_TRY(folder.WriteNotice(notice));
  std::ignore = folder.RemoveNoticesBefore(notice);  // They do no harm.
  return {};
}

Status Tell(const cluster::Config& config, cluster::Cluster& cluster,
            const pb::BackupPlace& place) {
  // Another server may have a bucket of that name.
  if (EndpointFor(place.location()) != place.endpoint()) {
    return Fail(code::kNotFound,
                std::format("its backup had {} for AWS_ENDPOINT_URL",
                            place.endpoint().empty() ? "nothing" : place.endpoint()));
  }
  const auto folder = SC_TRY(backup::BackupFolder::Open(
      {.path = place.location(), .key_file = place.key_file()}, backup::Access::kBeside));
  const std::optional<pb::Backup> last = SC_TRY(backup::ReadLast(folder, config, /*adopts=*/false));
  if (!last) return Fail(code::kNotFound, "it holds no backup");
  const cluster::SnapshotPtr latest = SC_TRY(cluster.Published());  // No older than that backup.
  SC_TRY(backup::CheckFollows(latest->state, *last));
  if (latest->state.epoch() == last->epoch() &&
      place.told_version() >= latest->state.withdrawal_version())
    return {};
  return WriteNotice(config, cluster, latest->state, folder);
}

}  // namespace

Result<std::uint64_t> FollowWithdrawals(const cluster::Config& config, cluster::Cluster& cluster,
                                        const backup::Location& location,
                                        const backup::BackupFolder& folder, std::uint64_t version) {
  pb::BackupPlace place;
  place.set_location(FullName(location.path));
  if (!location.key_file.empty()) place.set_key_file(fs::absolute(location.key_file).string());
  place.set_endpoint(EndpointFor(location.path));
  place.set_told_version(version);
  if (!Remember(cluster, place)) {
    SC_TRY(cluster.catalog().Apply(
        {.puts = {{kWaiting + place.location(), place.SerializeAsString()}}}));
  }
  const cluster::SnapshotPtr latest = SC_TRY(cluster.Published());
  if (latest->state.withdrawal_version() <= version) return version;
  SC_TRY(WriteNotice(config, cluster, latest->state, folder));
  return latest->state.version();
}

void NoteTold(cluster::Cluster& cluster, const std::string& path, std::uint64_t version) {
  NoteAllTold(cluster, {FullName(path)}, version);
}

Status ForgetPlace(cluster::Cluster& cluster, const std::string& path) {
  const std::string name = FullName(path);
  const auto is_it = [&](const pb::BackupPlace& place) { return place.location() == name; };
  if (std::ranges::none_of(SC_TRY(RememberWaiting(cluster))->state.backup_places(), is_it))
    return Fail(code::kNotFound, std::format("withdrawals are not told to {}", path));
  SC_TRY(EditPlaces(cluster, [&](pb::State& state) {
    return erase_if(*state.mutable_backup_places(), is_it) != 0;
  }));
  return {};
}

Status TellBackups(const cluster::Config& config, cluster::Cluster& cluster) {
  const cluster::SnapshotPtr latest = SC_TRY(RememberWaiting(cluster));
  std::vector<std::string> told;
  std::vector<std::string> failures;
  // Even one that has been told, since that replaces a notice that it has lost.
  for (const pb::BackupPlace& place : latest->state.backup_places()) {
    if (const Status done = Tell(config, cluster, place)) {
      told.push_back(place.location());
    } else if (place.told_version() < latest->state.withdrawal_version()) {
      failures.push_back(std::format("the backup in {} was not told of the withdrawal, since {}",
                                     place.location(), done.error().cause));
    }
  }
  if (!told.empty()) NoteAllTold(cluster, told, latest->state.version());
  if (failures.empty()) return {};
  return Fail(code::kNotFound,
              std::format("the facts are removed, but a restore could bring them back: {}",
                          absl::StrJoin(failures, "; ")),
              "Run this again where that place can be reached, or back up to it. If it is gone "
              "for good, or is not this cluster's, run 'shellcube backup --forget --to PLACE'.");
}

}  // namespace shellcube::cli
