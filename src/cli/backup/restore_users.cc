#include "cli/backup/restore_users.h"

#include <algorithm>
#include <format>

#include "cli/access_commands.h"
#include "cli/backup/lineage.h"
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

void AddShared(pb::Access& access, const pb::Backup& latest, const std::string& group) {
  for (const pb::Shared& shared : latest.shared()) {
    const std::string subject = cluster::SharedSubject(shared);
    if (shared.group() == group &&
        !std::ranges::contains(access.shared(), subject, cluster::SharedSubject)) {
      *access.add_shared() = shared;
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
    notes.push_back(WarningOfNamesake(cluster::GroupSubject(group.name())));
    for (const std::string& member : group.members())
      cluster::FindNamed(users, member)->mutable_policies()->MergeFrom(group.policies());
  }
  for (const pb::User& user : users) {
    if (!Add(access, user, *access.mutable_users()))
      notes.push_back(WarningOfNamesake(cluster::UserSubject(user.name())));
  }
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
