#include "gateway/postgres/roles.h"

#include <array>
#include <format>
#include <set>

#include "cluster/rights/users.h"
#include "gateway/postgres/removed_owners.h"
#include "gateway/postgres/removed_users.h"
#include "gateway/user_label.h"

namespace shellcube::gateway {
namespace {

// By Role::Kind. The token follows.
constexpr std::array<std::string_view, 4> kLabels = {
    kUserLabel, kGroupLabel, "Removed Shellcube user ", "Removed Shellcube group "};

constexpr const char* kRoles = R"(
  SELECT rolname, description, rolcanlogin, rolpassword
  FROM pg_authid JOIN pg_shdescription ON objoid = oid AND classoid = 'pg_authid'::regclass)";
constexpr const char* kMemberships = R"(
  SELECT pg_get_userbyid(roleid), pg_get_userbyid(member), grantor::regrole FROM pg_auth_members)";
constexpr std::string_view kClosedSchemas = R"(
  SELECT quote_ident(rolname) FROM pg_authid r JOIN pg_namespace n ON nspname = rolname
  WHERE starts_with(shobj_description(r.oid, 'pg_authid'), '{}')
    AND NOT has_schema_privilege(r.oid, n.oid, 'CREATE'))";

bool IsWanted(const pb::Access& access, const std::string& name, const Role& role) {
  const auto has_token = [&](const auto* one) {
    return one != nullptr && one->token() == role.token;
  };
  return role.kind == Role::kUser ? has_token(cluster::FindNamed(access.users(), name))
                                  : has_token(cluster::FindNamed(access.groups(), name));
}

// A restore or a recovery may bring back one that was removed, which then has again what it owned.
Status Make(SqlTransaction& transaction, const std::string& name, const Role& role,
            const std::string* removed) {
  PostgresSession& session = transaction.session();
  SC_TRY(VacateSchema(session, name));
  const std::string quoted = session.Name(name);
  const std::string owner = role.kind == Role::kUser ? quoted : R"("shellcube keeper")";
  std::string sql = removed != nullptr
                        ? std::format("ALTER ROLE {} RENAME TO {};", session.Name(*removed), quoted)
                        : std::format("CREATE ROLE {};", quoted);
  sql += std::format("COMMENT ON ROLE {} IS {};", quoted, session.Literal(role.Label()));
  if (removed != nullptr && SC_TRY(HasSchema(session, *removed))) {
    sql += std::format("ALTER SCHEMA {0} RENAME TO {1}; ALTER SCHEMA {1} OWNER TO {2};",
                       session.Name(*removed), quoted, owner);
  } else {
    sql += std::format("CREATE SCHEMA {} AUTHORIZATION {};", quoted, owner);
  }
  if (role.kind == Role::kGroup) sql += std::format("GRANT USAGE ON SCHEMA {0} TO {0}", quoted);
  return transaction.Change(sql);
}

Status ShowPasswords(SqlTransaction& transaction, const pb::Access& access, const Roles& roles) {
  const PostgresSession& session = transaction.session();
  std::string sql;
  for (const pb::User& user : access.users()) {
    const auto found = roles.find(user.name());
    if (found == roles.end()) continue;
    const bool may_log_in = !access.unconfirmed() && !user.suspended();
    if (found->second.can_log_in == may_log_in && found->second.verifier == user.verifier())
      continue;
    sql += std::format("ALTER ROLE {} {} PASSWORD {};", session.Name(user.name()),
                       may_log_in ? "LOGIN" : "NOLOGIN",
                       user.verifier().empty() ? "NULL" : session.Literal(user.verifier()));
  }
  return transaction.Change(sql);
}

Status ShowMembers(SqlTransaction& transaction, const pb::Access& access, const Roles& roles,
                   Obstacles& obstacles) {
  PostgresSession& session = transaction.session();
  std::map<std::string, std::set<std::string>> wanted;
  for (const pb::Group& group : access.groups()) {
    if (!roles.contains(group.name())) continue;
    std::set<std::string>& members = wanted[group.name()];
    for (const std::string& member : group.members()) {
      if (roles.contains(member) && roles.at(member).kind == Role::kUser) members.insert(member);
    }
  }
  auto missing = wanted;
  std::string revocations;
  for (const auto& row : SC_TRY(session.Run(kMemberships))) {
    if (!wanted.contains(row[0])) continue;
    missing[row[0]].erase(row[1]);
    if (wanted[row[0]].contains(row[1])) continue;
    revocations += std::format("REVOKE {} FROM {} GRANTED BY {} CASCADE;", session.Name(row[0]),
                               session.Name(row[1]), row[2]);
  }
  SC_TRY(transaction.Change(revocations));
  for (const auto& [group, members] : missing) {
    if (members.empty()) continue;
    Note(obstacles, cluster::GroupSubject(group),
         transaction.TryChange(std::format("GRANT {} TO {} WITH INHERIT TRUE, SET FALSE",
                                           session.Name(group), NameList(session, members))));
  }
  return {};
}

}  // namespace

std::string Role::Label() const { return std::string(kLabels[kind]) + token; }

Result<Roles> ListRoles(PostgresSession& session) {
  Roles roles;
  for (const auto& row : SC_TRY(session.Run(kRoles))) {
    const auto* const label =
        std::ranges::find_if(kLabels, [&](auto start) { return row[1].starts_with(start); });
    if (label == kLabels.end()) continue;
    roles[row[0]] = {.kind = static_cast<Role::Kind>(label - kLabels.begin()),
                     .token = row[1].substr(label->size()),
                     .can_log_in = row[2] == "t",
                     .verifier = row[3]};
  }
  return roles;
}

Status ShowRoles(SqlTransaction& transaction, const pb::Access& access, Obstacles& obstacles) {
  Roles roles;
  Roles removed;
  for (const auto& [name, role] : SC_TRY(ListRoles(transaction.session()))) {
    if (role.is_removed()) {
      removed[name] = role;
    } else if (IsWanted(access, name, role)) {
      roles[name] = role;
    } else {
      SC_TRY(RemoveRole(transaction, name, role));
    }
  }
  const auto add = [&](const std::string& name, const Role& role, const std::string& subject) {
    if (roles.contains(name)) return;
    const std::string* earlier = RoleWith(removed, role.token, /*may_be_removed=*/true);
    const Status made = transaction.Try([&] { return Make(transaction, name, role, earlier); });
    if (Note(obstacles, subject, WithClashNamed(made, subject))) roles[name] = role;
  };
  for (const pb::User& user : access.users())
    add(user.name(), {.kind = Role::kUser, .token = user.token()},
        cluster::UserSubject(user.name()));
  for (const pb::Group& group : access.groups()) {
    add(group.name(), {.kind = Role::kGroup, .token = group.token()},
        cluster::GroupSubject(group.name()));
  }
  for (const auto& row :
       SC_TRY(transaction.session().Run(std::format(kClosedSchemas, kGroupLabel))))
    SC_TRY(transaction.Change(std::format("GRANT CREATE ON SCHEMA {0} TO {0}", row[0])));
  SC_TRY(ShowPasswords(transaction, access, roles));
  return ShowMembers(transaction, access, roles, obstacles);
}

}  // namespace shellcube::gateway
