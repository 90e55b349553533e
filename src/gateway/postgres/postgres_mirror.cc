#include "gateway/postgres/postgres_mirror.h"

#include <absl/strings/strip.h>

#include <algorithm>
#include <format>

#include "cluster/rights/users.h"
#include "cluster/runtime/config.h"
#include "cluster/witness/takeover.h"
#include "gateway/postgres/foreign_columns.h"
#include "gateway/postgres/foreign_tables.h"
#include "gateway/postgres/grants.h"
#include "gateway/postgres/groups.h"
#include "gateway/postgres/policy_table.h"
#include "gateway/postgres/removed_users.h"
#include "gateway/postgres/set_aside.h"

namespace shellcube::gateway {
namespace {

// A setting that only awaits a restart is no mistake.
constexpr const char* kRefusedFiles = R"(
  SELECT 'pg_hba.conf' FROM pg_hba_file_rules WHERE error IS NOT NULL
  UNION SELECT 'pg_ident.conf' FROM pg_ident_file_mappings WHERE error IS NOT NULL
  UNION SELECT 'postgresql.conf' FROM pg_file_settings f WHERE error IS NOT NULL
    AND NOT EXISTS (SELECT FROM pg_settings s
                    WHERE (f.name IS NULL AND f.error LIKE '%without restarting%')
                       OR (lower(f.name) = lower(s.name) AND context = 'postmaster')))";

std::string SchemasOf(const pb::State& state) {
  std::string text = "tables";
  for (const pb::Table& table : cluster::LiveTables(state)) {
    text += std::to_string(table.id()) + table.schema().SerializeAsString();
  }
  return text;
}

// Backends know by the server's row that rights have changed, and drop their plans.
std::string Admission(const pb::Access& access, bool is_filling) {
  return std::format("ALTER SERVER shellcube VERSION '{}{}{}'", access.serial(),
                     is_filling ? " filling" : "", access.unconfirmed() ? " unconfirmed" : "");
}

// The subject that is out of step while a change fails as a whole.
constexpr const char* kEveryone = "users and groups";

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
    std::vector<ForeignTable> present = SC_TRY(ListForeignTables(session));
    for (ForeignTable& table : present) {
      if (const pb::Table* namesake = cluster::FindTable(state, table.name))
        SC_TRY(Identify(session, table, *namesake));
      if (std::ranges::contains(state.tables(), table, ForeignTable::For)) continue;
      Note(next.obstacles, cluster::TableSubject(table.name), SetAside(session, table));
      any_set_aside_ = true;
    }
    for (const pb::Table& table : cluster::LiveTables(state)) {
      const bool exists = std::ranges::contains(present, ForeignTable::For(table));
      const std::string subject = cluster::TableSubject(table.schema().name());
      Note(next.obstacles, subject,
           WithClashNamed(exists ? ShowColumns(session, table.schema(),
                                               state.epoch() >= cluster::kTakeoverLeap)
                                 : CreateForeignTable(session, table),
                          subject));
    }
    tables_ = std::move(next);
  }
  return ClearAway(session);
}

Status Mirror::ClearAway(PostgresSession& session) {
  if (!any_set_aside_) return {};
  const bool relations = SC_TRY(DropThoseSetAside(session));
  any_set_aside_ = SC_TRY(ClearAwayGroups(session)) || relations;
  return {};
}

Status Mirror::ShowUsers(PostgresSession& session, net::Network& network, const pb::State& state) {
  const pb::Access& access = state.access();
  Progress users{.wanted = tables_.wanted + (access.unconfirmed() ? "?" : "!")};
  for (const auto& [subject, error] : tables_.obstacles) users.wanted += subject;
  for (const pb::User& user : access.users()) users.wanted += user.SerializeAsString();
  for (const pb::Group& group : access.groups()) users.wanted += group.SerializeAsString();
  Progress shared{.wanted = users.wanted + std::to_string(access.serial())};
  const bool are_users_shown = users.wanted == users_.wanted && users_.obstacles.empty();
  if (are_users_shown && shared.wanted == shared_.wanted && shared_.obstacles.empty()) return {};

  cluster::SharedParts parts(network, state);
  bool is_filling = false;
  const auto show = [&](SqlTransaction& transaction) -> Status {
    if (!are_users_shown) {
      SC_TRY(ShowRoles(transaction, access, users.obstacles));
      SC_TRY(ShowGrants(transaction, access, state, users.obstacles));
      SC_TRY(ShowPolicies(transaction, access));
    }
    SC_TRY(RetireShared(transaction, access, parts));
    const bool may_put_off =
        admitted_ && admitted_ != access.serial() && admitted_ >= cluster::WithdrawalSerial(access);
    is_filling = SC_TRY(ShowShared(transaction, state, parts, may_put_off, shared.obstacles));
    if (!transaction.has_changed() && admitted_ == access.serial()) return {};
    any_set_aside_ = true;
    return transaction.Change(Admission(access, is_filling));
  };
  const auto fill = [&](SqlTransaction& transaction) -> Status {
    SC_TRY(ShowShared(transaction, state, parts, /*may_put_off=*/false, shared.obstacles));
    return transaction.Change(Admission(access, /*is_filling=*/false));
  };
  const auto show_all = [&]() -> Status {
    SC_TRY(SqlTransaction::Run(session, show));
    if (is_filling) admitted_.reset();
    if (!are_users_shown) SC_TRY(ClearAwayUsers(session));
    if (is_filling) SC_TRY(SqlTransaction::Run(session, fill));
    admitted_ = access.serial();
    return {};
  };
  const Status shown = show_all();
  if (!Note(users_.obstacles, kEveryone, shown)) return shown;
  users_ = std::move(users);
  shared_ = std::move(shared);
  return ClearAway(session);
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
  all.insert(shared_.obstacles.begin(), shared_.obstacles.end());
  return all;
}

Status CheckNameIsFree(PostgresSession& session, const std::string& subject) {
  std::string_view name = subject;
  const bool is_table = absl::ConsumePrefix(&name, cluster::TableSubject(""));
  if (!is_table && !absl::ConsumePrefix(&name, cluster::UserSubject("")))
    absl::ConsumePrefix(&name, cluster::GroupSubject(""));
  const bool is_ours = is_table ? std::ranges::contains(SC_TRY(ListForeignTables(session)), name,
                                                        &ForeignTable::name)
                                : SC_TRY(ListRoles(session)).contains(std::string(name));
  if (is_ours) return {};
  const std::string trial =
      is_table
          ? std::format("CREATE FOREIGN TABLE {} () SERVER shellcube", TableName(session, name))
          : std::format("CREATE ROLE {0}; CREATE SCHEMA AUTHORIZATION {0}", session.Name(name));
  SC_TRY(session.Run("BEGIN"));
  const Status vacated = is_table ? Status() : VacateSchema(session, std::string(name));
  const auto made = vacated.and_then([&] { return session.Run(trial); });
  SC_TRY(session.Run("ROLLBACK"));
  return WithClashNamed(made.transform([](const auto&) {}), subject);
}

}  // namespace shellcube::gateway
