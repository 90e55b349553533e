#include "gateway/postgres_mirror.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <map>
#include <set>

#include "cluster/config.h"
#include "cluster/users.h"
#include "schema/schema.h"

namespace shellcube::gateway {
namespace {

using Labels = std::map<std::string, std::string>;

// What is ours carries a comment that says which table or user it stands for.
constexpr const char* kTableLabels = R"(
  SELECT relname, obj_description(pg_class.oid, 'pg_class') FROM pg_class
  JOIN pg_foreign_table ON ftrelid = pg_class.oid JOIN pg_foreign_server s ON s.oid = ftserver
  WHERE srvname = 'shellcube' AND relnamespace = 'public'::regnamespace)";
constexpr const char* kUserLabels = R"(
  SELECT rolname, shobj_description(oid, 'pg_authid') FROM pg_authid
  WHERE shobj_description(oid, 'pg_authid') LIKE 'Shellcube user %')";

std::string LabelOf(const pb::Table& table) {
  return std::format("Shellcube table {}", table.id());
}
std::string LabelOf(const pb::User& user) { return "Shellcube user " + user.token(); }

Result<Labels> ReadLabels(PostgresSession& session, const char* query) {
  Labels labels;
  for (const auto& row : SC_TRY(session.Run(query))) labels[row[0]] = row[1];
  return labels;
}

std::string TableName(const PostgresSession& session, std::string_view name) {
  return "public." + session.Name(name);
}

// The definitions of the columns that the foreign table lacks.
Result<std::vector<std::string>> MissingColumns(PostgresSession& session, const pb::Table& table) {
  std::set<std::string> present;
  for (const auto& row : SC_TRY(session.Run(
           std::format("SELECT attname FROM pg_attribute WHERE attrelid = to_regclass({})",
                       session.Literal(TableName(session, table.schema().name())))))) {
    present.insert(row[0]);
  }
  std::vector<schema::ColumnRef> columns = schema::Columns(table.schema());
  std::ranges::sort(columns, {}, &schema::ColumnRef::id);
  std::vector<std::string> definitions;
  for (const schema::ColumnRef& column : columns) {
    if (present.contains(column.name())) continue;
    definitions.push_back(session.Name(column.name()) + " " + schema::SqlTypeName(*column.column));
  }
  return definitions;
}

Status MirrorTable(PostgresSession& session, const pb::Table& table, bool exists) {
  const std::string name = TableName(session, table.schema().name());
  const std::vector<std::string> missing = SC_TRY(MissingColumns(session, table));
  if (!exists) {
    SC_TRY(session.Run(std::format(
        "CREATE FOREIGN TABLE {0} ({1}) SERVER shellcube; COMMENT ON FOREIGN TABLE {0} IS {2}",
        name, absl::StrJoin(missing, ", "), session.Literal(LabelOf(table)))));
  } else if (!missing.empty()) {
    SC_TRY(session.Run(
        std::format("ALTER FOREIGN TABLE {} ADD {}", name, absl::StrJoin(missing, ", ADD "))));
  }
  return {};
}

// The user is shut out first, since dropping may have to wait for other analysts' transactions.
Status RemoveUser(PostgresSession& session, const std::string& user) {
  const std::string name = session.Name(user);
  SC_TRY(session.Run(std::format("ALTER ROLE {} NOLOGIN", name)));
  SC_TRY(session.Run(
      std::format("SELECT pg_terminate_backend(pid, 2000) FROM pg_stat_activity WHERE usename = {}",
                  session.Literal(user))));
  SC_TRY(session.Run(std::format("DROP OWNED BY {0} CASCADE; DROP ROLE {0}", name)));
  return {};
}

std::string GrantStatement(const PostgresSession& session, const pb::Table& table,
                           const pb::Grant& grant, const std::string& grantee) {
  std::vector<std::string> columns = cluster::GrantedColumns(grant, table.schema());
  for (std::string& column : columns) column = session.Name(column);
  if (!grant.all_columns() && columns.empty()) return {};
  return std::format("GRANT SELECT {} ON {} TO {};",
                     grant.all_columns() ? "" : "(" + absl::StrJoin(columns, ", ") + ")",
                     TableName(session, table.schema().name()), grantee);
}

std::string UserStatements(const PostgresSession& session, const pb::User& user, bool exists,
                           const pb::State& state) {
  const std::string name = session.Name(user.name());
  std::string sql;
  if (!exists) {
    sql =
        std::format("CREATE ROLE {0}; CREATE SCHEMA AUTHORIZATION {0}; COMMENT ON ROLE {0} IS {1};",
                    name, session.Literal(LabelOf(user)));
  }
  sql += std::format("ALTER ROLE {} LOGIN PASSWORD {};", name,
                     user.verifier().empty() ? "NULL" : session.Literal(user.verifier()));
  for (const pb::Table& table : state.tables()) {
    sql +=
        std::format("REVOKE ALL ON {} FROM {};", TableName(session, table.schema().name()), name);
    const auto grant = std::ranges::find(user.grants(), table.id(), &pb::Grant::table);
    if (grant != user.grants().end()) sql += GrantStatement(session, table, *grant, name);
  }
  return sql;
}

}  // namespace

Result<PostgresSession> OpenDatabase(std::uint16_t port,
                                     const std::string& administrator_password) {
  PostgresSession first = SC_TRY(PostgresSession::Connect(port, "postgres"));
  const std::string find =
      "SELECT FROM pg_database WHERE datname = " + first.Literal(cluster::kDatabase);
  if (SC_TRY(first.Run(find)).empty()) {
    SC_TRY(first.Run("CREATE DATABASE " + first.Name(cluster::kDatabase)));
  }
  PostgresSession session = SC_TRY(PostgresSession::Connect(port, cluster::kDatabase));
  SC_TRY(
      session.Run(std::format("CREATE EXTENSION IF NOT EXISTS shellcube; ALTER ROLE {} PASSWORD {};"
                              "REVOKE CONNECT ON DATABASE postgres, template1 FROM PUBLIC",
                              session.Name(cluster::kAdministrator),
                              session.Literal(session.Verifier(administrator_password)))));
  return session;
}

Status MirrorTables(PostgresSession& session, const pb::State& state) {
  Labels wanted;
  for (const pb::Table& table : state.tables()) wanted[table.schema().name()] = LabelOf(table);
  Labels present = SC_TRY(ReadLabels(session, kTableLabels));
  for (const auto& [name, label] : present) {
    if (wanted.contains(name) && wanted[name] == label) continue;
    SC_TRY(session.Run(std::format("DROP FOREIGN TABLE {} CASCADE", TableName(session, name))));
  }
  // One table that can't be made, say for a view of the same name, doesn't hold up the others.
  Status outcome;
  for (const pb::Table& table : state.tables()) {
    const Status made =
        MirrorTable(session, table, present[table.schema().name()] == LabelOf(table));
    if (!made) outcome = made;
  }
  return outcome;
}

Status MirrorUsers(PostgresSession& session, const std::vector<pb::User>& users,
                   const pb::State& state) {
  Labels wanted;
  for (const pb::User& user : users) wanted[user.name()] = LabelOf(user);
  Labels present = SC_TRY(ReadLabels(session, kUserLabels));
  Status outcome;
  for (const auto& [name, label] : present) {
    if (wanted.contains(name) && wanted[name] == label) continue;
    if (const Status removed = RemoveUser(session, name); !removed) outcome = removed;
  }
  for (const pb::User& user : users) {
    const bool exists = present[user.name()] == LabelOf(user);
    const auto made = session.Run(UserStatements(session, user, exists, state));
    if (!made) outcome = std::unexpected(made.error());
  }
  return outcome;
}

}  // namespace shellcube::gateway
