#include "gateway/postgres/last_rights.h"

#include <spdlog/spdlog.h>

#include <format>

#include "base/bytes.h"
#include "base/file.h"
#include "cluster/catalog/lost_edits.h"
#include "cluster/catalog/spare_access.h"
#include "cluster/catalog/users.h"

namespace shellcube::gateway {
namespace {

// With the format's number.
std::string HeaderOf(std::string_view body) {
  return std::format("SCRIGHT01{:016x}", Checksum(body));
}

Result<pb::SpareAccess> Read(const std::filesystem::path& path) {
  const std::optional<std::string> bytes = SC_TRY(ReadIfPresent(path));
  pb::SpareAccess copy;
  if (!bytes) return copy;
  const std::string body = bytes->substr(std::min(HeaderOf("").size(), bytes->size()));
  if (bytes->starts_with(HeaderOf(body)) && copy.ParseFromString(body)) return copy;
  return Fail(code::kCorrupt, std::format("{} is damaged", path.string()));
}

}  // namespace

LastRights::LastRights(const std::filesystem::path& gateway_folder)
    : path_(gateway_folder / "rights") {
  if (auto copy = Read(path_)) {
    copy_ = *std::move(copy);
  } else {
    spdlog::warn("the last copy of the rights is lost: {}", copy.error().cause);
  }
}

Result<cluster::SnapshotPtr> LastRights::Follow(cluster::Cluster& cluster,
                                                cluster::SnapshotPtr published) {
  if (!published->state.access().settled())
    published = SC_TRY(cluster::PublishedWithAccess(cluster));
  if (cluster::HasLostEdits(published->state.access(), copy_)) {
    std::vector<std::string> done;
    published =
        SC_TRY(cluster::EditAccess(cluster, [&](pb::Access& access, const pb::State& state) {
          done = cluster::TakeLostEdits(access, state, copy_);
          return Status();
        }));
    for (const std::string& line : done)
      spdlog::warn("{}, as in a version that 'recover' gave up", line);
  }
  const bool is_new = published->state.access().serial() != copy_.access().serial();
  if (is_new) copy_ = cluster::SpareOf(published->state);
  if (is_new || !is_saved_) {
    // A full disk must not hold up a revocation.
    const std::string body = copy_.SerializeAsString();
    const Status saved = ReplaceFile(path_, HeaderOf(body) + body);
    if (!saved && is_new) spdlog::warn("{}", saved.error().cause);
    is_saved_ = saved.has_value();
  }
  return published;
}

}  // namespace shellcube::gateway
