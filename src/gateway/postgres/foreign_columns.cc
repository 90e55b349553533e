#include "gateway/postgres/foreign_columns.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <ranges>

#include "gateway/postgres/foreign_tables.h"
#include "schema/column_changes.h"
#include "schema/data_dictionary.h"

namespace shellcube::gateway {
namespace {

constexpr std::string_view kAttributes = R"(
  SELECT attname, format_type(atttypid, atttypmod),
    (SELECT option_value FROM pg_options_to_table(attfdwoptions) WHERE option_name = 'shellcube_id')
      AS key
  FROM pg_attribute WHERE attrelid = {}::regclass AND attnum > 0 AND NOT attisdropped
  ORDER BY attnum)";

// The key of no column.
constexpr const char* kNoKey = "none";

struct Attribute {
  std::string name;
  std::string type;
  std::string key;  // Empty if it was made in SQL, or by a release before 0.3.1.
};

Result<std::vector<Attribute>> ListAttributes(PostgresSession& session,
                                              const pb::TableSchema& table) {
  const std::string relation = session.Literal(TableName(session, table.name()));
  std::vector<Attribute> attributes;
  for (const auto& row : SC_TRY(session.Run(std::format(kAttributes, relation))))
    attributes.emplace_back(row[0], row[1], row[2]);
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

std::vector<schema::ColumnRef> InOrderOfIds(const pb::TableSchema& table) {
  std::vector<schema::ColumnRef> columns = schema::Columns(table);
  std::ranges::sort(columns, {}, &schema::ColumnRef::id);
  return columns;
}

std::string Definition(const PostgresSession& session, const schema::ColumnRef& column) {
  return std::format("{} {} OPTIONS (shellcube_id {})", session.Name(column.name()),
                     schema::SqlTypeName(*column.column),
                     session.Literal(schema::KeyOf(*column.column)));
}

// Gives each attribute the key that it is to have, and returns the clauses that store them.
std::vector<std::string> SettleKeys(const PostgresSession& session, const pb::TableSchema& table,
                                    bool may_have_lost, std::span<Attribute> shown) {
  const ColumnsByKey columns = EveryColumn(table);
  std::vector<std::string> clauses;
  bool is_lost = false;  // Then so are all that were added after it, even if they have come again.
  for (Attribute& one : shown) {
    std::string key = one.key.empty() ? KeyByName(columns, one) : one.key;
    is_lost |= may_have_lost && !one.key.empty() && key != kNoKey && !columns.contains(key);
    // Release 0.3.1 added a column again if it had been renamed in SQL.
    if (is_lost || key.empty() ||
        std::ranges::contains(std::span(shown.data(), &one), key, &Attribute::key))
      key = kNoKey;
    if (key == one.key) continue;
    clauses.push_back(std::format("ALTER {} OPTIONS ({} shellcube_id {})", session.Name(one.name),
                                  one.key.empty() ? "ADD" : "SET", session.Literal(key)));
    one.key = key;
  }
  return clauses;
}

}  // namespace

Result<bool> HasOnlyColumnsOf(PostgresSession& session, const pb::TableSchema& table) {
  const ColumnsByKey columns = EveryColumn(table);
  return std::ranges::none_of(SC_TRY(ListAttributes(session, table)), [&](const Attribute& one) {
    return KeyByName(columns, one).empty();
  });
}

std::string ColumnDefinitions(const PostgresSession& session, const pb::TableSchema& table) {
  return absl::StrJoin(InOrderOfIds(table), ", ", [&](std::string* out, const auto& column) {
    *out += Definition(session, column);
  });
}

// A table without a dictionary keeps any that were given in SQL.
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

Result<ColumnEdits> CompareColumns(PostgresSession& session, const pb::TableSchema& table,
                                   bool may_have_lost) {
  std::vector<Attribute> shown = SC_TRY(ListAttributes(session, table));
  const std::vector<schema::ColumnRef> wanted = InOrderOfIds(table);
  const std::string alter = "ALTER FOREIGN TABLE " + TableName(session, table.name());
  ColumnEdits edits;
  if (const auto keys = SettleKeys(session, table, may_have_lost, shown); !keys.empty())
    edits.sql = std::format("{} {};", alter, absl::StrJoin(keys, ", "));
  const auto is_it = [](const Attribute& one, const schema::ColumnRef& column) {
    return one.key == schema::KeyOf(*column.column) &&
           one.type == schema::SqlTypeName(*column.column);
  };
  edits.needs_new_table = std::ranges::mismatch(shown, wanted, is_it).in1 != shown.end();
  if (edits.needs_new_table) return edits;

  // Each first gives up its name, since two may exchange theirs.
  std::string renames;
  for (const auto& [one, column] : std::views::zip(shown, wanted)) {
    if (one.name == column.name()) continue;
    const std::string between = session.Name(std::format("Renamed {}", column.column->id()));
    edits.sql += std::format("{} RENAME {} TO {};", alter, session.Name(one.name), between);
    renames += std::format("{} RENAME {} TO {};", alter, between, session.Name(column.name()));
  }
  edits.sql += renames;
  for (const schema::ColumnRef& column : wanted | std::views::drop(shown.size()))
    edits.sql += std::format("{} ADD {};", alter, Definition(session, column));
  return edits;
}

Result<std::map<std::uint32_t, std::string>> ShownNames(PostgresSession& session,
                                                        const pb::TableSchema& table) {
  const ColumnsByKey columns = EveryColumn(table);
  std::map<std::uint32_t, std::string> names;
  for (const Attribute& shown : SC_TRY(ListAttributes(session, table))) {
    const auto column = columns.find(shown.key);
    if (column != columns.end()) names[column->second->id()] = shown.name;
  }
  return names;
}

}  // namespace shellcube::gateway
