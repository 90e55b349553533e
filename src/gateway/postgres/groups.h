// The tables and views that are shared in groups' schemas.
//
// They belong to a role that has no rights and can't log in, and are made by that role too.
#pragma once

#include "cluster/rights/shared_rows.h"
#include "gateway/postgres/sql_transaction.h"
#include "proto/access.pb.h"

namespace shellcube::gateway {

// Sets aside what is no longer shared, and tables whose columns have changed. No reader holds this
// up.
Status RetireShared(SqlTransaction& transaction, const pb::Access& access,
                    const cluster::SharedParts& parts);

// Makes what differs, and notes what fails. A view that can't be replaced yet, as while a
// transaction holds it, is closed to the group. With `may_put_off` it leaves large tables as they
// are, and says whether another call is needed for them. Requires: RetireShared has had `access`.
Result<bool> ShowShared(SqlTransaction& transaction, const pb::State& state,
                        cluster::SharedParts& parts, bool may_put_off, Obstacles& obstacles);

}  // namespace shellcube::gateway
