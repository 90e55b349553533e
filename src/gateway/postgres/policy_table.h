// The table role_policies, from which backends read each role's policies: see
// postgres/session/policies.h.
#pragma once

#include "gateway/postgres/sql_transaction.h"
#include "proto/access.pb.h"

namespace shellcube::gateway {

// Each user is then under just their own and their groups' policies. A removed user's role has one
// that is empty, by which it reads no facts for anybody. Requires: ShowRoles has had `access`.
Status ShowPolicies(SqlTransaction& transaction, const pb::Access& access);

// SQL that gives one removed user's role that row.
std::string MarkingRemoved(const PostgresSession& session, const std::string& role);

}  // namespace shellcube::gateway
