// The roles that stand for users and groups, each with a schema of the same name. A comment on the
// role says whom it stands for, so a name made in SQL never passes for one.
#pragma once

#include <absl/strings/str_join.h>

#include <cstdint>
#include <map>
#include <string>

#include "gateway/postgres/sql_transaction.h"
#include "proto/access.pb.h"

namespace shellcube::gateway {

struct Role {
  enum Kind : std::uint8_t { kUser, kGroup, kRemovedUser, kRemovedGroup };

  Kind kind = kUser;
  std::string token;
  bool can_log_in = false;
  std::string verifier;

  [[nodiscard]] bool is_removed() const { return kind == kRemovedUser || kind == kRemovedGroup; }
  [[nodiscard]] std::string Label() const;
};

using Roles = std::map<std::string, Role>;  // By name.

Result<Roles> ListRoles(PostgresSession& session);

// Makes and removes roles, and sets passwords and memberships, wherever they differ. It fails if a
// right can't be taken, and notes a role or membership that can't be made.
Status ShowRoles(SqlTransaction& transaction, const pb::Access& access, Obstacles& obstacles);

// Quoted for SQL, with commas between.
template <class Names>
std::string NameList(const PostgresSession& session, const Names& names) {
  return absl::StrJoin(
      names, ", ", [&](std::string* out, const std::string& name) { *out += session.Name(name); });
}

}  // namespace shellcube::gateway
