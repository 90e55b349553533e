#include "cluster/rights/users.h"

#include <algorithm>
#include <tuple>

#include "cluster/commit/change.h"
#include "cluster/commit/commit_rules.h"
#include "cluster/commit/standby.h"
#include "cluster/rights/spare_access.h"
#include "cluster/waiting.h"
#include "schema/schema.h"

namespace shellcube::cluster {
namespace {

// Outlasts an election in the catalog and a witness's restart. Somebody is waiting at a terminal.
constexpr std::chrono::seconds kPatience{15};
// Gateways and controllers try again by themselves, and have other work meanwhile.
constexpr std::chrono::seconds kSettlingPatience{3};

// A standby's rights are its source's, which its operator may only confirm.
Status CheckStandbyKeeps(const pb::State& state, pb::Access edited) {
  edited.set_unconfirmed(state.access().unconfirmed());
  if (edited.SerializeAsString() == state.access().SerializeAsString()) return {};
  return RefusedByStandby();
}

Result<Effect> Mutate(Cluster& cluster, const AccessAndFilesEdit& edit, std::uint64_t change,
                      pb::State& state) {
  const pb::Access before = state.access();
  if (!before.settled()) Settle(state, SC_TRY(ReadSpare(cluster.catalog())));
  pb::Access edited = state.access();
  SC_TRY(edit(edited, state, change));
  if (IsStandby(state)) SC_TRY(CheckStandbyKeeps(state, edited));
  if (edited.SerializeAsString() == before.SerializeAsString()) return Effect::kNone;
  *state.mutable_access() = std::move(edited);
  NoteEditOfAccess(state);
  return Effect::kNewLayout;
}

Result<SnapshotPtr> Commit(Cluster& cluster, const AccessAndFilesEdit& edit,
                           std::chrono::milliseconds patience, ChangeOptions options = {}) {
  options.purpose = "change of rights";
  options.patience = patience;
  options.suits_standby = true;
  // After a pause that can end a lease, it may have been taken for dead, and countermanded.
  const auto deadline = std::chrono::steady_clock::now() +
                        std::min<std::chrono::milliseconds>(patience, options.lifetime * 4 / 5);
  while (true) {
    auto committed =
        Change::Begin(cluster, options).and_then([&](const std::unique_ptr<Change>& change) {
          return change->Commit(
              [&](pb::State& state) { return Mutate(cluster, edit, change->id(), state); });
        });
    if (committed || !committed.error().Is(code::kConflict) ||
        std::chrono::steady_clock::now() > deadline) {
      return committed;
    }
  }
}

}  // namespace

Result<SnapshotPtr> PublishedWithAccess(Cluster& cluster) {
  SnapshotPtr published = SC_TRY(cluster.Published());
  if (published->state.access().settled()) return published;
  Result<SnapshotPtr> settled = Commit(
      cluster, [](pb::Access&, pb::State&, std::uint64_t) { return Status(); }, kSettlingPatience);
  // It is not the caller's own change, and a second try finds nothing to do.
  if (!settled && settled.error().Is(code::kOutcomeUnknown))
    return Fail(code::kUnavailable, "the rights are not settled yet", "See `shellcube status`.");
  return settled;
}

void NoteEditOfAccess(pb::State& state) {
  pb::Access& access = *state.mutable_access();
  if (!access.settled()) return;  // Its serial is yet to be compared with the catalog's.
  const std::uint64_t withdrawal = WithdrawalSerial(access);
  access.set_serial(std::max(access.serial(), state.version()) + 1);
  access.set_withdrawal_serial(withdrawal);
  google::protobuf::erase_if(*state.mutable_shared_rows(), [&](const pb::Shard& shard) {
    return !std::ranges::contains(access.shared(), shard.key().id(), &pb::Shared::shard) &&
           !std::ranges::contains(state.saved(), shard.key().id(), &pb::SavedSchema::shard);
  });
  std::ranges::sort(*access.mutable_users(), {}, &pb::User::name);
  std::ranges::sort(*access.mutable_groups(), {}, &pb::Group::name);
  std::ranges::sort(*access.mutable_shared(), {}, [](const pb::Shared& shared) {
    return std::tie(shared.group(), shared.name());
  });
}

std::uint64_t WithdrawalSerial(const pb::Access& access) {
  return access.has_withdrawal_serial() ? access.withdrawal_serial() : access.serial();
}

std::vector<std::string> GrantedColumns(const pb::Grant& grant, const pb::TableSchema& table) {
  std::vector<std::string> names;
  for (const schema::ColumnRef& column : schema::Columns(table)) {
    if (std::ranges::contains(grant.columns(), column.column->id())) names.push_back(column.name());
  }
  return names;
}

std::vector<pb::User> EffectiveUsers(const pb::Access& access) {
  std::vector<pb::User> users(access.users().begin(), access.users().end());
  for (pb::User& user : users) {
    for (const pb::Group& group : access.groups()) {
      if (!std::ranges::contains(group.members(), user.name())) continue;
      user.mutable_grants()->MergeFrom(group.grants());
      user.mutable_policies()->MergeFrom(group.policies());
    }
  }
  return users;
}

Result<SnapshotPtr> EditAccess(Cluster& cluster, const AccessEdit& edit, ChangeOptions options) {
  const auto without_files = [&](pb::Access& access, pb::State& state, std::uint64_t) {
    return edit(access, state);
  };
  return EditAccessAndFiles(cluster, without_files, std::move(options));
}

Result<SnapshotPtr> EditAccessAndFiles(Cluster& cluster, const AccessAndFilesEdit& edit,
                                       ChangeOptions options) {
  SnapshotPtr committed = SC_TRY(Commit(cluster, edit, kPatience, std::move(options)));
  const Result<SnapshotPtr> saved = Persist(
      kPatience, [&] { return SaveSpare(cluster).and_then([&] { return cluster.Published(); }); });
  if (!saved) {
    return Fail(saved.error().sqlstate,
                "the change is committed, but has no spare copy yet, since " + saved.error().cause,
                saved.error().remedy);
  }
  // A recovery may have come before the copy.
  if (!HasCommandsOf((*saved)->state, committed->state))
    return Fail(code::kConflict, "a recovery has undone the change", "Run the same command again.");
  return committed;
}

}  // namespace shellcube::cluster
