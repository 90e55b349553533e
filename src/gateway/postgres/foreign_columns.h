// The columns of a foreign table. It has one for each that its table has ever had, in the order of
// their ids, with its schema::KeyOf as an option. Views and grants hold on to their numbers, so
// they follow a new name. As in foreign_tables.h, these edit the catalogs and wait for no reader.
#pragma once

#include <map>
#include <span>
#include <string>

#include "base/error.h"
#include "gateway/postgres/postgres_session.h"
#include "proto/table.pb.h"

namespace shellcube::gateway {

// Whether the table has each column of the foreign table of its name.
Result<bool> HasOnlyColumnsOf(PostgresSession& session, const pb::TableSchema& table);

// The SQL that gives a foreign table with no columns all of the table's, and their comments.
std::string AddingColumns(const PostgresSession& session, const pb::TableSchema& table);

// Adds, renames and hides. If the cluster `may_have_lost` some in a recovery, it hides those too.
// No view is dropped. Gives any SQL that is still needed to widen them and fit their readers, which
// waits for some transactions: see postgres/session/widening.h.
Result<std::string> ShowColumns(PostgresSession& session, const pb::TableSchema& table,
                                bool may_have_lost);

// Fails with code::kDuplicate if an object made in SQL keeps its integers from becoming bigints.
Status CheckMayWiden(PostgresSession& session, std::string_view table);

// By their ids, the names that the table's columns have here for now.
Result<std::map<std::uint32_t, std::string>> ShownNames(PostgresSession& session,
                                                        const pb::TableSchema& table);

}  // namespace shellcube::gateway
