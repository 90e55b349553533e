#include "gateway/postgres/foreign_tables.h"

#include <format>

#include "gateway/postgres/foreign_columns.h"
#include "gateway/postgres/set_aside.h"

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
  SC_TRY(session.Run(
      std::format("CREATE FOREIGN TABLE {} () SERVER shellcube OPTIONS (shellcube_id '{}');",
                  TableName(session, table.schema().name()), table.id()) +
      AddingColumns(session, table.schema())));
  return {};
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
