#include "gateway/postgres/postgres_mirror.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <format>
#include <functional>
#include <map>

#include "cluster/catalog/users.h"
#include "cluster/runtime/config.h"
#include "gateway/postgres/foreign_tables.h"
#include "gateway/postgres/policy_table.h"
#include "gateway/postgres/removed_users.h"

namespace shellcube::gateway {
namespace {

using Labels = std::map<std::string, std::string>;
using Tables = std::vector<std::reference_wrapper<const pb::Table>>;

// An analyst's role carries a comment that says which user it stands for.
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

constexpr std::string_view kUserLabel = "Shellcube user ";
std::string LabelOf(const pb::User& user) { return std::string(kUserLabel) + user.token(); }

Result<Labels> ReadLabels(PostgresSession& session, const char* query) {
  Labels labels;
  for (const auto& row : SC_TRY(session.Run(query))) labels[row[0]] = row[1];
  return labels;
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

Status MirrorUser(PostgresSession& session, const pb::User& user, bool exists,
                  const Tables& tables) {
  const std::string name = session.Name(user.name());
  std::string sql;
  if (!exists) {
    SC_TRY(VacateSchema(session, user.name()));
    sql =
        std::format("CREATE ROLE {0}; CREATE SCHEMA AUTHORIZATION {0}; COMMENT ON ROLE {0} IS {1};",
                    name, session.Literal(LabelOf(user)));
  }
  for (const pb::Table& table : tables) {
    sql += std::format("REVOKE ALL ON {} FROM {} CASCADE;",
                       TableName(session, table.schema().name()), name);
    for (const pb::Grant& grant : user.grants()) {
      if (grant.table() == table.id()) sql += GrantStatement(session, table, grant, name);
    }
  }
  sql += std::format("ALTER ROLE {} LOGIN PASSWORD {}", name,
                     user.verifier().empty() ? "NULL" : session.Literal(user.verifier()));
  SC_TRY(session.Insist(sql));
  return {};
}

// A namesake that was made in SQL must not get the table's grants.
Result<Tables> ShownTables(PostgresSession& session, const pb::State& state) {
  const std::vector<ForeignTable> present = SC_TRY(ListForeignTables(session));
  Tables shown;
  for (const pb::Table& table : cluster::LiveTables(state)) {
    if (std::ranges::contains(present, ForeignTable::For(table))) shown.emplace_back(table);
  }
  return shown;
}

std::string SchemasOf(const pb::State& state) {
  std::string text = "tables";
  for (const pb::Table& table : cluster::LiveTables(state)) {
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
bool Note(Obstacles& obstacles, const std::string& subject, Result<T> outcome) {
  if (outcome) return true;
  obstacles.emplace(subject, WithClashNamed(std::move(outcome), subject).error());
  return false;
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
      std::format("CREATE EXTENSION IF NOT EXISTS shellcube; ALTER EXTENSION shellcube UPDATE;"
                  "ALTER ROLE {0} PASSWORD {1};"
                  "ALTER ROLE {0} SET search_path = public, shellcube;"
                  "REVOKE CONNECT ON DATABASE postgres, template1 FROM PUBLIC",
                  session.Name(cluster::kAdministrator),
                  session.Literal(session.Verifier(administrator_password)))));
  SC_TRY(UpgradeForeignTables(session));
  return session;
}

Status Mirror::ShowTables(PostgresSession& session, const pb::State& state) {
  Progress next{.wanted = SchemasOf(state)};
  if (next.wanted != tables_.wanted || !tables_.obstacles.empty()) {
    const std::vector<ForeignTable> present = SC_TRY(ListForeignTables(session));
    for (const ForeignTable& table : present) {
      if (std::ranges::contains(state.tables(), table, ForeignTable::For)) continue;
      Note(next.obstacles, cluster::TableSubject(table.name), SetAside(session, table));
      any_set_aside_ = true;
    }
    for (const pb::Table& table : cluster::LiveTables(state)) {
      const bool exists = std::ranges::contains(present, ForeignTable::For(table));
      Note(next.obstacles, cluster::TableSubject(table.schema().name()),
           exists ? AddMissingColumns(session, table) : CreateForeignTable(session, table));
    }
    tables_ = std::move(next);
  }
  if (any_set_aside_) any_set_aside_ = SC_TRY(DropThoseSetAside(session));
  return {};
}

Status Mirror::ShowUsers(PostgresSession& session, const pb::Access& access,
                         const pb::State& state) {
  if (serial_ != access.serial()) {
    SC_TRY(session.Insist(std::format("COMMENT ON SERVER shellcube IS '{}'", access.serial())));
    serial_ = access.serial();
  }
  const bool none_has_too_much = SC_TRY(ShowRoles(session, access, state));
  SC_TRY(ShowSharing(session, access));
  return none_has_too_much ? Admit(session, access.serial()) : Status();
}

// Says whether no role has a right that `access` lacks.
Result<bool> Mirror::ShowRoles(PostgresSession& session, const pb::Access& access,
                               const pb::State& state) {
  const std::vector<pb::User> users = cluster::EffectiveUsers(access);
  Progress next{.wanted = tables_.wanted};
  for (const auto& [subject, error] : tables_.obstacles) next.wanted += subject;
  std::string but_policies = next.wanted;
  for (pb::User user : users) {
    next.wanted += user.SerializeAsString();
    user.clear_policies();
    but_policies += user.SerializeAsString();
  }
  const bool changed = next.wanted != users_.wanted;
  if (!changed && users_.obstacles.empty()) return true;

  const bool are_grants_shown = std::exchange(users_but_policies_, but_policies) == but_policies &&
                                !users_.wanted.empty() && users_.obstacles.empty();
  users_.wanted.clear();  // A call that fails half way leaves neither the old nor the new.
  SC_TRY(are_grants_shown ? ReplacePolicies(session, users) : AddPolicies(session, users));
  Labels wanted;
  for (const pb::User& user : users) wanted[user.name()] = LabelOf(user);
  Labels present = SC_TRY(ReadLabels(session, kUserLabels));
  const Tables tables = SC_TRY(ShownTables(session, state));
  bool none_has_too_much = true;
  for (const auto& [name, label] : present) {
    if (wanted.contains(name) && wanted[name] == label) continue;
    none_has_too_much &= Note(next.obstacles, cluster::UserSubject(name),
                              RemoveUser(session, name, absl::StripPrefix(label, kUserLabel)));
  }
  for (const pb::User& user : users) {
    const std::string subject = cluster::UserSubject(user.name());
    if (!changed && !users_.obstacles.contains(subject)) continue;
    const bool exists = present[user.name()] == LabelOf(user);
    const bool shown = Note(next.obstacles, subject, MirrorUser(session, user, exists, tables));
    none_has_too_much &= shown || !exists;
  }
  if (none_has_too_much) SC_TRY(DropOtherPolicies(session, users));
  users_ = std::move(next);
  groups_.wanted.clear();
  return none_has_too_much;
}

Status Mirror::ShowSharing(PostgresSession& session, const pb::Access& access) {
  Progress next{.wanted = std::to_string(access.serial())};
  if (next.wanted == groups_.wanted && groups_.obstacles.empty()) return {};
  SC_TRY(ShowGroups(session, access, next.obstacles));
  if (withdrawn_is_known_ || access.shared().empty()) {
    pb::Access remaining = access;
    for (pb::Shared& shared : *remaining.mutable_shared()) SC_TRY(withdrawn_.DeleteFrom(shared));
    SC_TRY(ShowShared(session, remaining, next.obstacles));
  } else {
    for (const pb::Shared& shared : access.shared())
      next.obstacles.emplace(cluster::SharedSubject(shared), withdrawn_is_known_.error());
  }
  groups_ = std::move(next);
  return {};
}

Result<bool> Mirror::UpdateWithdrawn(net::Network& network, const pb::State& state) {
  const Result<bool> changed = withdrawn_.Update(network, state);
  withdrawn_is_known_ = changed.transform([](bool) {});
  if (changed.value_or(true)) groups_.wanted.clear();
  return changed;
}

Status Mirror::Admit(PostgresSession& session, std::uint64_t serial) {
  if (admitted_ == serial) return {};
  SC_TRY(session.Insist(std::format("ALTER SERVER shellcube VERSION '{}'", serial)));
  admitted_ = serial;
  return {};
}

Status Mirror::ShowCopyOfUsers(PostgresSession& session, const pb::State& state) {
  if (!serial_) {
    const PostgresSession::Rows rows = SC_TRY(session.Run(kUsersSerial));
    std::uint64_t serial = 0;
    serial_ = !rows.empty() && absl::SimpleAtoi(rows[0][0], &serial) ? serial : 0;
  }
  // With no analyst, none has a right that the copy lacks.
  if (serial_ == 0) return Admit(session, state.access().serial());
  if (state.access().serial() < serial_) return {};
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
  all.insert(groups_.obstacles.begin(), groups_.obstacles.end());
  return all;
}

Status CheckNameIsFree(PostgresSession& session, const std::string& subject) {
  std::string_view name = subject;
  const bool is_table = absl::ConsumePrefix(&name, cluster::TableSubject(""));
  if (!is_table && !absl::ConsumePrefix(&name, cluster::UserSubject("")))
    absl::ConsumePrefix(&name, cluster::GroupSubject(""));
  const bool is_ours =
      is_table
          ? std::ranges::contains(SC_TRY(ListForeignTables(session)), name, &ForeignTable::name)
          : SC_TRY(ReadLabels(session, kUserLabels)).contains(std::string(name)) ||
                SC_TRY(IsGroup(session, name));
  if (is_ours) return {};
  const std::string trial =
      is_table
          ? std::format("CREATE FOREIGN TABLE {} () SERVER shellcube", TableName(session, name))
          : std::format("CREATE ROLE {0}; CREATE SCHEMA AUTHORIZATION {0}", session.Name(name));
  SC_TRY(session.Run("BEGIN"));
  const Status vacated = is_table ? Status() : VacateSchema(session, std::string(name));
  auto made = WithClashNamed(vacated.and_then([&] { return session.Run(trial); }), subject);
  SC_TRY(session.Run("ROLLBACK"));
  SC_TRY(std::move(made));
  return {};
}

}  // namespace shellcube::gateway
