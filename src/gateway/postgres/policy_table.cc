#include "gateway/postgres/policy_table.h"

#include <absl/strings/escaping.h>

#include <format>
#include <set>

#include "cluster/rights/users.h"
#include "gateway/postgres/roles.h"

namespace shellcube::gateway {
namespace {

constexpr const char* kPresent =
    R"(SELECT role, encode(policy, 'hex') FROM "shellcube private".role_policies)";
constexpr std::string_view kAdd = R"(
  INSERT INTO "shellcube private".role_policies
  SELECT {}, sha256(policy), policy FROM decode('{}', 'hex') policy ON CONFLICT DO NOTHING;)";
constexpr std::string_view kDrop = R"(
  DELETE FROM "shellcube private".role_policies WHERE role = {} AND policy = decode('{}', 'hex');)";

}  // namespace

Status ShowPolicies(SqlTransaction& transaction, const pb::Access& access) {
  PostgresSession& session = transaction.session();
  std::set<std::pair<std::string, std::string>> missing;
  for (const pb::User& user : cluster::EffectiveUsers(access)) {
    for (const pb::Policy& policy : user.policies())
      missing.emplace(user.name(), absl::BytesToHexString(policy.SerializeAsString()));
  }
  for (const pb::Group& group : access.groups()) {
    for (const pb::Policy& policy : group.policies())
      missing.emplace(group.name(), absl::BytesToHexString(policy.SerializeAsString()));
  }
  for (const auto& [name, role] : SC_TRY(ListRoles(session))) {
    if (role.kind == Role::kRemovedUser) missing.emplace(name, "");
  }
  std::string sql;
  for (const auto& row : SC_TRY(session.Run(kPresent))) {
    if (missing.erase({row[0], row[1]}) == 0)
      sql += std::format(kDrop, session.Literal(row[0]), row[1]);
  }
  for (const auto& [role, policy] : missing)
    sql += std::format(kAdd, session.Literal(role), policy);
  return transaction.Change(sql);
}

std::string MarkingRemoved(const PostgresSession& session, const std::string& role) {
  return std::format(kAdd, session.Literal(role), "");
}

}  // namespace shellcube::gateway
