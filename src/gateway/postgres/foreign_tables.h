// The foreign tables that show the cluster's tables. Each has its table's id as an option, and its
// data dictionary as comments.
//
// PostgreSQL's own ALTER and DROP wait for every transaction that has read the table, and hold up
// all later readers meanwhile. These edit its catalogs instead, and wait for no reader. That is
// safe because a foreign table has no storage, and its columns keep their places. See
// journal/rights.md.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/error.h"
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

// Call it after committing such edits: see postgres/session/changed_columns.h.
Status AnnounceChanges(PostgresSession& session);

// Frees its name, and makes it unreadable.
Status SetAside(PostgresSession& session, const ForeignTable& table);

}  // namespace shellcube::gateway
