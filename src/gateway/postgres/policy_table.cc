#include "gateway/postgres/policy_table.h"

#include <absl/strings/escaping.h>

#include <format>

namespace shellcube::gateway {
namespace {

constexpr std::string_view kAdd = R"(
  INSERT INTO "shellcube private".role_policies
  SELECT * FROM ({}) wanted ON CONFLICT DO NOTHING RETURNING 1)";
constexpr std::string_view kDrop = R"(
  DELETE FROM "shellcube private".role_policies WHERE (role, digest) NOT IN (
    SELECT role, digest FROM ({}) wanted) RETURNING 1)";
// It changes nothing, but has every backend drop its policies and its plans.
constexpr const char* kTellBackends = "ALTER FOREIGN DATA WRAPPER shellcube NO VALIDATOR";

Status Change(PostgresSession& session, std::initializer_list<std::string_view> statements,
              std::span<const pb::User> users) {
  std::string rows = "(NULL::name, NULL::bytea)";
  for (const pb::User& user : users) {
    for (const pb::Policy& policy : user.policies()) {
      rows += std::format(", ({}, decode('{}', 'hex'))", session.Literal(user.name()),
                          absl::BytesToHexString(policy.SerializeAsString()));
    }
  }
  const std::string wanted = std::format(
      "SELECT role, sha256(policy) digest, policy FROM (VALUES {}) v(role, policy) "
      "WHERE role IS NOT NULL",
      rows);
  SC_TRY(session.Run("BEGIN"));
  const Status outcome = [&]() -> Status {
    bool is_changed = false;
    for (const std::string_view statement : statements) {
      is_changed |=
          !SC_TRY(session.Insist(std::vformat(statement, std::make_format_args(wanted)))).empty();
    }
    if (is_changed) SC_TRY(session.Insist(kTellBackends));
    return {};
  }();
  SC_TRY(session.Run(outcome ? "COMMIT" : "ROLLBACK"));
  return outcome;
}

}  // namespace

Status AddPolicies(PostgresSession& session, std::span<const pb::User> users) {
  return Change(session, {kAdd}, users);
}

Status ReplacePolicies(PostgresSession& session, std::span<const pb::User> users) {
  return Change(session, {kAdd, kDrop}, users);
}

Status DropOtherPolicies(PostgresSession& session, std::span<const pb::User> users) {
  return Change(session, {kDrop}, users);
}

}  // namespace shellcube::gateway
