#include "cluster/catalog/shared.h"

#include <zstd.h>

#include <format>
#include <ranges>

#include "base/bytes.h"
#include "base/random_id.h"
#include "cluster/catalog/change.h"
#include "cluster/catalog/shared_ids.h"
#include "cluster/runtime/config.h"
#include "schema/schema.h"

namespace shellcube::cluster {
namespace {

// They are part of the state, which every commit writes and every gateway then reads.
constexpr std::size_t kMostBytes = 1 << 20;
constexpr std::size_t kMostBytesInAll = 8 << 20;
// So that no analyst can take all the room, or keep the gateways busy making tables.
constexpr std::size_t kMostBytesOfAuthor = kMostBytesInAll / 2;
constexpr std::size_t kLeastBytesCounted = 4 << 10;

constexpr std::string_view kSetAside = " (set aside)";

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

Status FillTable(net::Network& network, const pb::State& state, const pb::SharedRows& rows,
                 pb::Shared& shared) {
  shared.set_rows(Compressed(rows));
  if (!shared.has_ids() && !HasEntities(state)) return {};
  WholeNumbers numbers;
  numbers.Add(rows);
  pb::SharedIds ids = SC_TRY(ResolveIds(shared, numbers, state));
  *shared.mutable_ids() = std::move(ids);
  SC_TRY(DeleteRows(shared, Withdrawn(network, state, Withdrawn::For::kNewShare)));
  return {};
}

bool IsUnreviewed(const pb::Shared& shared, const pb::State& state) {
  if (shared.has_ids()) return !CheckIdsAreComplete(shared, state);
  return shared.query().empty() && shared.set_aside().empty();
}

bool AwaitsReview(const pb::State& state) {
  const auto is_unreviewed = [&](const pb::Shared& shared) { return IsUnreviewed(shared, state); };
  return std::ranges::any_of(state.access().shared(), is_unreviewed) && HasEntities(state);
}

// Even if no shared table has the withdrawn now, an earlier copy of one may.
void NoteWithdrawal(pb::State& state) {
  state.mutable_access()->set_withdrawal_serial(state.access().serial());
}

void NoteDeletion(pb::State& state) {
  NoteEditOfAccess(state);
  NoteWithdrawal(state);
  state.set_erasure_version(state.version() + 1);
}

}  // namespace

Result<std::uint64_t> Share(Cluster& cluster, const pb::SharingRequest& request) {
  if (!request.unshare() && request.shared().name().ends_with(kSetAside)) {
    return Fail(code::kInvalid, std::format("no shared name can end in \"{}\"", kSetAside),
                "Rename it.");
  }
  const auto edit = [&, token = RandomId()](pb::Access& access, const pb::State& state) -> Status {
    pb::Shared shared = request.shared();
    shared.set_token(token);
    if (!request.unshare() && shared.query().empty())
      SC_TRY(FillTable(cluster.network(), state, request.rows(), shared));
    return Apply(access, shared, request.unshare());
  };
  return SC_TRY(EditAccess(cluster, edit))->state.access().serial();
}

std::string SetAsideName(const std::string& name) {
  return name.size() + kSetAside.size() <= schema::kMaxNameBytes
             ? std::format("{}{}", name, kSetAside)
             : std::format("{:016x}{}", Checksum(name), kSetAside);
}

std::vector<Error> SetAsideShares(const pb::Access& access) {
  std::vector<Error> all;
  for (const pb::Shared& shared : access.shared()) {
    if (shared.set_aside().empty()) continue;
    all.push_back(
        {.cause = std::format("{} is set aside, out of the reach of withdrawals: {}",
                              SharedSubject(shared), shared.set_aside()),
         .remedy = std::format("Have {} share it again or unshare it. Its rows are in \"{}\".",
                               shared.author(), SetAsideName(shared.name()))});
  }
  return all;
}

Status ForgetWithdrawn(net::Network& network, pb::State& state, const pb::TableSchema& table,
                       std::span<const std::int64_t> keys, bool leave_every_table) {
  if (AwaitsReview(state)) SC_TRY(ReviewShared(network, state));
  const Withdrawn withdrawn(network, state, Withdrawn::For::kEarlierShare);
  const auto gone = [&](const pb::IdColumn& column) -> Result<WithdrawalKeys> {
    const bool is_own = std::ranges::contains(column.tables(), table.name());
    const auto is_same = std::bind_front(IsSameEntity, table.entity());
    if (std::ranges::none_of(EntitiesOf(column, state), is_same)) return {};
    if (leave_every_table) return WithdrawalKeys(keys.begin(), keys.end());
    if (!is_own) return {};
    return withdrawn(column);
  };
  bool has_deleted = false;
  for (pb::Shared& shared : *state.mutable_access()->mutable_shared())
    has_deleted |= SC_TRY(DeleteRows(shared, gone));
  has_deleted ? NoteDeletion(state) : NoteWithdrawal(state);
  return {};
}

Result<bool> ReviewShared(net::Network& network, pb::State& state) {
  const bool awaits_review = AwaitsReview(state);
  const Withdrawn withdrawn(network, state, Withdrawn::For::kEarlierShare);
  bool has_deleted = false;
  for (pb::Shared& shared : *state.mutable_access()->mutable_shared()) {
    if (awaits_review && IsUnreviewed(shared, state)) {
      WholeNumbers numbers;
      numbers.Add(SC_TRY(RowsOf(shared)));
      if (Result<pb::SharedIds> ids = ResolveIds(shared, numbers, state)) {
        *shared.mutable_ids() = *std::move(ids);
      } else {
        shared.clear_ids();
        shared.set_set_aside(ids.error().cause);
      }
    }
    has_deleted |= SC_TRY(DeleteRows(shared, withdrawn));
  }
  if (has_deleted) {
    NoteDeletion(state);
  } else if (awaits_review) {
    NoteEditOfAccess(state);
  }
  return has_deleted || awaits_review;
}

Result<std::vector<Error>> ReviewShared(Cluster& cluster) {
  const auto review = [&](pb::State& state) -> Result<Effect> {
    return SC_TRY(ReviewShared(cluster.network(), state)) ? Effect::kNewLayout : Effect::kNone;
  };
  constexpr std::chrono::seconds kPatience{5};
  const ChangeOptions options{.purpose = "review of shared tables", .patience = kPatience};
  SnapshotPtr latest = SC_TRY(PublishedWithAccess(cluster));
  if (AwaitsReview(latest->state)) latest = SC_TRY(CommitChange(cluster, options, review));
  return SetAsideShares(latest->state.access());
}

}  // namespace shellcube::cluster
