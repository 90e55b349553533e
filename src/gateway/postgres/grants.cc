#include "gateway/postgres/grants.h"

#include <absl/strings/str_split.h>

#include <format>
#include <set>

#include "cluster/rights/users.h"
#include "gateway/postgres/foreign_columns.h"
#include "gateway/postgres/foreign_tables.h"

namespace shellcube::gateway {
namespace {

// Among the names of columns, it stands for the whole table. A space is any right but ours.
constexpr const char* kWhole = "";

// Columns that have the same list are taken together, since hundreds of users may be in it.
constexpr std::string_view kPresent = R"(
  WITH facts AS (SELECT * FROM pg_class WHERE oid = {}::regclass),
  lists(list, columns) AS (
    SELECT relacl, '' FROM facts
    UNION ALL SELECT attacl, string_agg(attname, E'\n') FROM pg_attribute JOIN facts ON oid = attrelid
      WHERE attacl IS NOT NULL GROUP BY attacl)
  SELECT pg_get_userbyid(grantee), CASE WHEN privilege_type = 'SELECT' AND NOT is_grantable
    AND grantor = (SELECT relowner FROM facts) THEN columns ELSE ' ' END
  FROM lists, aclexplode(list) WHERE grantee <> 0)";

using Columns = std::set<std::string>;

struct Grantee {
  std::string subject;
  const google::protobuf::RepeatedPtrField<pb::Grant>* grants =
      &pb::User::default_instance().grants();
};

Columns Wanted(const Grantee& grantee, const pb::Table& table,
               const std::map<std::uint32_t, std::string>& names) {
  Columns columns;
  for (const pb::Grant& grant : *grantee.grants) {
    if (grant.table() != table.id()) continue;
    if (grant.all_columns()) return {kWhole};
    for (const std::uint32_t id : grant.columns()) {
      if (names.contains(id)) columns.insert(names.at(id));
    }
  }
  return columns;
}

// Each statement rewrites the list of every column, so roles that change alike share one.
Status ShowOn(SqlTransaction& transaction, const pb::Table& table,
              const std::map<std::string, Grantee>& grantees, Obstacles& obstacles) {
  PostgresSession& session = transaction.session();
  const std::string name = TableName(session, table.schema().name());
  std::map<std::string, Columns> present;
  for (const auto& row : SC_TRY(session.Run(std::format(kPresent, session.Literal(name)))))
    present[row[0]].merge(Columns(absl::StrSplit(row[1], '\n')));

  const auto names = SC_TRY(ShownNames(session, table.schema()));
  std::vector<std::string> losers;
  std::map<Columns, std::vector<std::string>> gainers;
  for (const auto& [role, grantee] : grantees) {
    const Columns wanted = Wanted(grantee, table, names);
    if (wanted == present[role]) continue;
    if (!present[role].empty()) losers.push_back(role);
    if (!wanted.empty()) gainers[wanted].push_back(role);
  }
  if (!losers.empty()) {
    SC_TRY(transaction.Change(
        std::format("REVOKE ALL ON {} FROM {} CASCADE", name, NameList(session, losers))));
  }
  for (const auto& [columns, roles] : gainers) {
    const std::string list = columns.contains(kWhole) ? "" : "(" + NameList(session, columns) + ")";
    const Status given = transaction.TryChange(
        std::format("GRANT SELECT {} ON {} TO {}", list, name, NameList(session, roles)));
    for (const std::string& role : roles) Note(obstacles, grantees.at(role).subject, given);
  }
  return {};
}

}  // namespace

Status ShowGrants(SqlTransaction& transaction, const pb::Access& access, const pb::State& state,
                  Obstacles& obstacles) {
  std::map<std::string, Grantee> grantees;
  for (const auto& [name, role] : SC_TRY(ListRoles(transaction.session()))) {
    Grantee& grantee = grantees[name];
    if (const pb::User* user = cluster::FindNamed(access.users(), name))
      grantee = {.subject = cluster::UserSubject(name), .grants = &user->grants()};
    if (const pb::Group* group = cluster::FindNamed(access.groups(), name))
      grantee = {.subject = cluster::GroupSubject(name), .grants = &group->grants()};
  }
  // A namesake that was made in SQL must not get the table's grants.
  const std::vector<ForeignTable> shown = SC_TRY(ListForeignTables(transaction.session()));
  for (const pb::Table& table : cluster::LiveTables(state)) {
    if (std::ranges::contains(shown, ForeignTable::For(table)))
      SC_TRY(ShowOn(transaction, table, grantees, obstacles));
  }
  return {};
}

}  // namespace shellcube::gateway
