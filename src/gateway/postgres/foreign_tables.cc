#include "gateway/postgres/foreign_tables.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <optional>
#include <set>

#include "gateway/postgres/set_aside.h"
#include "schema/data_dictionary.h"
#include "schema/schema.h"

namespace shellcube::gateway {
namespace {

constexpr const char* kList = R"(
  SELECT relname, option_value
  FROM pg_foreign_table JOIN pg_class ON pg_class.oid = ftrelid, pg_options_to_table(ftoptions)
  WHERE option_name = 'shellcube_id' AND relnamespace = 'public'::regnamespace)";

// Of one whose comment was overwritten. No table has it.
constexpr std::string_view kUnknownId = "0";

constexpr const char* kIdsInComments = R"(
  SELECT ftrelid::regclass, id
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

// For the columns that an earlier release made.
constexpr std::string_view kMarkColumn = R"(
  UPDATE pg_attribute SET attfdwoptions = attfdwoptions || ('shellcube_id=' || {})
  WHERE attrelid = {}::regclass AND attname = {};)";

// The table's column with the name and type of that row of kColumns.
std::optional<schema::ColumnRef> Match(const pb::Table& table,
                                       const std::vector<std::string>& row) {
  const auto column = schema::FindColumn(table.schema(), row[0]);
  if (!column || schema::SqlTypeName(*column->column) != row[1]) return std::nullopt;
  return *column;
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

// COMMENT waits for no reader. A table without a dictionary keeps any that were given in SQL.
std::string Commenting(const PostgresSession& session, const pb::TableSchema& table) {
  if (!table.has_data_dictionary()) return "";
  const std::string name = TableName(session, table.name());
  std::string sql = std::format(";COMMENT ON FOREIGN TABLE {} IS {}", name,
                                session.Literal(schema::TableComment(table)));
  for (const schema::ColumnRef& column : schema::Columns(table)) {
    sql += std::format(";COMMENT ON COLUMN {}.{} IS {}", name, session.Name(column.name()),
                       session.Literal(schema::ColumnComment(table, column)));
  }
  return sql;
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
  const auto columns = SC_TRY(session.Run(std::format(kColumns, session.Literal(name))));
  if (!std::ranges::all_of(columns,
                           [&](const auto& row) { return Match(namesake, row).has_value(); }))
    return {};
  SC_TRY(session.Insist(
      std::format("ALTER FOREIGN TABLE {} OPTIONS (SET shellcube_id '{}')", name, namesake.id())));
  unknown = ForeignTable::For(namesake);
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
                  absl::StrJoin(Definitions(session, table, {}), ", "), table.id()) +
      Commenting(session, table.schema())));
  return {};
}

Status ShowColumns(PostgresSession& session, const pb::Table& table, bool may_have_lost) {
  const std::string name = TableName(session, table.schema().name());
  std::string sql;
  std::set<std::string> kept;
  const std::vector<schema::ColumnRef> columns = schema::Columns(table.schema());
  bool is_lost = false;  // Then so are all that were added after it, even if they have come again.
  for (const auto& row : SC_TRY(session.Run(std::format(kColumns, session.Literal(name))))) {
    const std::string& mark = row[2];
    const auto match = Match(table, row);
    is_lost = is_lost || (!mark.empty() && !std::ranges::contains(columns, mark, MarkOf));
    if (may_have_lost && (is_lost || (mark.empty() && !match))) {
      sql += std::format("ALTER FOREIGN TABLE {} DROP {} CASCADE;", name, session.Name(row[0]));
      continue;
    }
    kept.insert(row[0]);
    if (mark.empty() && match) {
      sql += std::format(kMarkColumn, session.Literal(MarkOf(*match)), session.Literal(name),
                         session.Literal(row[0]));
    }
  }
  if (const auto missing = Definitions(session, table, kept); !missing.empty()) {
    sql += std::format(kAddColumns, session.Literal(name), absl::StrJoin(missing, ", "),
                       missing.size());
  }
  sql += Commenting(session, table.schema());
  if (!sql.empty()) SC_TRY(session.Insist(sql));
  return {};
}

Status SetAside(PostgresSession& session, const ForeignTable& table) {
  SC_TRY(session.Insist(SettingAside(session, TableName(session, table.name))));
  return {};
}

}  // namespace shellcube::gateway
