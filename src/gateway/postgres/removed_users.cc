#include "gateway/postgres/removed_users.h"

#include <format>

#include "cluster/rights/users.h"

namespace shellcube::gateway {
namespace {

// With the token and the rest, the role's new name then fits PostgreSQL's 63 bytes.
constexpr std::size_t kNameBytesKept = 38;

// What the role owns, and what others have made in its schemas.
constexpr std::string_view kObjects = R"(
  WITH role AS (SELECT oid FROM pg_roles WHERE rolname = {})
  SELECT pg_describe_object(classid, objid, 0) FROM pg_shdepend, role
    WHERE refobjid = role.oid AND deptype = 'o'
      AND classid NOT IN ('pg_namespace'::regclass, 'pg_default_acl'::regclass)
      AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
  UNION SELECT pg_describe_object(classid, objid, 0) FROM pg_depend, pg_namespace, role
    WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_namespace.oid
      AND nspowner = role.oid AND classid <> 'pg_default_acl'::regclass
  ORDER BY 1)";

// Statements that take back what the role was given of others' objects. Its views would otherwise
// go on reading them. Only whoever passed a right on can take it back, even from a superuser.
constexpr std::string_view kRevocations = R"(
  WITH given AS (
    SELECT classid, objid, objsubid FROM pg_shdepend JOIN pg_database d ON d.oid = dbid
    WHERE datname = current_database() AND refobjid = {0}::regrole AND deptype = 'a'),
  lists(object, list, owner) AS (
    SELECT format('ON %s', oid::regclass), relacl, relowner FROM pg_class
      WHERE (tableoid, oid, 0) IN (TABLE given)
    UNION ALL SELECT format('(%I) ON %s', attname, oid::regclass), attacl, relowner
      FROM pg_class c JOIN pg_attribute ON attrelid = oid
      WHERE (c.tableoid, oid, attnum) IN (TABLE given) AND relkind <> 'f'
    UNION ALL SELECT format('ON ROUTINE %s', oid::regprocedure), proacl, proowner FROM pg_proc
      WHERE (tableoid, oid, 0) IN (TABLE given)
    UNION ALL SELECT format('ON SCHEMA %I', nspname), nspacl, nspowner FROM pg_namespace
      WHERE (tableoid, oid, 0) IN (TABLE given))
  SELECT DISTINCT grantor = owner,
    format('SET LOCAL ROLE %s; REVOKE ALL %s FROM %s CASCADE; RESET ROLE',
           CASE grantor WHEN owner THEN 'NONE' ELSE grantor::regrole::text END, object,
           grantee::regrole)
  FROM lists, aclexplode(list) WHERE grantee = {0}::regrole ORDER BY 1)";
constexpr std::string_view kMemberships = R"(
  SELECT format('REVOKE %s FROM %s GRANTED BY %s CASCADE;', roleid::regrole, member::regrole,
                grantor::regrole)
  FROM pg_auth_members WHERE {0}::regrole IN (member, roleid))";

Result<PostgresSession::Rows> ObjectsOf(PostgresSession& session, std::string_view role) {
  return session.Run(std::format(kObjects, session.Literal(role)));
}

std::string RemovedLabel(std::string_view token) {
  return Role{.kind = Role::kRemovedUser, .token = std::string(token)}.Label();
}

// Up to 0.4.1, a user who came back with a backup got a second role, which may be removed too.
Result<std::string> NameOnceRemoved(PostgresSession& session, const std::string& name,
                                    const std::string& token) {
  const std::string usual = RemovedName(name, token);
  const PostgresSession::Rows other =
      SC_TRY(session.Run(std::format("SELECT {}::regrole::oid FROM pg_roles WHERE rolname = {}",
                                     session.Literal(session.Name(name)), session.Literal(usual))));
  return other.empty() ? usual : RemovedName(name, other[0][0]);
}

}  // namespace

std::string RemovedName(const std::string& name, const std::string& token) {
  return std::format("{}_removed_{}", name.substr(0, kNameBytesKept), token);
}

Result<bool> HasSchema(PostgresSession& session, const std::string& name) {
  return !SC_TRY(session.Run("SELECT FROM pg_namespace WHERE nspname = " + session.Literal(name)))
              .empty();
}

Status RemoveRole(SqlTransaction& transaction, const std::string& name, Role role) {
  PostgresSession& session = transaction.session();
  const std::string quoted = session.Name(name);
  for (const auto& row : SC_TRY(session.Run(std::format(kRevocations, session.Literal(quoted))))) {
    // Whoever passed it on may no longer reach the object. The role reads no facts by it anyway.
    const Status revoked = transaction.TryChange(row[1]);
    if (row[0] == "t") SC_TRY(revoked);
  }
  std::string sql;
  for (const auto& row : SC_TRY(session.Run(std::format(kMemberships, session.Literal(quoted)))))
    sql += row[0];
  role.kind = role.kind == Role::kUser ? Role::kRemovedUser : Role::kRemovedGroup;
  const std::string new_name = session.Name(SC_TRY(NameOnceRemoved(session, name, role.token)));
  sql += std::format(
      "ALTER ROLE {0} NOLOGIN PASSWORD NULL; COMMENT ON ROLE {0} IS {1}; "
      "ALTER ROLE {0} RENAME TO {2};",
      quoted, session.Literal(role.Label()), new_name);
  if (role.kind == Role::kRemovedGroup && SC_TRY(HasSchema(session, name)))
    sql += std::format("ALTER SCHEMA {} RENAME TO {}", quoted, new_name);
  return transaction.Change(sql);
}

Status ClearAwayUsers(PostgresSession& session, const pb::Access& access) {
  for (const auto& [name, role] : SC_TRY(ListRoles(session))) {
    const pb::User* user = cluster::FindNamed(access.users(), name);
    const bool is_removed = role.kind == Role::kRemovedUser;
    if (!is_removed && (user == nullptr || !user->suspended())) continue;
    SC_TRY(session.Run(std::format(
        "SELECT pg_terminate_backend(pid, 2000) FROM pg_stat_activity WHERE usename = {}",
        session.Literal(name))));
    if (!is_removed || !SC_TRY(ObjectsOf(session, name)).empty()) continue;
    std::ignore =
        session.Run(std::format("DROP OWNED BY {0} RESTRICT; DROP ROLE {0}", session.Name(name)));
  }
  return {};
}

Result<bool> ClearAwayGroups(PostgresSession& session) {
  bool any_left = false;
  for (const auto& [name, role] : SC_TRY(ListRoles(session))) {
    if (role.kind != Role::kRemovedGroup) continue;
    const std::string contents = std::format(
        "SELECT FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass "
        "AND refobjid = to_regnamespace({}) AND deptype = 'n'",
        session.Literal(session.Name(name)));
    any_left |= !SC_TRY(session.Run(contents)).empty() ||
                !SC_TRY(ObjectsOf(session, name)).empty() ||
                !session.Run(std::format("SET LOCAL lock_timeout = 10; DROP SCHEMA IF EXISTS {0};"
                                         "DROP OWNED BY {0}; DROP ROLE {0}",
                                         session.Name(name)));
  }
  return any_left;
}

Result<pb::Leftovers> LeftoversOf(PostgresSession& session, std::string_view token) {
  pb::Leftovers left;
  for (const auto& role :
       SC_TRY(session.Run(std::format("SELECT rolname, oid::regrole FROM pg_roles WHERE "
                                      "shobj_description(oid, 'pg_authid') = {}",
                                      session.Literal(RemovedLabel(token)))))) {
    left.set_owner(role[1]);
    for (const auto& object : SC_TRY(ObjectsOf(session, role[0]))) left.add_objects(object[0]);
  }
  return left;
}

Status VacateSchema(PostgresSession& session, const std::string& name) {
  for (const auto& owner : SC_TRY(session.Run(std::format(
           "SELECT nspowner::regrole FROM pg_namespace "
           "WHERE nspname = {} AND starts_with(shobj_description(nspowner, 'pg_authid'), {})",
           session.Literal(name), session.Literal(RemovedLabel("")))))) {
    SC_TRY(session.Run(std::format("ALTER SCHEMA {} RENAME TO {}", session.Name(name), owner[0])));
  }
  return {};
}

}  // namespace shellcube::gateway
