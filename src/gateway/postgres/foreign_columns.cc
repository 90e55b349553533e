#include "gateway/postgres/foreign_columns.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <ranges>
#include <set>

#include "gateway/postgres/foreign_tables.h"
#include "schema/column_changes.h"
#include "schema/data_dictionary.h"

namespace shellcube::gateway {
namespace {

constexpr std::string_view kAttributes = R"(
  SELECT attname, format_type(atttypid, atttypmod),
    (SELECT option_value FROM pg_options_to_table(attfdwoptions) WHERE option_name = 'shellcube_id')
      AS key,
    attnum, attisdropped
  FROM pg_attribute WHERE attrelid = {}::regclass AND attnum > 0 AND atttypid <> 0
  ORDER BY attnum)";

// PostgreSQL defines the columns in a scratch table, from which their rows are moved. The rows and
// their counts must change in one statement.
constexpr std::string_view kAdd = R"(
  CREATE FOREIGN TABLE shellcube.scratch ({1}) SERVER shellcube;
  WITH moved AS (
    UPDATE pg_attribute SET attrelid = target.oid, attnum = attnum + target.relnatts
    FROM pg_class target
    WHERE target.oid = {0}::regclass AND attrelid = 'shellcube.scratch'::regclass AND attnum > 0)
  UPDATE pg_class SET relnatts = CASE WHEN oid = {0}::regclass THEN relnatts + {2} ELSE 0 END
    WHERE oid IN ({0}::regclass, 'shellcube.scratch'::regclass);
  DROP FOREIGN TABLE shellcube.scratch;)";

constexpr std::string_view kSetOptions = R"(
  UPDATE pg_attribute SET attfdwoptions = {} WHERE attrelid = {}::regclass AND attnum = {};)";

// A hidden column is as PostgreSQL drops one, but keeps its type and key. Each that changes is
// hidden first, since two may exchange their names.
constexpr std::string_view kName = R"(
  UPDATE pg_attribute SET attisdropped = true,
    attname = '........pg.dropped.' || attnum || '........'
  WHERE attrelid = {0}::regclass AND NOT attisdropped AND attnum IN (
    SELECT attnum FROM ({1}) shown LEFT JOIN (VALUES {2}) wanted(key, name) USING (key)
    WHERE key IS NOT NULL AND name IS DISTINCT FROM attname::text);
  UPDATE pg_attribute own SET attisdropped = false, attname = name
  FROM ({1}) shown JOIN (VALUES {2}) wanted(key, name) USING (key)
  WHERE attrelid = {0}::regclass AND own.attisdropped AND own.attnum = shown.attnum;)";

// No statement can reach these, and a grant would keep its role from being dropped.
constexpr std::string_view kStripHidden = R"(
  WITH hidden AS (SELECT attnum FROM pg_attribute WHERE attrelid = {0}::regclass AND attisdropped),
  comments AS (
    DELETE FROM pg_description
    WHERE (classoid, objoid) = ('pg_class'::regclass, {0}::regclass) AND objsubid IN (TABLE hidden)),
  grantees AS (
    DELETE FROM pg_shdepend
    WHERE (classid, objid) = ('pg_class'::regclass, {0}::regclass) AND objsubid IN (TABLE hidden)
      AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database()))
  UPDATE pg_attribute SET attacl = NULL
  WHERE attrelid = {0}::regclass AND attisdropped AND attacl IS NOT NULL;)";

struct Attribute {
  std::string name;
  std::string type;
  std::string key;  // Empty if it was made in SQL, or by a release before 0.3.1.
  std::string number;
  bool is_hidden = false;
};

std::string Relation(const PostgresSession& session, const pb::TableSchema& table) {
  return session.Literal(TableName(session, table.name()));
}

Result<std::vector<Attribute>> ListAttributes(PostgresSession& session,
                                              const pb::TableSchema& table) {
  std::vector<Attribute> attributes;
  for (const auto& row : SC_TRY(session.Run(std::format(kAttributes, Relation(session, table)))))
    attributes.emplace_back(row[0], row[1], row[2], row[3], row[4] == "t");
  return attributes;
}

using ColumnsByKey = std::map<std::string, const pb::ColumnSchema*>;

ColumnsByKey EveryColumn(const pb::TableSchema& table) {
  ColumnsByKey columns;
  for (const auto* column : schema::DroppedColumns(table)) columns[schema::KeyOf(*column)] = column;
  for (const auto& ref : schema::Columns(table)) columns[schema::KeyOf(*ref.column)] = ref.column;
  return columns;
}

// Of the first column that was declared with its name and type. Empty if there is none.
std::string KeyByName(const ColumnsByKey& columns, const Attribute& attribute) {
  const pb::ColumnSchema* first = nullptr;
  for (const auto& [key, column] : columns) {
    if (schema::FirstName(*column) == attribute.name && key.ends_with(" " + attribute.type) &&
        (first == nullptr || column->id() < first->id())) {
      first = column;
    }
  }
  return first != nullptr ? schema::KeyOf(*first) : "";
}

// In the order of their ids, so that all gateways agree on `SELECT *`. They have no names yet.
std::string Adding(const PostgresSession& session, const pb::TableSchema& table,
                   const ColumnsByKey& missing) {
  if (missing.empty()) return "";
  std::map<std::uint32_t, std::string> definitions;
  for (const auto& [key, column] : missing) {
    definitions[column->id()] = std::format("\"New {}\" {} OPTIONS (shellcube_id {})", column->id(),
                                            schema::SqlTypeName(*column), session.Literal(key));
  }
  return std::format(kAdd, Relation(session, table),
                     absl::StrJoin(definitions | std::views::values, ", "), missing.size());
}

// Gives the columns their names, and hides those that the table lacks.
std::string NamingColumns(const PostgresSession& session, const pb::TableSchema& table) {
  std::vector<std::string> names;
  for (const schema::ColumnRef& column : schema::Columns(table)) {
    names.push_back(std::format("({}, {})", session.Literal(schema::KeyOf(*column.column)),
                                session.Literal(column.name())));
  }
  const std::string relation = Relation(session, table);
  return std::format(kName, relation, std::format(kAttributes, relation),
                     absl::StrJoin(names, ", "));
}

// COMMENT waits for no reader. A table without a dictionary keeps any that were given in SQL.
std::string Commenting(const PostgresSession& session, const pb::TableSchema& table) {
  if (!table.has_data_dictionary()) return "";
  const std::string name = TableName(session, table.name());
  std::string sql = std::format("COMMENT ON FOREIGN TABLE {} IS {};", name,
                                session.Literal(schema::TableComment(table)));
  for (const schema::ColumnRef& column : schema::Columns(table)) {
    sql += std::format("COMMENT ON COLUMN {}.{} IS {};", name, session.Name(column.name()),
                       session.Literal(schema::ColumnComment(table, column)));
  }
  return sql;
}

}  // namespace

Result<bool> HasOnlyColumnsOf(PostgresSession& session, const pb::TableSchema& table) {
  const ColumnsByKey columns = EveryColumn(table);
  return std::ranges::none_of(SC_TRY(ListAttributes(session, table)), [&](const Attribute& one) {
    return KeyByName(columns, one).empty();
  });
}

std::string AddingColumns(const PostgresSession& session, const pb::TableSchema& table) {
  return Adding(session, table, EveryColumn(table)) + NamingColumns(session, table) +
         Commenting(session, table);
}

Result<std::string> ShowColumns(PostgresSession& session, const pb::TableSchema& table,
                                bool may_have_lost) {
  const std::string relation = Relation(session, table);
  const ColumnsByKey columns = EveryColumn(table);
  ColumnsByKey missing = columns;
  std::string sql;
  std::vector<std::string> widened;
  std::vector<std::string> types;
  bool has_hidden = !schema::DroppedColumns(table).empty();
  bool is_lost = false;  // Then so are all that were added after it, even if they have come again.
  for (const Attribute& shown : SC_TRY(ListAttributes(session, table))) {
    const std::string key = shown.key.empty() ? KeyByName(columns, shown) : shown.key;
    is_lost = is_lost || (may_have_lost && !shown.key.empty() && !columns.contains(key));
    // An empty key hides it for good. Release 0.3.1 added a column again if it had been renamed in
    // SQL.
    if (is_lost || key.empty() || (columns.contains(key) && missing.erase(key) == 0)) {
      has_hidden = true;
      if (!shown.is_hidden || !shown.key.empty())
        sql += std::format(kSetOptions, "'{shellcube_id=}'", relation, shown.number);
      continue;
    }
    if (!columns.contains(key)) continue;
    if (shown.key.empty()) {
      const std::string option = session.Literal("shellcube_id=" + key);
      sql +=
          std::format(kSetOptions, "attfdwoptions || " + option + "::text", relation, shown.number);
    }
    const pb::ColumnSchema& column = *columns.at(key);
    if (const std::string type = schema::SqlTypeName(column);
        type != shown.type && !schema::IsDropped(table, column.id())) {
      widened.push_back(shown.number);
      types.push_back(session.Literal(type));
    }
  }
  SC_TRY(session.Insist(sql + Adding(session, table, missing) + NamingColumns(session, table) +
                        std::format(kStripHidden, relation) + Commenting(session, table)));
  if (widened.empty() && !has_hidden) return "";
  return std::format("SELECT \"shellcube private\".widen({}, '{{{}}}', ARRAY[{}]::text[])",
                     relation, absl::StrJoin(widened, ","), absl::StrJoin(types, ", "));
}

Status CheckMayWiden(PostgresSession& session, std::string_view table) {
  const auto checked =
      session.Run(std::format("SELECT \"shellcube private\".check_rows_not_stored(to_regclass({}))",
                              session.Literal(TableName(session, table))));
  if (checked) return {};
  if (!checked.error().Is(code::kUnsupported)) return std::unexpected(checked.error());
  return Fail(code::kDuplicate, checked.error().cause);
}

Result<std::map<std::uint32_t, std::string>> ShownNames(PostgresSession& session,
                                                        const pb::TableSchema& table) {
  const ColumnsByKey columns = EveryColumn(table);
  std::map<std::uint32_t, std::string> names;
  for (const Attribute& shown : SC_TRY(ListAttributes(session, table))) {
    const auto column = columns.find(shown.key);
    if (column != columns.end() && !shown.is_hidden) names[column->second->id()] = shown.name;
  }
  return names;
}

}  // namespace shellcube::gateway
