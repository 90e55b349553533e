#include "gateway/postgres/foreign_tables.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <set>

#include "gateway/postgres/set_aside.h"
#include "schema/schema.h"

namespace shellcube::gateway {
namespace {

constexpr const char* kList = R"(
  SELECT relname, option_value
  FROM pg_foreign_table JOIN pg_class ON pg_class.oid = ftrelid, pg_options_to_table(ftoptions)
  WHERE option_name = 'shellcube_id' AND relnamespace = 'public'::regnamespace)";

// One whose comment was overwritten gets an id that no table has, and so is made again.
constexpr const char* kIdsInComments = R"(
  SELECT ftrelid::regclass, coalesce(id, '0')
  FROM pg_foreign_table JOIN pg_foreign_server s ON s.oid = ftserver JOIN pg_class c ON c.oid = ftrelid,
    substring(obj_description(ftrelid, 'pg_class'), '^Shellcube table (\d+)$') id
  WHERE ftoptions IS NULL AND srvname = 'shellcube' AND relnamespace = 'public'::regnamespace)";

// PostgreSQL defines the columns in a scratch table, from which their rows are moved. The rows and
// their counts must change in one statement.
constexpr std::string_view kAddColumns = R"(
  CREATE FOREIGN TABLE shellcube.scratch ({1}) SERVER shellcube;
  WITH moved AS (
    UPDATE pg_attribute SET attrelid = target.oid, attnum = attnum + target.relnatts
    FROM pg_class target
    WHERE target.oid = {0}::regclass AND attrelid = 'shellcube.scratch'::regclass AND attnum > 0)
  UPDATE pg_class SET relnatts = CASE WHEN oid = {0}::regclass THEN relnatts + {2} ELSE 0 END
    WHERE oid IN ({0}::regclass, 'shellcube.scratch'::regclass);
  DROP FOREIGN TABLE shellcube.scratch)";

constexpr std::string_view kColumns = R"(
  SELECT attname, format_type(atttypid, atttypmod),
    (SELECT option_value FROM pg_options_to_table(attfdwoptions) WHERE option_name = 'shellcube_id')
  FROM pg_attribute WHERE attrelid = {}::regclass AND attnum > 0 AND NOT attisdropped
  ORDER BY attnum)";

// It tells a column from its namesake in a lost history, and outlasts changes made in SQL.
std::string MarkOf(const schema::ColumnRef& column) {
  return std::format("{} {} {}", std::to_underlying(column.id()), column.name(),
                     schema::SqlTypeName(*column.column));
}

// In the order in which they were added, so that all gateways agree on `SELECT *`.
std::vector<std::string> Definitions(const PostgresSession& session, const pb::Table& table,
                                     const std::set<std::string>& except) {
  std::vector<schema::ColumnRef> columns = schema::Columns(table.schema());
  std::ranges::sort(columns, {}, &schema::ColumnRef::id);
  std::vector<std::string> definitions;
  for (const schema::ColumnRef& column : columns) {
    if (except.contains(column.name())) continue;
    definitions.push_back(
        std::format("{} {} OPTIONS (shellcube_id {})", session.Name(column.name()),
                    schema::SqlTypeName(*column.column), session.Literal(MarkOf(column))));
  }
  return definitions;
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
    SC_TRY(
        session.Run(std::format("ALTER FOREIGN TABLE {0} OPTIONS (shellcube_id '{1}'); COMMENT ON "
                                "FOREIGN TABLE {0} IS NULL",
                                row[0], row[1])));
  }
  return {};
}

Result<std::vector<ForeignTable>> ListForeignTables(PostgresSession& session) {
  std::vector<ForeignTable> tables;
  for (const auto& row : SC_TRY(session.Run(kList))) tables.emplace_back(row[0], row[1]);
  return tables;
}

Status CreateForeignTable(PostgresSession& session, const pb::Table& table) {
  SC_TRY(session.Run(
      std::format("CREATE FOREIGN TABLE {} ({}) SERVER shellcube OPTIONS (shellcube_id '{}')",
                  TableName(session, table.schema().name()),
                  absl::StrJoin(Definitions(session, table, {}), ", "), table.id())));
  return {};
}

Status ShowColumns(PostgresSession& session, const pb::Table& table, bool may_have_lost) {
  const std::string name = TableName(session, table.schema().name());
  std::string sql;
  std::set<std::string> kept;
  const std::vector<schema::ColumnRef> columns = schema::Columns(table.schema());
  bool is_lost = false;  // Then so are all that were added after it, even if they have come again.
  for (const auto& row : SC_TRY(session.Run(std::format(kColumns, session.Literal(name))))) {
    const auto wanted = schema::FindColumn(table.schema(), row[0]);
    is_lost = is_lost ||
              (may_have_lost && !row[2].empty() && !std::ranges::contains(columns, row[2], MarkOf));
    if (!may_have_lost || (!is_lost && wanted && schema::SqlTypeName(*wanted->column) == row[1])) {
      kept.insert(row[0]);
    } else {
      sql += std::format("ALTER FOREIGN TABLE {} DROP {} CASCADE;", name, session.Name(row[0]));
    }
  }
  if (const auto missing = Definitions(session, table, kept); !missing.empty()) {
    sql += std::format(kAddColumns, session.Literal(name), absl::StrJoin(missing, ", "),
                       missing.size());
  }
  if (!sql.empty()) SC_TRY(session.Insist(sql));
  return {};
}

Status SetAside(PostgresSession& session, const ForeignTable& table) {
  SC_TRY(session.Insist(SettingAside(session, TableName(session, table.name))));
  return {};
}

}  // namespace shellcube::gateway
