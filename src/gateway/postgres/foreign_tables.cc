#include "gateway/postgres/foreign_tables.h"

#include <format>

#include "base/test_point.h"
#include "gateway/postgres/set_aside.h"
#include "gateway/postgres/sql_transaction.h"
#include "gateway/set_aside_name.h"

namespace shellcube::gateway {
namespace {

constexpr std::string_view kList = R"(
  SELECT relname, option_value
  FROM pg_foreign_table JOIN pg_class ON pg_class.oid = ftrelid, pg_options_to_table(ftoptions)
  WHERE option_name = 'shellcube_id' AND relnamespace = 'public'::regnamespace AND NOT {})";

// Of one whose comment was overwritten. No table has it.
constexpr std::string_view kUnknownId = "0";

constexpr const char* kIdsInComments = R"(
  SELECT ftrelid::regclass, id
  FROM pg_foreign_table JOIN pg_foreign_server s ON s.oid = ftserver JOIN pg_class c ON c.oid = ftrelid,
    substring(obj_description(ftrelid, 'pg_class'), '^Shellcube table (\d+)$') id
  WHERE ftoptions IS NULL AND srvname = 'shellcube' AND relnamespace = 'public'::regnamespace)";

constexpr std::string_view kMoveAside = R"(
  ALTER FOREIGN TABLE {0} OPTIONS (ADD {1} {2});
  ALTER FOREIGN TABLE {0} RENAME TO {3};
  ALTER FOREIGN TABLE public.{3} SET SCHEMA "shellcube private";)";

// The statements that move the grants of {0} to {1}, and copy its comments. Roles with the same
// columns share a GRANT, since each rewrites the list of every column.
constexpr std::string_view kInheritance = R"(
  WITH parts (name, number, list) AS (
    SELECT NULL::name, 0::int2, relacl FROM pg_class WHERE oid = {0}
    UNION ALL SELECT new.attname, old.attnum, old.attacl
    FROM pg_attribute old JOIN pg_attribute new ON new.attfdwoptions <@ old.attfdwoptions
    WHERE old.attrelid = {0} AND new.attrelid = {1}::regclass AND NOT old.attisdropped),
  rights AS (
    SELECT grantee, privilege_type, is_grantable,
      '(' || string_agg(quote_ident(name), ', ' ORDER BY number) || ')' AS columns
    FROM parts, aclexplode(list) GROUP BY 1, 2, 3, number = 0)
  SELECT format('GRANT %s %s ON %s TO %s %s;', privilege_type, columns, {1},
    string_agg(coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'), ', '),
    CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END)
  FROM rights GROUP BY privilege_type, is_grantable, columns
  UNION ALL SELECT format('COMMENT ON %s IS %L;',
    coalesce('COLUMN ' || {1} || '.' || quote_ident(name), 'FOREIGN TABLE ' || {1}), description)
  FROM parts JOIN pg_description ON (classoid, objoid, objsubid) = ('pg_class'::regclass, {0}, number)
  UNION ALL SELECT format('REVOKE ALL ON %s FROM %s CASCADE;', {0}::regclass,
    string_agg(DISTINCT coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'), ', '))
  FROM (SELECT relacl FROM pg_class WHERE oid = {0}
        UNION SELECT attacl FROM pg_attribute WHERE attrelid = {0}) l (list), aclexplode(list)
  HAVING count(*) > 0)";

// A name may have 63 bytes.
constexpr std::size_t kMostOfName = 40;

std::string Creating(const PostgresSession& session, const pb::Table& table) {
  return std::format("CREATE FOREIGN TABLE {} ({}) SERVER shellcube OPTIONS (shellcube_id '{}');",
                     TableName(session, table.schema().name()),
                     ColumnDefinitions(session, table.schema()), table.id());
}

Status Replace(SqlTransaction& transaction, const pb::Table& table) {
  PostgresSession& session = transaction.session();
  const std::string& plain = table.schema().name();
  const std::string name = TableName(session, plain);
  const std::string oid =
      SC_TRY(session.Run(std::format("SELECT {}::regclass::oid", session.Literal(name))))[0][0];
  const std::string earlier =
      std::format("{} (earlier, {})", plain.size() <= kMostOfName ? plain : "", oid);
  SC_TRY(transaction.ChangeEndingReaders(
      std::format(kMoveAside, name, kSuccessor, session.Literal(plain), session.Name(earlier))));
  std::string sql;
  SC_TRY(transaction.Change(Creating(session, table)));
  for (const auto& row :
       SC_TRY(session.Run(std::format(kInheritance, oid + "::oid", session.Literal(name)))))
    sql += row[0];
  return transaction.Change(sql);
}

}  // namespace

ForeignTable ForeignTable::For(const pb::Table& table) {
  return {.name = table.schema().name(), .id = std::to_string(table.id())};
}

std::string TableName(const PostgresSession& session, std::string_view name) {
  return "public." + session.Name(name);
}

Status UpgradeForeignTables(PostgresSession& session) {
  for (const auto& row : SC_TRY(session.Run(kIdsInComments))) {
    std::string sql = std::format("ALTER FOREIGN TABLE {} OPTIONS (shellcube_id '{}');", row[0],
                                  row[1].empty() ? kUnknownId : std::string_view(row[1]));
    if (!row[1].empty()) sql += std::format("COMMENT ON FOREIGN TABLE {} IS NULL", row[0]);
    SC_TRY(session.Run(sql));
  }
  return {};
}

Status Identify(PostgresSession& session, ForeignTable& unknown, const pb::Table& namesake) {
  if (unknown.id != kUnknownId) return {};
  const std::string name = TableName(session, unknown.name);
  if (!SC_TRY(HasOnlyColumnsOf(session, namesake.schema()))) return {};
  SC_TRY(session.Insist(
      std::format("ALTER FOREIGN TABLE {} OPTIONS (SET shellcube_id '{}')", name, namesake.id())));
  unknown = ForeignTable::For(namesake);
  return {};
}

Result<std::vector<ForeignTable>> ListForeignTables(PostgresSession& session) {
  std::vector<ForeignTable> tables;
  for (const auto& row : SC_TRY(session.Run(std::format(kList, IsSetAside("pg_class")))))
    tables.emplace_back(row[0], row[1]);
  return tables;
}

Status CreateForeignTable(PostgresSession& session, const pb::Table& table) {
  SC_TRY(session.Run(Creating(session, table) + Commenting(session, table.schema())));
  return {};
}

Status AlterForeignTable(PostgresSession& session, const pb::Table& table,
                         const ColumnEdits& edits) {
  return SqlTransaction::Run(session, [&](SqlTransaction& transaction) -> Status {
    SC_TRY(transaction.ChangeEndingReaders(edits.sql));
    if (edits.needs_new_table) SC_TRY(Replace(transaction, table));
    SC_TRY(transaction.Change(Commenting(session, table.schema())));
    HoldPoint("mirror.before_columns_commit");
    return {};
  });
}

Status AnnounceChanges(PostgresSession& session) {
  SC_TRY(session.Run(R"(SELECT "shellcube private".announce_changes())"));
  return {};
}

Status SetAside(PostgresSession& session, const ForeignTable& table) {
  const std::string name = TableName(session, table.name);
  SC_TRY(session.Insist(std::format("COMMENT ON FOREIGN TABLE {} IS {}; {}", name,
                                    session.Literal(table.name), SettingAside(session, name))));
  return {};
}

}  // namespace shellcube::gateway
