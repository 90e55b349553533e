// The grants on fact tables. A group's are given to its role, so their cost doesn't grow with it.
#pragma once

#include "gateway/postgres/roles.h"
#include "proto/state.pb.h"

namespace shellcube::gateway {

// Changes only the roles and tables whose grants differ, be that by a GRANT in SQL. It fails if a
// right can't be taken, and notes one that can't be given. Requires: ShowRoles has had `access`.
Status ShowGrants(SqlTransaction& transaction, const pb::Access& access, const pb::State& state,
                  Obstacles& obstacles);

}  // namespace shellcube::gateway
