// The foreign tables that show the cluster's tables. Each has its table's id as an option, and its
// data dictionary as comments.
//
// Columns are added and renamed by ALTER. PostgreSQL can't widen or drop one that a view reads, so
// for those the foreign table moves to the private schema, and a new one takes its name. Backends
// read the earlier one through that: see postgres/session/earlier_tables.h.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/error.h"
#include "gateway/postgres/foreign_columns.h"
#include "gateway/postgres/postgres_session.h"
#include "proto/state.pb.h"

namespace shellcube::gateway {

struct ForeignTable {
  std::string name;
  std::string id;

  static ForeignTable For(const pb::Table& table);
  bool operator==(const ForeignTable&) const = default;
};

// Quoted for SQL, with its schema.
std::string TableName(const PostgresSession& session, std::string_view name);

// Moves each id that version 0.2 kept in a comment to its option.
Status UpgradeForeignTables(PostgresSession& session);

// If that comment had been overwritten, it gives the table its namesake's id, provided that their
// columns agree. Otherwise it does nothing.
Status Identify(PostgresSession& session, ForeignTable& unknown, const pb::Table& namesake);

// But for those set aside.
Result<std::vector<ForeignTable>> ListForeignTables(PostgresSession& session);

Status CreateForeignTable(PostgresSession& session, const pb::Table& table);

// In one transaction. It takes the exclusive lock, as SqlTransaction::ChangeEndingReaders does.
Status AlterForeignTable(PostgresSession& session, const pb::Table& table,
                         const ColumnEdits& edits);

// Call it after a commit that took no such lock: see postgres/session/changed_columns.h.
Status AnnounceChanges(PostgresSession& session);

// Frees its name, and makes it unreadable.
Status SetAside(PostgresSession& session, const ForeignTable& table);

}  // namespace shellcube::gateway
