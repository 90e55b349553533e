// The tables and views that are shared in groups' schemas.
//
// They belong to a role that has no rights and can't log in, and are made by that role too. One
// that must go out of use is retired: see set_aside.h. If it is shared again with the same columns
// it is brought back, so that others' views on it work again.
#pragma once

#include <vector>

#include "cluster/rights/shared_rows.h"
#include "gateway/postgres/shared_fills.h"
#include "gateway/postgres/sql_transaction.h"
#include "proto/access.pb.h"

namespace shellcube::gateway {

// What each large table should hold.
SharedFills::Labels LabelsOfLargeTables(const pb::Access& access,
                                        const cluster::SharedParts& parts);

// Retires what is no longer shared, and tables whose columns have changed. No reader holds this up.
Status RetireShared(SqlTransaction& transaction, const pb::Access& access,
                    const cluster::SharedParts& parts);

struct Waiting {
  pb::Shared shared;
  bool is_held = false;  // By a transaction. Otherwise it waits for a fill.
};

// Makes what differs, and notes and retires what fails. It leaves large tables as they are, and
// gives those that differ, and the views that may be waiting for them. Unless it `may_end_readers`,
// it also leaves and gives the views that must be replaced in place, and that a transaction holds.
// Requires: RetireShared has had the state's rights.
Result<std::vector<Waiting>> ShowShared(SqlTransaction& transaction, const pb::State& state,
                                        cluster::SharedParts& parts, bool may_end_readers,
                                        Obstacles& obstacles);

// Makes or refills one of those tables. Requires: what ShowShared did has been committed.
Status ShowLargeTable(SqlTransaction& transaction, const pb::Shared& shared,
                      cluster::SharedParts& parts);

}  // namespace shellcube::gateway
