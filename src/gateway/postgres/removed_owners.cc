#include "gateway/postgres/removed_owners.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <format>
#include <ranges>

#include "cluster/derived/tables.h"
#include "cluster/saved/sections.h"
#include "gateway/postgres/policy_table.h"
#include "gateway/postgres/removed_users.h"

namespace shellcube::gateway {
namespace {

constexpr std::string_view kIsShown = R"(
  SELECT FROM pg_foreign_server
  WHERE srvname = 'shellcube' AND substring(srvversion, '^\d+')::numeric >= {})";

// ALTER would fail if another transaction were changing the schema.
constexpr std::string_view kRenaming = "UPDATE pg_namespace SET nspname = {1} WHERE nspname = {0};";

template <class Field>
bool AnyHolderHas(const pb::Access& access, Field field, const std::string& value) {
  return std::ranges::contains(access.users(), value, field) ||
         std::ranges::contains(access.groups(), value, field);
}

// Empty if all that it has is in others' schemas. Further schemas are saved objects themselves.
std::string FormerName(const pb::State& state, const std::string& token) {
  if (const pb::SavedSchema* saved = cluster::FindSaved(state, token)) return saved->name();
  for (const pb::Table& table : cluster::DerivedTables(state)) {
    if (table.derived().owner() == token) return table.derived().schema();
  }
  return "";
}

// Of several who have had a name, the last one's schema keeps it.
bool KeepsName(const pb::State& state, const std::string& token, const std::string& name) {
  const auto last = std::ranges::find_last(state.saved(), name, &pb::SavedSchema::name);
  return !AnyHolderHas(
             state.access(), [](const auto& one) { return one.name(); }, name) &&
         (last.empty() || last.front().token() == token);
}

}  // namespace

const std::string* RoleWith(const Roles& roles, const std::string& token, bool may_be_removed) {
  const std::string* found = nullptr;
  for (const auto& [name, role] : roles) {
    if (role.token != token) continue;
    if (!role.is_removed()) return &name;
    if (may_be_removed) found = &name;
  }
  return found;
}

Status AddRemovedOwner(SqlTransaction& transaction, const pb::State& state,
                       const std::string& token, Roles& roles) {
  if (RoleWith(roles, token, /*may_be_removed=*/true) != nullptr ||
      AnyHolderHas(state.access(), [](const auto& one) { return one.token(); }, token))
    return {};
  PostgresSession& session = transaction.session();
  // Its objects may have grants to users who came in the same commit.
  if (SC_TRY(session.Run(std::format(kIsShown, state.access().serial()))).empty())
    return Fail(code::kUnavailable, "the last change of users is not shown yet");
  const std::string former = FormerName(state, token);
  const std::string name = RemovedName(former.empty() ? "user" : former, token);
  const Role role{.kind = Role::kRemovedUser, .token = token};
  std::string sql =
      std::format("CREATE ROLE {0}; COMMENT ON ROLE {0} IS {1}; {2}", session.Name(name),
                  session.Literal(role.Label()), MarkingRemoved(session, name));
  if (!former.empty()) {
    const bool keeps_name = KeepsName(state, token, former) && !SC_TRY(HasSchema(session, former));
    sql += std::format("CREATE SCHEMA {} AUTHORIZATION {}",
                       session.Name(keeps_name ? former : name), session.Name(name));
  }
  SC_TRY(transaction.ChangeUnlessHeld(sql));
  roles[name] = role;
  return {};
}

Result<std::string> SchemaNow(PostgresSession& session, const pb::State& state, const Roles& roles,
                              const std::string& token, const std::string& schema) {
  const std::string* role = RoleWith(roles, token, /*may_be_removed=*/true);
  if (role == nullptr) return "";
  if (!roles.at(*role).is_removed()) return schema == RemovedName(*role, token) ? *role : schema;
  const std::string former = FormerName(state, token);
  const bool is_first = schema == former || schema == RemovedName(former, token);
  const auto found = SC_TRY(session.Run(std::format(
      "SELECT nspname FROM pg_namespace "
      "WHERE nspname = {} OR (nspname = {} AND nspowner = to_regrole({}))",
      is_first ? session.Literal(*role) : "NULL", session.Literal(is_first ? former : schema),
      session.Literal(session.Name(*role)))));
  return found.empty() ? "" : found[0][0];
}

std::string SchemaInKey(const std::string& key) {
  constexpr std::array kKinds{"relation ", "routine ", "type ", "collation ", "schema "};
  if (std::ranges::none_of(kKinds, [&](const char* kind) { return key.starts_with(kind); }))
    return "";
  const std::string name = cluster::NameInKey(key).substr(key.find(' ') + 1);
  if (!name.starts_with('"')) return name.substr(0, name.find('.'));
  std::size_t end = name.find('"', 1);
  while (end + 1 < name.size() && name[end + 1] == '"') end = name.find('"', end + 2);
  return absl::StrReplaceAll(name.substr(1, end - 1), {{"\"\"", "\""}});
}

Status WithSchemasAsWritten(PostgresSession& session, const pb::State& state, const Roles& roles,
                            const pb::SavedObject& object, absl::FunctionRef<Status()> body) {
  std::map<std::string, std::string> tokens;  // By the schema's name in the texts.
  tokens.emplace(SchemaInKey(object.key()), cluster::TokenInKey(object.key()));
  for (const std::string& key : object.needs())
    tokens.emplace(SchemaInKey(key), cluster::TokenInKey(key));
  tokens.erase("");

  // Each first gives up its name, since two may exchange theirs.
  std::map<std::string, std::string> interim;
  std::vector<std::pair<std::string, std::string>> steps;
  const auto set_aside = [&](const std::string& name) {
    if (interim.try_emplace(name, std::format("shellcube interim {}", interim.size())).second)
      steps.emplace(steps.begin(), name, interim.at(name));
    return interim.at(name);
  };
  for (const auto& [written, token] : tokens) {
    const std::string now = SC_TRY(SchemaNow(session, state, roles, token, written));
    if (now == written) continue;
    set_aside(written);
    if (now.empty()) continue;
    std::string aside = set_aside(now);
    steps.emplace_back(std::move(aside), written);
  }
  if (steps.empty()) return body();

  std::string doing;
  std::string undoing;
  for (const auto& [from, to] : steps) {
    doing += std::format(kRenaming, session.Literal(from), session.Literal(to));
    undoing.insert(0, std::format(kRenaming, session.Literal(to), session.Literal(from)));
  }
  SC_TRY(session.Run(doing));
  SC_TRY(body());
  SC_TRY(session.Run(undoing));
  return {};
}

}  // namespace shellcube::gateway
