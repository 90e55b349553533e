// The table role_policies, from which backends read each role's policies: see
// postgres/session/policies.h.
//
// A backend can see a commit before it is told to drop what it has cached. So a policy comes in an
// earlier transaction than the grant that it narrows, and goes in a later one.
#pragma once

#include <span>

#include "gateway/postgres/postgres_session.h"
#include "proto/access.pb.h"

namespace shellcube::gateway {

// Each role is then under its earlier policies and those in `users`.
Status AddPolicies(PostgresSession& session, std::span<const pb::User> users);

// Each is then under just those in `users`. Requires: no role has a grant that `users` lacks.
Status DropOtherPolicies(PostgresSession& session, std::span<const pb::User> users);

// Both in one step, so that no statement is under the old and the new together. Requires: the roles
// have just the grants of `users`.
Status ReplacePolicies(PostgresSession& session, std::span<const pb::User> users);

}  // namespace shellcube::gateway
