#include "cli/backup/restore_users.h"

#include <algorithm>
#include <print>

#include "cli/access_commands.h"
#include "cli/backup/later_erasures.h"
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

// One whose name the cluster already has is left as it is. Says whether it is the backup's.
template <class Holder>
Result<bool> Add(cluster::Catalog& catalog, const pb::State& state, const Holder& holder,
                 google::protobuf::RepeatedPtrField<Holder>* (pb::Access::*list)()) {
  bool is_ours = false;
  SC_TRY(cluster::EditAccess(catalog, state, [&](pb::Access& access) {
    const Holder* present = cluster::FindNamed(*(access.*list)(), holder.name());
    const bool is_free = CheckNewName(access, holder.name()).has_value();
    if (is_free) *(access.*list)()->Add() = holder;
    is_ours = is_free || (present != nullptr && present->token() == holder.token());
    return Status();
  }));
  return is_ours;
}

// The gateways delete from them whoever has been withdrawn since.
Status AddShared(cluster::Catalog& catalog, const pb::State& state, const pb::Backup& latest,
                 const std::string& group) {
  for (const pb::Shared& shared : latest.shared()) {
    if (shared.group() != group) continue;
    SC_TRY(cluster::EditAccess(catalog, state, [&](pb::Access& access) {
      const std::string subject = cluster::SharedSubject(shared);
      if (!std::ranges::contains(access.shared(), subject, cluster::SharedSubject))
        *access.add_shared() = shared;
      return Status();
    }));
  }
  return {};
}

void WarnOfNamesake(const std::string& subject) {
  std::println(stderr, "warning: {} exists already, and gets no grant", subject);
}

}  // namespace

// Groups go first, so that no user has a grant before a group's policy narrows it.
Status RestoreUsers(cluster::Catalog& catalog, const pb::State& state, const pb::Backup& restored,
                    const pb::Backup& latest) {
  auto users = latest.users();
  auto groups = latest.groups();
  for (pb::User& user : users) user.clear_grants();
  for (pb::Group& group : groups) group.clear_grants();
  for (const pb::Table& saved : cluster::LiveTables(restored)) {
    const pb::Table* successor = Successor(saved, latest);
    const pb::Table* table = cluster::FindTable(state, saved.schema().name());
    if (successor == nullptr) {
      std::println(stderr, "note: nobody has a grant on {}, since it had been dropped by epoch {}",
                   saved.schema().name(), latest.epoch());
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
  const pb::Access present = SC_TRY(cluster::ReadUsers(catalog, state));
  for (pb::Group& group : groups) {
    google::protobuf::erase_if(*group.mutable_members(), [&](std::string_view name) {
      const pb::User* namesake = cluster::FindNamed(present.users(), name);
      const pb::User* member = cluster::FindNamed(users, name);
      return member == nullptr || (namesake != nullptr && namesake->token() != member->token());
    });
    if (SC_TRY(Add(catalog, state, group, &pb::Access::mutable_groups))) {
      SC_TRY(AddShared(catalog, state, latest, group.name()));
      continue;
    }
    WarnOfNamesake(cluster::GroupSubject(group.name()));
    for (const std::string& member : group.members())
      cluster::FindNamed(users, member)->mutable_policies()->MergeFrom(group.policies());
  }
  for (const pb::User& user : users) {
    if (!SC_TRY(Add(catalog, state, user, &pb::Access::mutable_users)))
      WarnOfNamesake(cluster::UserSubject(user.name()));
  }
  return {};
}

}  // namespace shellcube::cli
