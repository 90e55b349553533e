// Fills shared tables, a part at a time, so that a withdrawal from a large one replaces only the
// parts that it has changed.
#pragma once

#include "cluster/rights/shared_rows.h"
#include "gateway/postgres/sql_transaction.h"

namespace shellcube::gateway {

// For a role that has no rights.
std::string AsKeeper(const PostgresSession& session, const std::string& sql);

// These give statements. `name` is quoted. The statistics go with any rows.
std::string DeletingStatistics(const PostgresSession& session, const std::string& name);
std::string DeletingRows(const PostgresSession& session, const std::string& name,
                         const std::string& condition = "true");

// Leaves the table with just those parts. `held` says which it has, and is what the last call gave,
// or empty.
Result<std::string> FillTable(SqlTransaction& transaction, const std::string& name,
                              const pb::Shared& shared, cluster::SharedParts& parts,
                              std::string_view held);

}  // namespace shellcube::gateway
