#include "cli/backup_places.h"

#include <absl/strings/strip.h>

#include <algorithm>
#include <cstdlib>
#include <format>
#include <print>
#include <ranges>

#include "backup/own_folder.h"
#include "backup/withdrawal_notices.h"
#include "base/test_point.h"
#include "cli/file_owner.h"
#include "cluster/catalog/outcomes.h"
#include "load/input/s3.h"
#include "net/anchors.h"

namespace shellcube::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPrefix = "backup/places-v1/";
// Each costs a withdrawal a few requests. This covers a month of folders named by their dates.
constexpr std::size_t kMostPlaces = 32;

std::string FullName(const std::string& path) {
  return std::string(absl::StripSuffix(
      load::IsS3(path) ? path : fs::weakly_canonical(fs::absolute(path)).string(), "/"));
}

std::string UntoldKey(const std::string& key) {
  return cluster::kUntoldPrefix + key.substr(std::string_view(kPrefix).size());
}

cluster::Transaction Forgetting(const std::string& key) {
  return {.deleted_keys = {key, UntoldKey(key)}};
}

std::string EndpointFor(const std::string& location) {
  if (!load::IsS3(location)) return "";
  for (const char* name : {"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}) {
    if (const char* given = std::getenv(name)) return given;  // NOLINT(concurrency-mt-unsafe)
  }
  return "";
}

// code::kInvalid only if the place is another history's. One that is missing may be unmounted.
Status Tell(const cluster::Config& config, cluster::Cluster& cluster,
            const pb::BackupPlace& place) {
  // Another server may have a bucket of that name.
  if (EndpointFor(place.location()) != place.endpoint()) {
    return Fail(code::kNotFound,
                std::format("its backup had {} for AWS_ENDPOINT_URL",
                            place.endpoint().empty() ? "nothing" : place.endpoint()));
  }
  const auto folder = backup::BackupFolder::Open(
      {.path = place.location(), .key_file = place.key_file()}, backup::Access::kBeside);
  return folder ? TellFolder(config, cluster, *folder)
                : Fail(code::kNotFound, folder.error().cause);
}

}  // namespace

Status RememberPlace(const cluster::Config& config, cluster::Catalog& catalog,
                     const backup::Location& location) {
  pb::BackupPlace place;
  place.set_location(FullName(location.path));
  if (!location.key_file.empty()) place.set_key_file(fs::absolute(location.key_file).string());
  place.set_endpoint(EndpointFor(location.path));
  for (const cluster::Member& anchor : config.Anchors()) place.add_anchors(anchor.Address());
  const std::string key = kPrefix + DigestOf(place.location()).Hex();
  SC_TRY(catalog.Apply(
      {.puts = {{key, place.SerializeAsString()}}, .deleted_keys = {UntoldKey(key)}}));
  std::vector<cluster::Entry> all = SC_TRY(catalog.List(kPrefix));
  std::ranges::sort(all, std::greater(), &cluster::Entry::modified);
  for (const cluster::Entry& old : all | std::views::drop(kMostPlaces))
    SC_TRY(catalog.Apply(Forgetting(old.key)));
  return {};
}

Status ForgetPlace(cluster::Catalog& catalog, const std::string& path) {
  const std::string key = kPrefix + DigestOf(FullName(path)).Hex();
  if (!SC_TRY(catalog.Get(key)))
    return Fail(code::kNotFound, std::format("withdrawals are not told to {}", path));
  SC_TRY(catalog.Apply(Forgetting(key)));
  return {};
}

Status TellFolder(const cluster::Config& config, cluster::Cluster& cluster,
                  const backup::BackupFolder& folder) {
  const std::optional<pb::Backup> last = SC_TRY(backup::ReadLast(folder, config, /*adopts=*/false));
  if (!last) return Fail(code::kNotFound, "it holds no backup");
  const cluster::SnapshotPtr latest = SC_TRY(cluster.Published());
  SC_TRY(backup::CheckFollows(latest->state, *last));
  if (latest->state.epoch() == last->epoch()) return {};
  cluster::Files files(cluster.network(), latest->state.nodes());
  const pb::Backup notice = SC_TRY(backup::NoticeOf(config.id, files, latest->state));
  std::optional<AsOwnerOf> owner;
  if (!load::IsS3(folder.path())) owner.emplace(folder.path());
  SC_TRY(FailPoint("withdraw.before_notice"));
  SC_TRY(folder.WriteNotice(notice));
  std::ignore = folder.RemoveNoticesBefore(notice);  // They do no harm.
  return {};
}

void TellBackups(const cluster::Config& config, cluster::Cluster& cluster) {
  const auto warn = [](std::string_view which, const Error& why, bool is_gone) {
    std::println(stderr, "warning: {} not told of the withdrawal, since {}. {}", which, why.cause,
                 is_gone
                     ? "That place is now forgotten."
                     : "Run this again once that is mended, or back up. If those backups are gone "
                       "for good, run 'shellcube backup --forget --to' with that place.");
  };
  const auto entries = cluster.catalog().List(kPrefix);
  if (!entries) return warn("the backups were", entries.error(), false);
  for (const cluster::Entry& entry : *entries) {
    pb::BackupPlace place;
    if (!place.ParseFromString(entry.value)) continue;
    // A copy of the cluster has the original's catalog.
    const std::vector<std::string> anchors(place.anchors().begin(), place.anchors().end());
    if (!net::AreOneCluster(anchors, config.CredentialsFor(net::Role::kAdmin).anchors)) continue;
    const Status told = Tell(config, cluster, place);
    const bool is_gone = !told && told.error().Is(code::kInvalid);
    if (!told) warn(std::format("the backup in {} was", place.location()), told.error(), is_gone);
    cluster::Transaction note = is_gone ? Forgetting(entry.key) : cluster::Transaction();
    note.guards = {{.key = entry.key, .revision = entry.modified}};
    if (told) note.deleted_keys = {UntoldKey(entry.key)};
    if (!told && !is_gone) note.puts = {{UntoldKey(entry.key), place.location()}};
    std::ignore = cluster.catalog().Apply(note);
  }
}

}  // namespace shellcube::cli
