#include "gateway/postgres/groups.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <format>
#include <ranges>

#include "base/bytes.h"
#include "cluster/catalog/shared.h"
#include "gateway/postgres/removed_users.h"

namespace shellcube::gateway {
namespace {

constexpr const char* kGroups = R"(
  SELECT rolname, shobj_description(oid, 'pg_authid') FROM pg_authid
  WHERE shobj_description(oid, 'pg_authid') LIKE 'Shellcube group %')";
constexpr std::string_view kMembers = R"(
  SELECT rolname FROM pg_auth_members JOIN pg_authid ON pg_authid.oid = member
  WHERE roleid = {}::regrole)";
// A name made in SQL must not pass for a user's.
constexpr const char* kUsers = R"(
  SELECT rolname FROM pg_authid WHERE shobj_description(oid, 'pg_authid') LIKE 'Shellcube user %')";
constexpr const char* kObjects = R"(
  SELECT nspname, relname, relkind = 'v', obj_description(pg_class.oid, 'pg_class')
  FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
  WHERE relowner = '"shellcube keeper"'::regrole AND relkind IN ('r', 'v'))";
// Others' reads queue behind a statement that waits for a reader's lock, so it hardly waits.
constexpr const char* kImpatient = "SET LOCAL lock_timeout = 10;";

std::string LabelOf(const pb::Group& group) { return "Shellcube group " + group.token(); }

Result<std::vector<std::string>> Names(PostgresSession& session, const std::string& query) {
  std::vector<std::string> names;
  for (const auto& row : SC_TRY(session.Run(query))) names.push_back(row[0]);
  return names;
}

Status SetMembers(PostgresSession& session, const std::string& group,
                  const std::vector<std::string>& members) {
  const std::string role = session.Name(group);
  const auto present = SC_TRY(Names(session, std::format(kMembers, session.Literal(role))));
  std::string sql;
  for (const std::string& member : present) {
    if (std::ranges::contains(members, member)) continue;
    sql += std::format("REVOKE {} FROM {} CASCADE;", role, session.Name(member));
  }
  for (const std::string& member : members) {
    if (std::ranges::contains(present, member)) continue;
    sql += std::format("GRANT {} TO {} WITH SET FALSE;", role, session.Name(member));
  }
  if (!sql.empty()) SC_TRY(session.Insist(sql));
  return {};
}

Status RemoveGroup(PostgresSession& session, const std::string& name) {
  SC_TRY(SetMembers(session, name, {}));
  SC_TRY(session.Run(
      std::format("{1} DROP SCHEMA IF EXISTS {0} CASCADE; DROP OWNED BY {0}; DROP ROLE {0}",
                  session.Name(name), kImpatient)));
  return {};
}

Status MakeGroup(PostgresSession& session, const pb::Group& group) {
  SC_TRY(VacateSchema(session, group.name()));
  SC_TRY(session.Insist(std::format(
      R"(CREATE ROLE {0}; COMMENT ON ROLE {0} IS {1};
         CREATE SCHEMA {0} AUTHORIZATION "shellcube keeper"; GRANT USAGE ON SCHEMA {0} TO {0})",
      session.Name(group.name()), session.Literal(LabelOf(group)))));
  return {};
}

std::string AsKeeper(const PostgresSession& session, const std::string& sql) {
  return std::format("SELECT shellcube.as_keeper({});", session.Literal(sql));
}

std::string NameOf(const PostgresSession& session, const pb::Shared& shared) {
  return session.Name(shared.group()) + "." + session.Name(shared.name());
}

// What can't change while a reader holds the object, and then the rest.
std::string FormOf(const pb::Shared& shared) {
  std::string form = shared.query();
  for (const auto& column : shared.columns()) form += column.SerializeAsString();
  return std::format("Shared {:016x} ", Checksum(form));
}
std::string LabelOf(const pb::Shared& shared) {
  return std::format("{}{:016x} by {}", FormOf(shared), Checksum(shared.rows()), shared.author());
}

// Each column's values go as one array of text.
Result<std::string> Insertion(const PostgresSession& session, const pb::Shared& shared) {
  const pb::SharedRows rows = SC_TRY(cluster::RowsOf(shared));
  std::vector<std::string> columns;
  for (int column = 0; column < shared.columns_size(); ++column) {
    const auto element = [&](std::string* out, const pb::SharedRows::Row& row) {
      *out += std::ranges::contains(row.null_at(), static_cast<std::uint32_t>(column))
                  ? "NULL"
                  : '"' +
                        absl::StrReplaceAll(row.values(column), {{"\\", "\\\\"}, {"\"", "\\\""}}) +
                        '"';
    };
    columns.push_back(
        std::format("unnest({}::text[])::{}",
                    session.Literal("{" + absl::StrJoin(rows.rows(), ",", element) + "}"),
                    shared.columns(column).type()));
  }
  return std::format("DELETE FROM {0}; INSERT INTO {0} SELECT {1};", NameOf(session, shared),
                     absl::StrJoin(columns, ", "));
}

Status Show(PostgresSession& session, const pb::Shared& shared, bool exists) {
  const std::string name = NameOf(session, shared);
  const bool is_view = !shared.query().empty();
  std::string sql;
  if (is_view) {
    sql = std::format("CREATE OR REPLACE VIEW {} WITH (security_invoker) AS {};", name,
                      shared.query());
  } else if (!exists) {
    const auto define = [&](std::string* out, const pb::Shared::Column& column) {
      *out += session.Name(column.name()) + " " + column.type();
    };
    sql = std::format("CREATE TABLE {} ({});", name, absl::StrJoin(shared.columns(), ", ", define));
  }
  if (!is_view) sql += SC_TRY(Insertion(session, shared));
  sql += std::format("GRANT SELECT ON {0} TO {1}; COMMENT ON {2} {0} IS {3}", name,
                     session.Name(shared.group()), is_view ? "VIEW" : "TABLE",
                     session.Literal(LabelOf(shared)));
  SC_TRY(is_view ? session.Run(kImpatient + AsKeeper(session, sql))
                 : session.Insist(AsKeeper(session, sql)));
  return {};
}

struct Present {
  pb::Shared names;
  bool is_view = false;
  std::string label;
};

Result<std::map<std::string, Present>> ListShared(PostgresSession& session) {
  std::map<std::string, Present> present;
  for (const auto& row : SC_TRY(session.Run(kObjects))) {
    Present object{.is_view = row[2] == "t", .label = row[3]};
    object.names.set_group(row[0]);
    object.names.set_name(row[1]);
    present[cluster::SharedSubject(object.names)] = object;
  }
  return present;
}

// Others' views on it go too, unless a view can take its place.
Status Retire(PostgresSession& session, const Present& old, const pb::Shared* successor) {
  const std::string name = NameOf(session, old.names);
  const char* kind = old.is_view ? "VIEW" : "TABLE";
  std::string closing = std::format("REVOKE ALL ON {0} FROM {1}; COMMENT ON {2} {0} IS 'Closed';",
                                    name, session.Name(old.names.group()), kind);
  if (!old.is_view) closing += "DELETE FROM " + name;
  if (old.label != "Closed") SC_TRY(session.Insist(AsKeeper(session, closing)));
  if (old.is_view && successor != nullptr && !successor->query().empty()) {
    // 42P16 says that its columns differ.
    Status replaced = Show(session, *successor, true);
    if (replaced || !replaced.error().Is("42P16")) return replaced;
  }
  SC_TRY(session.Run(std::format("{} DROP {} IF EXISTS {} CASCADE", kImpatient, kind, name)));
  return {};
}

}  // namespace

Status ShowGroups(PostgresSession& session, const pb::Access& access, Obstacles& obstacles) {
  const auto note = [&](const std::string& name, const Status& outcome) {
    if (!outcome) obstacles.emplace(cluster::GroupSubject(name), outcome.error());
    return outcome.has_value();
  };
  std::vector<std::string> kept;
  for (const auto& row : SC_TRY(session.Run(kGroups))) {
    const pb::Group* group = cluster::FindNamed(access.groups(), row[0]);
    if (group != nullptr && LabelOf(*group) == row[1]) {
      kept.push_back(row[0]);
    } else {
      note(row[0], RemoveGroup(session, row[0]));
    }
  }
  const std::vector<std::string> users = SC_TRY(Names(session, kUsers));
  for (const pb::Group& group : access.groups()) {
    if (!std::ranges::contains(kept, group.name()) &&
        !note(group.name(), MakeGroup(session, group)))
      continue;
    std::vector<std::string> members;
    std::ranges::copy_if(group.members(), std::back_inserter(members),
                         [&](const auto& name) { return std::ranges::contains(users, name); });
    note(group.name(), SetMembers(session, group.name(), members));
  }
  return {};
}

Status ShowShared(PostgresSession& session, const pb::Access& access, Obstacles& obstacles) {
  for (const auto& [subject, old] : SC_TRY(ListShared(session))) {
    const auto found = std::ranges::find(access.shared(), subject, cluster::SharedSubject);
    const pb::Shared* wanted = found != access.shared().end() ? &*found : nullptr;
    if (wanted != nullptr && old.label.starts_with(FormOf(*wanted))) continue;
    if (const Status retired = Retire(session, old, wanted); !retired) {
      obstacles.emplace(subject, retired.error());
    }
  }
  const auto present = SC_TRY(ListShared(session));
  std::vector<const pb::Shared*> waiting;
  for (const pb::Shared& shared : access.shared()) {
    const std::string subject = cluster::SharedSubject(shared);
    const bool is_shown = present.contains(subject) && present.at(subject).label == LabelOf(shared);
    if (!is_shown && !obstacles.contains(subject)) waiting.push_back(&shared);
  }
  // A view may read others, which have to be made first.
  const auto show = [&](const pb::Shared* shared) {
    const std::string subject = cluster::SharedSubject(*shared);
    const Status shown = Show(session, *shared, present.contains(subject));
    obstacles.erase(subject);
    if (!shown) obstacles.emplace(subject, shown.error());
    return shown.has_value();
  };
  while (std::erase_if(waiting, show) != 0) {
  }
  return {};
}

Result<bool> IsGroup(PostgresSession& session, std::string_view name) {
  return std::ranges::contains(SC_TRY(Names(session, kGroups)), name);
}

}  // namespace shellcube::gateway
