#include "gateway/postgres/derived_tables.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <format>
#include <map>

#include "base/test_point.h"
#include "cluster/derived/tables.h"
#include "gateway/postgres/foreign_tables.h"
#include "gateway/postgres/removed_owners.h"
#include "gateway/postgres/set_aside.h"
#include "gateway/set_aside_name.h"
#include "schema/column_changes.h"

namespace shellcube::gateway {
namespace {

constexpr std::string_view kList = R"(
  SELECT (SELECT option_value FROM pg_options_to_table(ftoptions) WHERE option_name = 'shellcube_id'),
    (SELECT option_value FROM pg_options_to_table(ftoptions) WHERE option_name = 'definition'),
    c.oid, relname
  FROM pg_foreign_table JOIN pg_class c ON c.oid = ftrelid JOIN pg_foreign_server s ON s.oid = ftserver
  WHERE srvname = 'shellcube_derived' AND NOT {})";

// ALTER would wait for every reader.
constexpr std::string_view kStamping = R"(
  UPDATE pg_foreign_table SET ftoptions = '{{shellcube_id={1},definition={2}}}' WHERE ftrelid = {0};
  DELETE FROM pg_description WHERE (classoid, objoid) = ('pg_class'::regclass, {0});
  SELECT DISTINCT coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC')
  FROM pg_class, aclexplode(relacl) WHERE oid = {0} AND grantee <> relowner)";

// Saved objects that read it are made again, since their text may now mean another of its name.
constexpr std::string_view kOutdating = R"(
  UPDATE "shellcube private".saved SET stamp = 0, form = 0, as_of = 0 WHERE (catalog, object) IN (
    SELECT CASE WHEN coalesce(ev_class, polrelid) IS NULL THEN classid ELSE c.tableoid END,
      coalesce(ev_class, polrelid, objid)
    FROM pg_class c JOIN pg_depend ON (refclassid, refobjid) IN ((c.tableoid, c.oid), ('pg_type'::regclass, reltype))
      LEFT JOIN pg_rewrite r ON (r.tableoid, r.oid) = (classid, objid)
      LEFT JOIN pg_policy p ON (p.tableoid, p.oid) = (classid, objid)
    WHERE c.oid = {}))";

// While anything still needs it, clients would list it, and it would keep its schema from going.
constexpr std::string_view kLeavingSchema = R"(;
  UPDATE pg_class SET relnamespace = '"{1}"'::regnamespace WHERE oid = {0};
  UPDATE pg_type SET typnamespace = '"{1}"'::regnamespace, typname = '{2}' || oid
    WHERE typrelid = {0} OR oid = (SELECT typarray FROM pg_type WHERE typrelid = {0});
  UPDATE pg_depend SET refobjid = '"{1}"'::regnamespace
    WHERE (classid, objid, refclassid) = ('pg_class'::regclass, {0}, 'pg_namespace'::regclass))";

// For statements that are being parsed: see postgres/session/derived_names.h.
constexpr const char* kNotingRename =
    "UPDATE pg_foreign_server SET srvversion = NULL WHERE srvname = 'shellcube_derived';";

struct Shown {
  std::string stamp;
  std::string oid;
  std::string name;
};

std::string DefinitionsIn(const pb::State& state) {
  std::string text = std::to_string(state.access().serial());
  for (const pb::Table& table : cluster::DerivedTables(state))
    text += std::format(" {}/{}", table.id(), table.derived().definition().stamp());
  return text;
}

Result<std::string> Create(SqlTransaction& transaction, const pb::State& state,
                           const pb::Table& table, const Roles& roles) {
  PostgresSession& session = transaction.session();
  const pb::Derived& derived = table.derived();
  const std::string schema =
      SC_TRY(SchemaNow(session, state, roles, derived.owner(), derived.schema()));
  if (schema.empty())
    return Fail(code::kNotFound, std::format("the schema {} isn't here yet", derived.schema()));
  const std::string& owner = *RoleWith(roles, derived.owner(), /*may_be_removed=*/true);
  const std::string columns = absl::StrJoin(
      cluster::ColumnsInOrder(table), ", ", [&](std::string* out, const pb::ColumnSchema* column) {
        *out += std::format("{} {} OPTIONS (shellcube_id {})", session.Name(column->name()),
                            column->first_type(), session.Literal(schema::KeyOf(*column)));
      });
  const std::string name = session.Name(schema) + "." + session.Name(derived.definition().name());
  SC_TRY(transaction.ChangeUnlessHeld(
      std::format("CREATE FOREIGN TABLE {0} ({1}) SERVER shellcube_derived;"
                  "ALTER FOREIGN TABLE {0} OWNER TO {2}",
                  name, columns, session.Name(owner))));
  return SC_TRY(session.Run(std::format("SELECT {}::regclass::oid", session.Literal(name))))[0][0];
}

// Requires: it has its name.
Status Define(SqlTransaction& transaction, const pb::Table& table, const std::string& oid,
              const Roles& roles) {
  PostgresSession& session = transaction.session();
  const pb::DerivedDefinition& definition = table.derived().definition();
  const std::string name = SC_TRY(session.Run(std::format("SELECT {}::regclass", oid)))[0][0];
  std::string sql;
  for (const auto& row :
       SC_TRY(session.Run(std::format(kStamping, oid, table.id(), definition.stamp()))))
    sql += std::format("REVOKE ALL ON {} FROM {} CASCADE;", name, row[0]);
  for (const pb::DerivedDefinition::Grant& grant : definition.grants()) {
    const auto role = roles.find(grant.role());
    if (!grant.role().empty() && (role == roles.end() || role->second.token != grant.token()))
      continue;
    const std::string grantee = grant.role().empty() ? "PUBLIC" : session.Name(grant.role());
    for (const std::string& right : grant.privileges()) {
      sql +=
          std::format("GRANT {} ON {} TO {} {};", right, name, grantee,
                      std::ranges::contains(grant.grantable(), right) ? "WITH GRANT OPTION" : "");
    }
  }
  for (const pb::DerivedDefinition::Comment& comment : definition.comments()) {
    sql += std::format("COMMENT ON {} IS {};",
                       comment.column().empty()
                           ? "FOREIGN TABLE " + name
                           : std::format("COLUMN {}.{}", name, session.Name(comment.column())),
                       session.Literal(comment.text()));
  }
  return transaction.ChangeUnlessHeld(sql);
}

}  // namespace

Status DerivedMirror::Show(PostgresSession& session, cluster::Cluster& cluster,
                           Unsettled& unsettled, const pb::State& seen) {
  // Another gateway may have undone a local commit since the last look.
  if (DefinitionsIn(seen) != shown_ || !unsettled.DuringLook().empty())
    SC_TRY(Compare(session, cluster, unsettled));
  if (any_set_aside_) any_set_aside_ = SC_TRY(DropThoseSetAside(session));
  return {};
}

Status DerivedMirror::Compare(PostgresSession& session, cluster::Cluster& cluster,
                              Unsettled& unsettled) {
  shown_.clear();
  unshown_owners_.clear();
  unsettled.StartLook();
  const cluster::SnapshotPtr snapshot = SC_TRY(cluster.Published());
  HoldPoint("mirror.derived_state_read");
  std::map<std::uint32_t, Shown> present;
  for (const auto& row : SC_TRY(session.Run(std::format(kList, IsSetAside("c")))))
    present[std::strtoul(row[0].c_str(), nullptr, 10)] = {
        .stamp = row[1], .oid = row[2], .name = row[3]};
  Roles roles = SC_TRY(ListRoles(session));
  const std::set<std::uint32_t> busy = unsettled.DuringLook();

  // What is left in `present` is gone, or has another definition.
  std::vector<const pb::Table*> due;
  for (const pb::Table& table : cluster::DerivedTables(snapshot->state)) {
    const pb::Derived& derived = table.derived();
    const auto shown = present.find(table.id());
    if (busy.contains(table.id()) ||
        (shown != present.end() &&
         shown->second.stamp == std::to_string(derived.definition().stamp()))) {
      present.erase(table.id());
    } else {
      due.push_back(&table);
    }
  }
  std::erase_if(present, [&](const auto& one) { return busy.contains(one.first); });

  std::string complaint;
  bool has_changed = false;
  const auto attempt = [&](SqlTransaction& transaction, absl::FunctionRef<Status()> part) {
    const Status done = transaction.Try(part);
    if (!done) complaint += done.error().cause + ". ";
    has_changed |= done.has_value();
    return done.has_value();
  };
  const auto show = [&](SqlTransaction& transaction) -> Status {
    // Each first gives up its name, since two may exchange theirs.
    for (const auto& [id, shown] : present) {
      const auto set_aside = [&] {
        std::string sql = SettingAside(session, shown.oid);
        if (!std::ranges::contains(due, id, &pb::Table::id)) {
          sql += std::format(kOutdating, shown.oid);
          sql += std::format(kLeavingSchema, shown.oid, kFormerSchema, kSetAside);
        }
        return transaction.ChangeUnlessHeld(sql);
      };
      if (!attempt(transaction, set_aside))
        std::erase_if(due, [&](auto* one) { return one->id() == id; });
    }
    for (const pb::Table* table : due) {
      const std::string& owner = table->derived().owner();
      if (RoleWith(roles, owner, /*may_be_removed=*/true) == nullptr) {
        attempt(transaction, [&]() -> Status {
          SC_TRY(AddRemovedOwner(transaction, snapshot->state, owner, roles));
          if (RoleWith(roles, owner, /*may_be_removed=*/true) != nullptr) return {};
          return Fail(code::kNotFound, "a table's owner isn't here yet");
        });
      }
      const bool is_shown = attempt(transaction, [&]() -> Status {
        if (!present.contains(table->id()))
          return Define(transaction, *table,
                        SC_TRY(Create(transaction, snapshot->state, *table, roles)), roles);
        const Shown& shown = present.at(table->id());
        const std::string& name = table->derived().definition().name();
        SC_TRY(transaction.ChangeUnlessHeld(Renaming(session, shown.oid, name) +
                                            (name != shown.name ? kNotingRename : "")));
        return Define(transaction, *table, shown.oid, roles);
      });
      if (!is_shown) unshown_owners_.insert(owner);
    }
    return {};
  };
  if (!due.empty() || !present.empty()) {
    SC_TRY(SqlTransaction::Run(session, show));
    SC_TRY(AnnounceChanges(session));
    any_set_aside_ |= !present.empty();
    if (has_changed) on_change_();
  }
  if (!complaint.empty() && complaint != last_complaint_)
    spdlog::warn("some analysts' tables can't be shown yet: {}", complaint);
  last_complaint_ = complaint;
  if (complaint.empty() && busy.empty()) shown_ = DefinitionsIn(snapshot->state);
  return {};
}

}  // namespace shellcube::gateway
