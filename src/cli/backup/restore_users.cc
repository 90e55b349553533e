#include "cli/backup/restore_users.h"

#include <algorithm>
#include <format>

#include "cli/access_commands.h"
#include "cli/backup/lineage.h"
#include "cluster/catalog/lost_edits.h"
#include "cluster/catalog/users.h"
#include "schema/schema.h"

namespace shellcube::cli {
namespace {

// Columns are matched by name: a table that was restored and then altered reuses their ids.
pb::Grant GrantOn(const pb::Table& table, const pb::Grant& old, const pb::Table& successor) {
  pb::Grant grant;
  grant.set_table(table.id());
  grant.set_all_columns(old.all_columns());
  for (const std::string& name : cluster::GrantedColumns(old, successor.schema())) {
    if (const auto column = schema::FindColumn(table.schema(), name))
      grant.add_columns(column->column->id());
  }
  return grant;
}

// Whether the backup's user or group is the one that has its name in the cluster, or else can be.
template <class Holder>
bool KeepsName(const pb::Access& access, const Holder& holder,
               const google::protobuf::RepeatedPtrField<Holder>& list) {
  const Holder* present = cluster::FindNamed(list, holder.name());
  return present != nullptr ? present->token() == holder.token()
                            : CheckNewName(access, holder.name()).has_value();
}

// One whose name the cluster already has is left as it is. Says whether it was added.
template <class Holder>
bool Add(pb::Access& access, const Holder& holder,
         google::protobuf::RepeatedPtrField<Holder>& list) {
  if (!CheckNewName(access, holder.name())) return false;
  *list.Add() = holder;
  return true;
}

// A holder that outlived the recovery which gave up an earlier restore gets back those of the
// backup's grants that it still had then. Says whether it had any.
template <class Holder>
bool GiveBack(pb::State& state, const Holder& holder,
              google::protobuf::RepeatedPtrField<Holder>& list) {
  Holder* present = cluster::FindNamed(list, holder.name());
  if (present == nullptr || present->token() != holder.token()) return false;
  bool had_any = false;
  for (const pb::Grant& saved : holder.grants()) {
    const pb::TableSchema& table = cluster::FindTable(state, TableId{saved.table()})->schema();
    // Of several recoveries, the last knows best.
    const auto losses = std::ranges::find_last_if(state.access().lost_grants(), [&](auto& lost) {
      return lost.holder() == holder.token() && lost.table() == table.name();
    });
    if (losses.empty()) continue;
    const pb::Access::LostGrant& lost = losses.front();
    had_any = true;
    pb::Grant& grant = *present->add_grants() = saved;
    if (lost.all_columns()) continue;
    grant.set_all_columns(false);
    grant.clear_columns();
    for (const schema::ColumnRef& column : schema::Columns(table)) {
      const std::uint32_t id = column.column->id();
      if ((saved.all_columns() || std::ranges::contains(saved.columns(), id)) &&
          std::ranges::contains(lost.columns(), column.name())) {
        grant.add_columns(id);
      }
    }
  }
  return had_any;
}

void AddShared(pb::Access& access, const pb::Backup& latest, const std::string& group) {
  for (const pb::Shared& shared : latest.shared()) {
    const std::string subject = cluster::SharedSubject(shared);
    if (shared.group() == group &&
        !std::ranges::contains(access.shared(), subject, cluster::SharedSubject)) {
      *access.add_shared() = shared;
    }
  }
}

// Sharing again draws a new token, so the earlier form has been taken back. Adds the later one.
void ReplaceReshared(pb::Access& access, const pb::Access& before, const pb::Backup& latest,
                     std::vector<std::string>& notes) {
  for (const pb::Shared& shared : latest.shared()) {
    const std::string subject = cluster::SharedSubject(shared);
    const pb::Group* own = cluster::FindNamed(access.groups(), shared.group());
    const pb::Group* theirs = cluster::FindNamed(latest.groups(), shared.group());
    if (own != nullptr && theirs != nullptr && own->token() == theirs->token() &&
        std::ranges::contains(before.shared(), subject, cluster::SharedSubject) &&
        !std::ranges::contains(access.shared(), subject, cluster::SharedSubject)) {
      *access.add_shared() = shared;
      notes.push_back(std::format("note: {} is replaced by its later form", subject));
    }
  }
}

std::string WarningOfNamesake(const std::string& subject) {
  return std::format("warning: {} exists already, and gets no grant", subject);
}

}  // namespace

std::vector<std::string> RestoreUsers(pb::State& state, const pb::Backup& restored,
                                      const pb::Backup& latest) {
  pb::Access& access = *state.mutable_access();
  std::vector<std::string> notes;
  auto users = latest.users();
  auto groups = latest.groups();
  for (pb::User& user : users) user.clear_grants();
  for (pb::Group& group : groups) group.clear_grants();
  for (const pb::Table& saved : cluster::LiveTables(restored)) {
    const pb::Table* successor = Successor(saved, latest);
    const pb::Table* table = cluster::FindTable(state, saved.schema().name());
    if (successor == nullptr) {
      notes.push_back(
          std::format("note: nobody has a grant on {}, since it had been dropped by epoch {}",
                      saved.schema().name(), latest.epoch()));
    }
    if (successor == nullptr || table == nullptr) continue;
    const auto regrant = [&](auto& holders, const auto& olds) {
      for (auto [holder, old] : std::views::zip(holders, olds)) {
        const auto grant = std::ranges::find(old.grants(), successor->id(), &pb::Grant::table);
        if (grant != old.grants().end()) *holder.add_grants() = GrantOn(*table, *grant, *successor);
      }
    };
    regrant(users, latest.users());
    regrant(groups, latest.groups());
  }
  for (pb::Group& group : groups) {
    google::protobuf::erase_if(*group.mutable_members(), [&](std::string_view name) {
      const pb::User* member = cluster::FindNamed(users, name);
      return member == nullptr || !KeepsName(access, *member, access.users());
    });
    if (KeepsName(access, group, access.groups())) {
      AddShared(access, latest, group.name());
    }
    if (Add(access, group, *access.mutable_groups())) continue;
    if (!GiveBack(state, group, *access.mutable_groups()))
      notes.push_back(WarningOfNamesake(cluster::GroupSubject(group.name())));
    for (const std::string& member : group.members())
      cluster::FindNamed(users, member)->mutable_policies()->MergeFrom(group.policies());
  }
  for (const pb::User& user : users) {
    if (!Add(access, user, *access.mutable_users()) &&
        !GiveBack(state, user, *access.mutable_users())) {
      notes.push_back(WarningOfNamesake(cluster::UserSubject(user.name())));
    }
  }
  return notes;
}

std::vector<std::string> FollowSource(pb::State& state, const pb::Backup& latest,
                                      pb::Restore& record) {
  pb::SpareAccess copy;
  *copy.mutable_access()->mutable_users() = latest.users();
  *copy.mutable_access()->mutable_groups() = latest.groups();
  *copy.mutable_access()->mutable_shared() = latest.shared();
  const std::vector<std::uint64_t> order = {latest.epoch(), latest.lineage().commands(),
                                            static_cast<std::uint64_t>(latest.taken_unix_s())};
  std::vector<std::string> notes;
  for (pb::Restore& earlier : *state.mutable_restores()) {
    if (earlier.cluster() != latest.cluster() || earlier.rights_order().empty()) continue;
    if (!std::ranges::lexicographical_compare(earlier.rights_order(), order)) return {};
    const std::vector<std::uint64_t> before(earlier.rights().begin(), earlier.rights().end());
    const pb::Access shown = state.access();
    for (const std::string& done : cluster::Narrow(*state.mutable_access(), state, before, copy))
      notes.push_back(std::format("note: {}, as in the cluster that was backed up", done));
    ReplaceReshared(*state.mutable_access(), shown, latest, notes);
    earlier.clear_rights();
    earlier.clear_rights_order();
  }
  const std::vector<std::uint64_t> rights = cluster::RightsIn(copy.access());
  record.mutable_rights()->Assign(rights.begin(), rights.end());
  record.mutable_rights_order()->Assign(order.begin(), order.end());
  return notes;
}

std::vector<std::string> DetachPolicies(pb::Access& access, const std::string& table) {
  std::vector<std::string> notes;
  const auto detach = [&](auto& holders, auto subject) {
    for (auto& holder : holders) {
      for (pb::Policy& policy : *holder.mutable_policies()) {
        if (policy.participants_in() != table) continue;
        policy.set_participants_in(table + " (dropped)");  // No table can have such a name.
        notes.push_back(std::format(
            "note: policy {} of {} lets no participant be read, since the {} that it last went by "
            "is not the one restored. Add the policy again once that table is up to date.",
            policy.name(), subject(holder.name()), table));
      }
    }
  };
  detach(*access.mutable_users(), cluster::UserSubject);
  detach(*access.mutable_groups(), cluster::GroupSubject);
  return notes;
}

}  // namespace shellcube::cli
