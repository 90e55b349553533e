#include "gateway/postgres/postgres_mirror.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <format>
#include <functional>
#include <map>
#include <set>

#include "cluster/catalog/users.h"
#include "cluster/runtime/config.h"
#include "schema/schema.h"

namespace shellcube::gateway {
namespace {

using Labels = std::map<std::string, std::string>;
using Tables = std::vector<std::reference_wrapper<const pb::Table>>;

// What is ours carries a comment that says which table or user it stands for.
constexpr const char* kTableLabels = R"(
  SELECT relname, obj_description(pg_class.oid, 'pg_class') FROM pg_class
  JOIN pg_foreign_table ON ftrelid = pg_class.oid JOIN pg_foreign_server s ON s.oid = ftserver
  WHERE srvname = 'shellcube' AND relnamespace = 'public'::regnamespace)";
constexpr const char* kUserLabels = R"(
  SELECT rolname, shobj_description(oid, 'pg_authid') FROM pg_authid
  WHERE shobj_description(oid, 'pg_authid') LIKE 'Shellcube user %')";
constexpr const char* kUsersSerial = R"(
  SELECT obj_description(oid, 'pg_foreign_server') FROM pg_foreign_server
  WHERE srvname = 'shellcube')";

// A setting that only awaits a restart is no mistake.
constexpr const char* kRefusedFiles = R"(
  SELECT 'pg_hba.conf' FROM pg_hba_file_rules WHERE error IS NOT NULL
  UNION SELECT 'pg_ident.conf' FROM pg_ident_file_mappings WHERE error IS NOT NULL
  UNION SELECT 'postgresql.conf' FROM pg_file_settings f WHERE error IS NOT NULL
    AND NOT EXISTS (SELECT FROM pg_settings s
                    WHERE (f.name IS NULL AND f.error LIKE '%without restarting%')
                       OR (lower(f.name) = lower(s.name) AND context = 'postmaster')))";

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
// Shutting out would itself wait for a session that is changing its own password.
Status RemoveUser(PostgresSession& session, const std::string& user) {
  const std::string name = session.Name(user);
  const std::string end_sessions =
      std::format("SELECT pg_terminate_backend(pid, 2000) FROM pg_stat_activity WHERE usename = {}",
                  session.Literal(user));
  SC_TRY(session.Run(end_sessions));
  SC_TRY(session.Run(std::format("ALTER ROLE {} NOLOGIN", name)));
  SC_TRY(session.Run(end_sessions));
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

// Grants change apart from the password, which an open transaction of the user's own can hold up.
Status MirrorUser(PostgresSession& session, const pb::User& user, bool exists,
                  const Tables& tables) {
  const std::string name = session.Name(user.name());
  std::string sql;
  if (!exists) {
    sql =
        std::format("CREATE ROLE {0}; CREATE SCHEMA AUTHORIZATION {0}; COMMENT ON ROLE {0} IS {1};",
                    name, session.Literal(LabelOf(user)));
  }
  for (const pb::Table& table : tables) {
    sql +=
        std::format("REVOKE ALL ON {} FROM {};", TableName(session, table.schema().name()), name);
    const auto grant = std::ranges::find(user.grants(), table.id(), &pb::Grant::table);
    if (grant != user.grants().end()) sql += GrantStatement(session, table, *grant, name);
  }
  const auto granted = session.Run(sql);
  if (granted || exists) {
    SC_TRY(session.Run(
        std::format("ALTER ROLE {} LOGIN PASSWORD {}", name,
                    user.verifier().empty() ? "NULL" : session.Literal(user.verifier()))));
  }
  SC_TRY(granted);
  return {};
}

// A namesake that was made in SQL must not get the table's grants.
Result<Tables> ShownTables(PostgresSession& session, const pb::State& state) {
  Labels present = SC_TRY(ReadLabels(session, kTableLabels));
  Tables shown;
  for (const pb::Table& table : state.tables()) {
    if (present[table.schema().name()] == LabelOf(table)) shown.emplace_back(table);
  }
  return shown;
}

std::string SchemasOf(const pb::State& state) {
  std::string text = "tables";
  for (const pb::Table& table : state.tables()) {
    text += std::to_string(table.id()) + table.schema().SerializeAsString();
  }
  return text;
}

template <class T>
Result<T> WithClashNamed(Result<T> outcome, const std::string& subject) {
  // PostgreSQL's codes for a duplicate table, schema, and type or role.
  if (outcome || !(outcome.error().Is("42P07") || outcome.error().Is("42P06") ||
                   outcome.error().Is(code::kDuplicate))) {
    return outcome;
  }
  return Fail(
      code::kDuplicate,
      std::format("an object made in SQL has the name of {} ({})", subject, outcome.error().cause),
      "Drop or rename that object.");
}

template <class T>
void Note(Obstacles& obstacles, const std::string& subject, Result<T> outcome) {
  if (!outcome) obstacles.emplace(subject, WithClashNamed(std::move(outcome), subject).error());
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
  // The extension's schema has the administrator's name, and by default would hide fact tables.
  SC_TRY(session.Run(
      std::format("CREATE EXTENSION IF NOT EXISTS shellcube; ALTER ROLE {0} PASSWORD {1};"
                  "ALTER ROLE {0} SET search_path = public, shellcube;"
                  "REVOKE CONNECT ON DATABASE postgres, template1 FROM PUBLIC",
                  session.Name(cluster::kAdministrator),
                  session.Literal(session.Verifier(administrator_password)))));
  return session;
}

Status Mirror::ShowTables(PostgresSession& session, const pb::State& state) {
  Progress next{.wanted = SchemasOf(state)};
  if (next.wanted == tables_.wanted && tables_.obstacles.empty()) return {};
  Labels wanted;
  for (const pb::Table& table : state.tables()) wanted[table.schema().name()] = LabelOf(table);
  Labels present = SC_TRY(ReadLabels(session, kTableLabels));
  for (const auto& [name, label] : present) {
    if (wanted.contains(name) && wanted[name] == label) continue;
    Note(next.obstacles, cluster::TableSubject(name),
         session.Run(std::format("DROP FOREIGN TABLE {} CASCADE", TableName(session, name))));
  }
  for (const pb::Table& table : state.tables()) {
    const std::string& name = table.schema().name();
    Note(next.obstacles, cluster::TableSubject(name),
         MirrorTable(session, table, present[name] == LabelOf(table)));
  }
  tables_ = std::move(next);
  return {};
}

Status Mirror::ShowUsers(PostgresSession& session, const pb::Access& access,
                         const pb::State& state) {
  if (serial_ != access.serial()) {
    SC_TRY(session.Run(std::format("COMMENT ON SERVER shellcube IS '{}'", access.serial())));
    serial_ = access.serial();
  }
  const auto& users = access.users();
  Progress next{.wanted = tables_.wanted};
  for (const auto& [subject, error] : tables_.obstacles) next.wanted += subject;
  for (const pb::User& user : users) next.wanted += user.SerializeAsString();
  const bool changed = next.wanted != users_.wanted;
  if (!changed && users_.obstacles.empty()) return {};

  Labels wanted;
  for (const pb::User& user : users) wanted[user.name()] = LabelOf(user);
  Labels present = SC_TRY(ReadLabels(session, kUserLabels));
  for (const auto& [name, label] : present) {
    if (wanted.contains(name) && wanted[name] == label) continue;
    Note(next.obstacles, cluster::UserSubject(name), RemoveUser(session, name));
  }
  const Tables tables = SC_TRY(ShownTables(session, state));
  for (const pb::User& user : users) {
    const std::string subject = cluster::UserSubject(user.name());
    if (!changed && !users_.obstacles.contains(subject)) continue;
    const bool exists = present[user.name()] == LabelOf(user);
    Note(next.obstacles, subject, MirrorUser(session, user, exists, tables));
  }
  users_ = std::move(next);
  return {};
}

Status Mirror::ShowCopyOfUsers(PostgresSession& session, const pb::State& state) {
  if (!serial_) {
    const PostgresSession::Rows rows = SC_TRY(session.Run(kUsersSerial));
    std::uint64_t serial = 0;
    serial_ = !rows.empty() && absl::SimpleAtoi(rows[0][0], &serial) ? serial : 0;
  }
  if (serial_ == 0 || state.access().serial() < serial_) return {};
  return ShowUsers(session, state.access(), state);
}

// PostgreSQL's own messages may quote a secret, so they stay in its log.
Status Mirror::CheckSettings(PostgresSession& session) {
  Obstacles refused;
  for (const auto& row : SC_TRY(session.Run(kRefusedFiles))) {
    refused.emplace("file site/" + row[0], Error{.sqlstate = std::string(code::kInvalid),
                                                 .cause = "PostgreSQL refuses it",
                                                 .remedy = "Its own log says why."});
  }
  settings_ = std::move(refused);
  return {};
}

Obstacles Mirror::obstacles() const {
  Obstacles all = tables_.obstacles;
  all.insert(settings_.begin(), settings_.end());
  all.insert(users_.obstacles.begin(), users_.obstacles.end());
  return all;
}

Status CheckNameIsFree(PostgresSession& session, const std::string& subject) {
  std::string_view name = subject;
  const bool is_table = absl::ConsumePrefix(&name, cluster::TableSubject(""));
  if (!is_table) absl::ConsumePrefix(&name, cluster::UserSubject(""));
  const Labels ours = SC_TRY(ReadLabels(session, is_table ? kTableLabels : kUserLabels));
  if (ours.contains(std::string(name))) return {};
  const std::string trial =
      is_table
          ? std::format("CREATE FOREIGN TABLE {} () SERVER shellcube", TableName(session, name))
          : std::format("CREATE ROLE {0}; CREATE SCHEMA AUTHORIZATION {0}", session.Name(name));
  auto made = WithClashNamed(session.Run("BEGIN; " + trial), subject);
  SC_TRY(session.Run("ROLLBACK"));
  SC_TRY(std::move(made));
  return {};
}

}  // namespace shellcube::gateway
