// The columns of a foreign table. They are its table's, in the order of their ids, so that all
// gateways agree on `SELECT *`. Each has its schema::KeyOf as an option.
#pragma once

#include <map>
#include <string>

#include "base/error.h"
#include "gateway/postgres/postgres_session.h"
#include "proto/table.pb.h"

namespace shellcube::gateway {

// Whether the table has each column of the foreign table of its name.
Result<bool> HasOnlyColumnsOf(PostgresSession& session, const pb::TableSchema& table);

// For CREATE FOREIGN TABLE.
std::string ColumnDefinitions(const PostgresSession& session, const pb::TableSchema& table);

// The statements that give it the data dictionary, if there is one. They wait for no reader.
std::string Commenting(const PostgresSession& session, const pb::TableSchema& table);

// What the foreign table needs in order to have the table's columns.
struct ColumnEdits {
  std::string sql;               // ALTER statements.
  bool needs_new_table = false;  // After those, since a column was widened or dropped.
};

// If the cluster `may_have_lost` columns in a recovery, none of those is taken for a later one.
Result<ColumnEdits> CompareColumns(PostgresSession& session, const pb::TableSchema& table,
                                   bool may_have_lost);

// By their ids, the names that the table's columns have here for now.
Result<std::map<std::uint32_t, std::string>> ShownNames(PostgresSession& session,
                                                        const pb::TableSchema& table);

}  // namespace shellcube::gateway
