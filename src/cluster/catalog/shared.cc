#include "cluster/catalog/shared.h"

#include <zstd.h>

#include <format>
#include <ranges>

#include "base/random_id.h"
#include "cluster/catalog/change.h"
#include "cluster/runtime/config.h"

namespace shellcube::cluster {
namespace {

// They are part of the state, which every commit writes and every gateway then reads.
constexpr std::size_t kMostBytes = 1 << 20;
constexpr std::size_t kMostBytesInAll = 8 << 20;
// So that no analyst can take all the room, or keep the gateways busy making tables.
constexpr std::size_t kMostBytesOfAuthor = kMostBytesInAll / 2;
constexpr std::size_t kLeastBytesCounted = 4 << 10;

// Rows that compress to nothing still take each gateway's time and disk.
std::size_t BytesCounted(const pb::Shared& shared) {
  constexpr std::size_t kMostCompression = 16;  // Lists of ids compress about four times.
  const std::string& rows = shared.rows();
  const std::size_t plain = rows.empty() ? 0 : ZSTD_getFrameContentSize(rows.data(), rows.size());
  return std::max({shared.ByteSizeLong(), plain / kMostCompression, kLeastBytesCounted});
}

Status CheckRoom(const pb::Access& access, const pb::Shared& added) {
  std::size_t in_all = 0;
  std::size_t of_author = 0;
  for (const pb::Shared& shared : access.shared()) {
    const std::size_t bytes = BytesCounted(shared);
    in_all += bytes;
    if (shared.author() == added.author()) of_author += bytes;
  }
  const auto refuse = [](std::string_view what, std::size_t bytes, std::size_t most) {
    return Fail(code::kLimit,
                std::format("{} would take {} KiB compressed, and the limit is {} KiB", what,
                            bytes >> 10, most >> 10),
                "Share a view that selects the rows, take back something else with "
                "shellcube.unshare, or have an operator load the rows as a table.");
  };
  if (BytesCounted(added) > kMostBytes)
    return refuse(added.name(), BytesCounted(added), kMostBytes);
  if (of_author > kMostBytesOfAuthor)
    return refuse("all that you share", of_author, kMostBytesOfAuthor);
  if (in_all > kMostBytesInAll) return refuse("all that is shared", in_all, kMostBytesInAll);
  return {};
}

Status Apply(pb::Access& access, const pb::Shared& shared, bool unshare) {
  const bool is_administrator = shared.author() == kAdministrator;
  const pb::Group* group = FindNamed(access.groups(), shared.group());
  if (group == nullptr ||
      (!is_administrator && !std::ranges::contains(group->members(), shared.author()))) {
    return Fail(code::kDenied, std::format("you are in no group \"{}\"", shared.group()),
                "An operator adds members with `shellcube group join`.");
  }
  auto& all = *access.mutable_shared();
  const auto old = std::ranges::find(all, SharedSubject(shared), SharedSubject);
  if (old == all.end() && unshare) {
    return Fail(code::kNotFound, std::format("there is no {}", SharedSubject(shared)));
  }
  if (old != all.end()) {
    if (old->author() != shared.author() && !is_administrator &&
        std::ranges::contains(group->members(), old->author())) {
      return Fail(code::kDenied, std::format("{} is {}'s", SharedSubject(shared), old->author()),
                  "Only its author or the administrator can replace it or take it back.");
    }
    all.erase(old);
  }
  if (unshare) return {};
  *all.Add() = shared;
  return CheckRoom(access, shared);
}

}  // namespace

Result<std::uint64_t> Share(Cluster& cluster, const pb::SharingRequest& request) {
  pb::Shared shared = request.shared();
  shared.set_token(RandomId());
  const bool has_rows = !request.unshare() && shared.query().empty();
  if (has_rows) shared.set_rows(Compressed(request.rows()));
  const auto edit = [&](pb::Access& access, const pb::State& state) -> Status {
    if (has_rows) SC_TRY(CheckIdsAreLegible(shared, request.rows(), state));
    return Apply(access, shared, request.unshare());
  };
  return SC_TRY(EditAccess(cluster, edit))->state.access().serial();
}

Result<bool> ForgetWithdrawn(pb::State& state, const Withdrawn& withdrawn) {
  bool found = false;
  for (pb::Shared& shared : *state.mutable_access()->mutable_shared()) {
    found |= SC_TRY(withdrawn.DeleteFrom(shared));
  }
  if (!found) return false;
  NoteEditOfAccess(state);
  state.set_erasure_version(state.version() + 1);
  return true;
}

Status ForgetWithdrawn(Cluster& cluster, Withdrawn& withdrawn) {
  const auto forget = [&](pb::State& state) -> Result<Effect> {
    if (state.access().shared().empty()) return Effect::kNone;
    SC_TRY(withdrawn.Update(cluster.network(), state));
    return SC_TRY(ForgetWithdrawn(state, withdrawn)) ? Effect::kNewLayout : Effect::kNone;
  };
  pb::State trial = SC_TRY(PublishedWithAccess(cluster))->state;
  if (SC_TRY(forget(trial)) == Effect::kNone) return {};
  constexpr std::chrono::seconds kPatience{5};
  SC_TRY(CommitChange(cluster, {.purpose = "withdrawal from shared tables", .patience = kPatience},
                      forget));
  return {};
}

}  // namespace shellcube::cluster
