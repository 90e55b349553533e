#include "gateway/postgres/removed_users.h"

#include <format>

namespace shellcube::gateway {
namespace {

constexpr std::string_view kRemovedLabel = "Removed Shellcube user ";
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

// Statements that take back what the role was given of others' tables, views and roles. Its views
// would otherwise go on reading them.
constexpr std::string_view kRevocations = R"(
  SELECT format('REVOKE ALL ON %s FROM %s CASCADE;', objid::regclass, refobjid::regrole)
    FROM pg_shdepend JOIN pg_database d ON d.oid = dbid AND datname = current_database()
    WHERE refobjid = {0}::regrole AND deptype = 'a' AND classid = 'pg_class'::regclass
  UNION SELECT format('REVOKE %s FROM %s GRANTED BY %s CASCADE;', roleid::regrole, member::regrole,
                      grantor::regrole)
    FROM pg_auth_members WHERE member = {0}::regrole)";

Result<PostgresSession::Rows> ObjectsOf(PostgresSession& session, std::string_view role) {
  return session.Run(std::format(kObjects, session.Literal(role)));
}

Status ShutOut(PostgresSession& session, const std::string& user) {
  const std::string name = session.Name(user);
  std::string sql = std::format("ALTER ROLE {} NOLOGIN PASSWORD NULL;", name);
  for (const auto& row : SC_TRY(session.Run(std::format(kRevocations, session.Literal(name))))) {
    sql += row[0];
  }
  SC_TRY(session.Insist(sql));
  SC_TRY(session.Run(
      std::format("SELECT pg_terminate_backend(pid, 2000) FROM pg_stat_activity WHERE usename = {}",
                  session.Literal(user))));
  return {};
}

}  // namespace

Status RemoveUser(PostgresSession& session, const std::string& name, std::string_view token) {
  SC_TRY(ShutOut(session, name));
  const std::string role = session.Name(name);
  if (SC_TRY(ObjectsOf(session, name)).empty() &&
      session.Run(std::format("DROP OWNED BY {0} RESTRICT; DROP ROLE {0}", role))) {
    return {};
  }
  SC_TRY(session.Insist(std::format(
      "COMMENT ON ROLE {0} IS {1}; ALTER ROLE {0} RENAME TO {2}", role,
      session.Literal(std::format("{}{}", kRemovedLabel, token)),
      session.Name(std::format("{}_removed_{}", name.substr(0, kNameBytesKept), token)))));
  return {};
}

Result<pb::Leftovers> LeftoversOf(PostgresSession& session, std::string_view token) {
  pb::Leftovers left;
  for (const auto& role : SC_TRY(
           session.Run(std::format("SELECT rolname, oid::regrole FROM pg_roles WHERE "
                                   "shobj_description(oid, 'pg_authid') = {}",
                                   session.Literal(std::format("{}{}", kRemovedLabel, token)))))) {
    left.set_owner(role[1]);
    for (const auto& object : SC_TRY(ObjectsOf(session, role[0]))) left.add_objects(object[0]);
  }
  return left;
}

Status VacateSchema(PostgresSession& session, const std::string& name) {
  for (const auto& owner : SC_TRY(session.Run(std::format(
           "SELECT nspowner::regrole FROM pg_namespace "
           "WHERE nspname = {} AND starts_with(shobj_description(nspowner, 'pg_authid'), {})",
           session.Literal(name), session.Literal(kRemovedLabel))))) {
    SC_TRY(session.Run(std::format("ALTER SCHEMA {} RENAME TO {}", session.Name(name), owner[0])));
  }
  return {};
}

}  // namespace shellcube::gateway
