#include "gateway/postgres/postgres_mirror.h"

#include <absl/strings/strip.h>

#include <algorithm>
#include <format>
#include <ranges>

#include "base/test_point.h"
#include "cluster/rights/users.h"
#include "cluster/runtime/config.h"
#include "gateway/postgres/foreign_columns.h"
#include "gateway/postgres/foreign_tables.h"
#include "gateway/postgres/grants.h"
#include "gateway/postgres/groups.h"
#include "gateway/postgres/policy_table.h"
#include "gateway/postgres/removed_users.h"
#include "gateway/postgres/set_aside.h"
#include "gateway/shown_version.h"
#include "store/recovery_tag.h"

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
    edits_.clear();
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
      const auto show = [&]() -> Status {
        if (!exists) return CreateForeignTable(session, table);
        const ColumnEdits edits =
            SC_TRY(CompareColumns(session, table.schema(), state.epoch() >= store::kRecoveryLeap));
        if (edits.needs_new_table || !edits.sql.empty()) {
          edits_[table.schema().name()] = edits;
        } else {
          SC_TRY(session.Insist(Commenting(session, table.schema())));
        }
        return {};
      };
      Note(next.obstacles, subject, WithClashNamed(show(), subject));
    }
    SC_TRY(AnnounceChanges(session));
    tables_ = std::move(next);
  }
  return ClearAway(session);
}

Status Mirror::ChangeWhatIsRead(PostgresSession& session, net::Network& network,
                                const cluster::SnapshotPtr& snapshot) {
  if (edits_.empty() && std::ranges::none_of(lags_ | std::views::values, &Lag::is_held)) return {};
  for (const auto& [name, edits] : std::exchange(edits_, {})) {
    Note(tables_.obstacles, cluster::TableSubject(name),
         AlterForeignTable(session, *cluster::FindTable(snapshot->state, name), edits));
    HoldPoint("mirror.after_columns_commit");
    users_.wanted.clear();
    any_set_aside_ = true;
  }
  shared_.wanted.clear();
  return ShowUsers(session, network, snapshot, /*may_end_readers=*/true);
}

Status Mirror::ClearAway(PostgresSession& session) {
  if (!any_set_aside_) return {};
  const bool relations = SC_TRY(DropThoseSetAside(session));
  any_set_aside_ = SC_TRY(ClearAwayGroups(session)) || relations;
  return {};
}

std::string Mirror::VersionFor(const pb::Access& access, const Lags& lags) const {
  std::string version =
      std::format("{}{}", access.serial(), access.unconfirmed() ? kUnconfirmed : "");
  if (!edits_.empty()) version += kAltering;
  for (const auto& [subject, lag] : lags) {
    if (lag.shared.shard() == 0 && !lag.is_held) continue;
    version += LagOf(lag.shared.group(), lag.shared.name());
    version +=
        fills_.failures().contains(subject) ? std::string(kFillFailed) : std::to_string(lag.serial);
  }
  return version;
}

Status Mirror::ShowUsers(PostgresSession& session, net::Network& network,
                         const cluster::SnapshotPtr& snapshot) {
  return ShowUsers(session, network, snapshot, /*may_end_readers=*/false);
}

Status Mirror::ShowUsers(PostgresSession& session, net::Network& network,
                         const cluster::SnapshotPtr& snapshot, bool may_end_readers) {
  const pb::State& state = snapshot->state;
  const pb::Access& access = state.access();
  Progress users{.wanted = tables_.wanted + (access.unconfirmed() ? "?" : "!")};
  for (const auto& [subject, error] : tables_.obstacles) users.wanted += subject;
  for (const pb::User& user : access.users()) users.wanted += user.SerializeAsString();
  for (const pb::Group& group : access.groups()) users.wanted += group.SerializeAsString();
  Progress shared{.wanted = users.wanted + std::to_string(access.serial())};
  const bool are_users_shown = users.wanted == users_.wanted && users_.obstacles.empty();
  const bool is_all_tried =
      are_users_shown && shared.wanted == shared_.wanted && shared_.obstacles.empty();
  if (is_all_tried && lags_.empty()) return {};

  cluster::SharedParts parts(network, state);
  const SharedFills::Labels labels = LabelsOfLargeTables(access, parts);
  if (!fills_.Settle(labels) && is_all_tried && fills_.is_busy()) return {};
  Lags lags;
  std::string version;
  bool has_changed = false;
  const auto show = [&](SqlTransaction& transaction) -> Status {
    if (!are_users_shown) {
      SC_TRY(ShowRoles(transaction, access, users.obstacles));
      SC_TRY(ShowGrants(transaction, access, state, users.obstacles));
      SC_TRY(ShowPolicies(transaction, access));
    }
    SC_TRY(RetireShared(transaction, access, parts));
    for (const auto& [one, is_held] :
         SC_TRY(ShowShared(transaction, state, parts, may_end_readers, shared.obstacles))) {
      const std::string subject = cluster::SharedSubject(one);
      lags[subject] = {.shared = one,
                       .is_held = is_held,
                       .serial = lags_.contains(subject) ? lags_.at(subject).serial : admitted_};
    }
    version = VersionFor(access, lags);
    has_changed = transaction.has_changed() || version != version_;
    // Backends know by the server's row that rights have changed, and drop their plans.
    return transaction.Change(
        has_changed ? "ALTER SERVER shellcube VERSION " + session.Literal(version) : "");
  };
  const auto show_all = [&]() -> Status {
    SC_TRY(SqlTransaction::Run(session, show));
    admitted_ = access.serial();
    version_ = version;
    lags_ = lags;
    any_set_aside_ |= has_changed || !lags.empty();
    for (const auto& [subject, lag] : lags_) {
      if (lag.shared.shard() == 0) continue;
      fills_.Start(subject, labels.at(subject), [&network, snapshot, lag](SqlTransaction& own) {
        cluster::SharedParts files(network, snapshot->state);
        return ShowLargeTable(own, lag.shared, files);
      });
    }
    if (has_changed) SC_TRY(AnnounceChanges(session));
    return are_users_shown ? Status() : ClearAwayUsers(session, access);
  };
  const Status shown = show_all();
  if (!Note(users_.obstacles, kEveryone, shown)) return shown;
  users_ = std::move(users);
  shared_ = std::move(shared);
  return ClearAway(session);
}

// PostgreSQL's own messages may quote a secret, so they stay in its log.
Result<Obstacles> Mirror::CheckSettings(PostgresSession& session, bool would_refuse_to_start) {
  auto files = SC_TRY(session.Run(kRefusedFiles));
  if (would_refuse_to_start) files.push_back({"postgresql.conf"});
  Obstacles refused;
  for (const auto& row : files) {
    refused.emplace("file site/" + row[0], Error{.sqlstate = std::string(code::kInvalid),
                                                 .cause = "PostgreSQL refuses it",
                                                 .remedy = "Its own log says why."});
  }
  return settings_ = std::move(refused);
}

Obstacles Mirror::obstacles() const {
  Obstacles all = tables_.obstacles;
  all.insert(settings_.begin(), settings_.end());
  all.insert(users_.obstacles.begin(), users_.obstacles.end());
  all.insert(shared_.obstacles.begin(), shared_.obstacles.end());
  for (const auto& failure : fills_.failures()) {
    if (lags_.contains(failure.first)) all.insert(failure);
  }
  return all;
}

std::vector<std::string> Mirror::pending() const {
  std::vector<std::string> subjects;
  for (const auto& [subject, lag] : lags_) {
    if (!fills_.failures().contains(subject)) subjects.push_back(subject);
  }
  return subjects;
}

bool Mirror::is_filling() const {
  return std::ranges::any_of(
      pending(), [&](const std::string& subject) { return lags_.at(subject).shared.shard() != 0; });
}

bool Mirror::HasRowsBefore(std::uint64_t serial) const {
  return std::ranges::any_of(lags_, [&](const auto& one) {
    return one.second.shared.shard() != 0 && one.second.serial < serial;
  });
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
