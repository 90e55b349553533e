#include "gateway/postgres/groups.h"

#include <absl/strings/str_join.h>

#include <format>
#include <ranges>

#include "base/bytes.h"
#include "base/file_digest.h"
#include "cluster/rights/shared.h"
#include "gateway/postgres/foreign_columns.h"
#include "gateway/postgres/foreign_tables.h"
#include "gateway/postgres/set_aside.h"
#include "gateway/postgres/shared_rows.h"
#include "schema/column_changes.h"

namespace shellcube::gateway {
namespace {

// The last column says whether it reads something that has been set aside.
constexpr std::string_view kObjects = R"(
  SELECT nspname, relname, relkind = 'v', obj_description(own.oid, 'pg_class'),
    EXISTS (SELECT FROM pg_rewrite r JOIN pg_depend ON (classid, objid) = (r.tableoid, r.oid)
              JOIN pg_class used ON (refclassid, refobjid) = (used.tableoid, used.oid)
            WHERE ev_class = own.oid AND {})
  FROM pg_class own JOIN pg_namespace ON pg_namespace.oid = relnamespace
  WHERE relowner = '"shellcube keeper"'::regrole AND relkind IN ('r', 'v') AND NOT {})";
constexpr std::string_view kReaders = R"(
  SELECT DISTINCT coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC')
  FROM pg_class, aclexplode(relacl) WHERE oid = {}::regclass AND grantee <> relowner)";
constexpr std::string_view kClosed = "Closed";

std::string NameOf(const PostgresSession& session, const pb::Shared& shared) {
  return session.Name(shared.group()) + "." + session.Name(shared.name());
}

// Under the names that they have here. One that is set aside is for its author alone, who is left
// out unless still in the group.
std::vector<pb::Shared> Shown(const pb::Access& access) {
  std::vector<pb::Shared> all(access.shared().begin(), access.shared().end());
  for (pb::Shared& shared : all) {
    if (shared.set_aside().empty()) continue;
    shared.set_name(cluster::SetAsideName(shared.name()));
    const pb::Group* group = cluster::FindNamed(access.groups(), shared.group());
    if (group == nullptr || !std::ranges::contains(group->members(), shared.author()))
      shared.clear_author();
  }
  return all;
}

// What can't change while a reader holds the object, and then the rest.
std::string FormOf(const pb::Shared& shared) {
  std::string form = shared.query();
  for (const auto& column : shared.columns()) form += column.SerializeAsString();
  return std::format("Shared {:016x} ", Checksum(form));
}
std::string LabelOf(const pb::Shared& shared, const cluster::SharedParts& parts) {
  std::string digests;
  for (const pb::File& part : parts.List(shared)) digests += DigestOf(part).Hex();
  return std::format("{}{:016x} by {}\n", FormOf(shared), Checksum(digests), shared.author());
}

// A table's label goes on with what FillTable gave.
Status Make(SqlTransaction& transaction, const pb::Shared& shared, cluster::SharedParts& parts,
            const std::string* old_label) {
  const PostgresSession& session = transaction.session();
  const std::string name = NameOf(session, shared);
  const bool is_view = !shared.query().empty();
  std::string label = LabelOf(shared, parts);
  std::string sql;
  if (is_view) {
    sql = std::format("CREATE OR REPLACE VIEW {} WITH (security_invoker) AS {};", name,
                      shared.query());
  } else if (old_label == nullptr) {
    const auto define = [&](std::string* out, const pb::Shared::Column& column) {
      *out += session.Name(column.name()) + " " + column.type();
    };
    SC_TRY(transaction.Change(
        AsKeeper(session, std::format("CREATE TABLE {} ({});", name,
                                      absl::StrJoin(shared.columns(), ", ", define)))));
  }
  if (!is_view)
    label +=
        SC_TRY(FillTable(transaction, name, shared, parts, old_label != nullptr ? *old_label : ""));
  const std::string& reader = shared.set_aside().empty() ? shared.group() : shared.author();
  if (!reader.empty()) sql += std::format("GRANT SELECT ON {} TO {};", name, session.Name(reader));
  sql += std::format("COMMENT ON {} {} IS {}", is_view ? "VIEW" : "TABLE", name,
                     session.Literal(label));
  return is_view ? transaction.ChangeUnlessHeld(AsKeeper(session, sql))
                 : transaction.Change(AsKeeper(session, sql));
}

struct Present {
  pb::Shared names;
  bool is_view = false;
  std::string label;
  bool is_stale = false;

  [[nodiscard]] bool Is(const pb::Shared& shared, const cluster::SharedParts& parts) const {
    return !is_stale && label.starts_with(LabelOf(shared, parts));
  }
};

Result<std::map<std::string, Present>> ListShared(PostgresSession& session) {
  std::map<std::string, Present> present;
  for (const auto& row :
       SC_TRY(session.Run(std::format(kObjects, IsSetAside("used"), IsSetAside("own"))))) {
    Present object{.is_view = row[2] == "t", .label = row[3], .is_stale = row[4] == "t"};
    object.names.set_group(row[0]);
    object.names.set_name(row[1]);
    present[cluster::SharedSubject(object.names)] = object;
  }
  return present;
}

// Others' views on it go when it is dropped.
Status Retire(SqlTransaction& transaction, const Present& old) {
  const PostgresSession& session = transaction.session();
  const std::string name = NameOf(session, old.names);
  if (!old.is_view) SC_TRY(DeleteRows(transaction, name));
  return transaction.Change(SettingAside(session, name));
}

// Whether they are one object, which may have been set aside or shared again in between.
bool IsSameObject(const pb::Shared& a, const pb::Shared& b) {
  return a.group() == b.group() &&
         (a.name() == b.name() || a.name() == cluster::SetAsideName(b.name()) ||
          b.name() == cluster::SetAsideName(a.name()));
}

// A table is set aside and taken back in place, so that others' views on it stay. Nobody reads it
// until Make has filled it again.
Status HandOver(SqlTransaction& transaction, const Present& old, const pb::Shared& shared) {
  PostgresSession& session = transaction.session();
  const std::string name = NameOf(session, old.names);
  std::string sql = std::format("COMMENT ON TABLE {} IS '{}';", name, FormOf(shared));
  for (const auto& reader : SC_TRY(session.Run(std::format(kReaders, session.Literal(name)))))
    sql += std::format("REVOKE ALL ON {} FROM {} CASCADE;", name, reader[0]);
  return transaction.Change(sql + Renaming(session, name, shared.name()));
}

// A view is replaced in place if it can be, so that others' views on it stay.
Status Show(SqlTransaction& transaction, const pb::Shared& shared, cluster::SharedParts& parts,
            const Present* old) {
  Status made = transaction.Try(
      [&] { return Make(transaction, shared, parts, old != nullptr ? &old->label : nullptr); });
  // 42P16 says that its columns differ.
  if (made || old == nullptr || !made.error().Is("42P16")) return made;
  return transaction.Try([&]() -> Status {
    SC_TRY(Retire(transaction, *old));
    return Make(transaction, shared, parts, nullptr);
  });
}

// A view's text is read with the names that columns had when it was shared. No other session sees
// those, since they don't outlast the transaction.
Status ShowAsWritten(SqlTransaction& transaction, const pb::State& state, const pb::Shared& shared,
                     cluster::SharedParts& parts, const Present* old) {
  PostgresSession& session = transaction.session();
  std::string there;
  std::string back;
  for (const pb::Table& table : cluster::LiveTables(state)) {
    const std::uint64_t last = schema::LastChange(table.schema());
    if (shared.query().empty() || last == 0 || std::ranges::contains(shared.last_changes(), last) ||
        !std::ranges::contains(SC_TRY(ListForeignTables(session)), ForeignTable::For(table))) {
      continue;
    }
    there += NamingColumns(session, schema::NamedAsOf(table.schema(), shared.last_changes()));
    back += NamingColumns(session, table.schema());
  }
  if (there.empty()) return Show(transaction, shared, parts, old);
  return transaction.Try([&]() -> Status {
    SC_TRY(transaction.Change(there));
    SC_TRY(Show(transaction, shared, parts, old));
    return transaction.Change(back);
  });
}

Status Close(SqlTransaction& transaction, const Present& view) {
  if (view.label == kClosed) return {};
  const PostgresSession& session = transaction.session();
  return transaction.Change(std::format("REVOKE ALL ON {0} FROM {1}; COMMENT ON VIEW {0} IS '{2}'",
                                        NameOf(session, view.names),
                                        session.Name(view.names.group()), kClosed));
}

}  // namespace

Status RetireShared(SqlTransaction& transaction, const pb::Access& access,
                    const cluster::SharedParts& parts) {
  const std::vector<pb::Shared> all = Shown(access);
  for (const auto& [subject, old] : SC_TRY(ListShared(transaction.session()))) {
    const auto wanted = std::ranges::find_if(
        all, [&](const pb::Shared& shared) { return IsSameObject(shared, old.names); });
    const bool stays =
        wanted != all.end() &&
        (old.is_view ? !wanted->query().empty() : old.label.starts_with(FormOf(*wanted)));
    if (!stays) {
      SC_TRY(Retire(transaction, old));
    } else if (wanted->name() != old.names.name() ||
               (!wanted->set_aside().empty() && !old.Is(*wanted, parts))) {
      SC_TRY(HandOver(transaction, old, *wanted));
    }
  }
  return {};
}

Result<bool> ShowShared(SqlTransaction& transaction, const pb::State& state,
                        cluster::SharedParts& parts, bool may_put_off, Obstacles& obstacles) {
  const pb::Access& access = state.access();
  bool has_put_off = false;
  const std::vector<pb::Shared> all = Shown(access);
  std::map<std::string, Present> present;
  Obstacles failed;
  // A view may read others, which have to be made first, and made again if those are.
  bool has_made_any = true;
  for (int pass = 0; pass <= access.shared_size() && std::exchange(has_made_any, false); ++pass) {
    present = SC_TRY(ListShared(transaction.session()));
    failed.clear();
    for (const pb::Shared& shared : all) {
      const std::string subject = cluster::SharedSubject(shared);
      const Present* old = present.contains(subject) ? &present.at(subject) : nullptr;
      if (old != nullptr && old->Is(shared, parts)) continue;
      const bool waits = may_put_off && shared.shard() != 0;
      has_put_off |= waits;
      if (!waits)
        has_made_any |=
            Note(failed, subject, ShowAsWritten(transaction, state, shared, parts, old));
    }
  }
  for (const auto& [subject, old] : present) {
    if (failed.contains(subject))
      SC_TRY(old.is_view ? Close(transaction, old) : Retire(transaction, old));
  }
  if (!has_put_off) obstacles.merge(failed);
  return has_put_off;
}

}  // namespace shellcube::gateway
