#include "cli/backup/restore_users.h"

#include <algorithm>
#include <print>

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

// A user whom the cluster already has is left as it is.
Status AddUser(cluster::Catalog& catalog, const pb::State& state, const pb::User& user) {
  return cluster::EditUser(catalog, state, user.name(), [&](std::optional<pb::User>& present) {
    if (present && present->SerializeAsString() != user.SerializeAsString()) {
      std::println(stderr, "warning: user {} exists already, and gets no grant", user.name());
    }
    if (!present) present = user;
    return Status();
  });
}

}  // namespace

Status RestoreUsers(cluster::Catalog& catalog, const pb::State& state, const pb::Backup& restored,
                    const pb::Backup& latest) {
  std::vector<pb::User> users(latest.users().begin(), latest.users().end());
  for (pb::User& user : users) user.clear_grants();
  for (const pb::Table& saved : cluster::LiveTables(restored)) {
    const pb::Table* successor = Successor(saved, latest);
    const pb::Table* table = cluster::FindTable(state, saved.schema().name());
    if (successor == nullptr) {
      std::println(stderr, "note: nobody has a grant on {}, since it had been dropped by epoch {}",
                   saved.schema().name(), latest.epoch());
    }
    if (successor == nullptr || table == nullptr) continue;
    for (auto [user, old] : std::views::zip(users, latest.users())) {
      const auto grant = std::ranges::find(old.grants(), successor->id(), &pb::Grant::table);
      if (grant != old.grants().end()) *user.add_grants() = GrantOn(*table, *grant, *successor);
    }
  }
  for (const pb::User& user : users) SC_TRY(AddUser(catalog, state, user));
  return {};
}

}  // namespace shellcube::cli
