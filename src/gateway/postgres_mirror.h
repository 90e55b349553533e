// Makes PostgreSQL's catalogs show the cluster's tables, users and grants. Each function compares
// what is there with what is wanted, so it can be repeated, and works on a new PostgreSQL too.
#pragma once

#include <string>
#include <vector>

#include "base/error.h"
#include "gateway/postgres_session.h"
#include "proto/access.pb.h"
#include "proto/state.pb.h"

namespace shellcube::gateway {

// Makes the database with the extension in it, if need be, and connects to it.
Result<PostgresSession> OpenDatabase(std::uint16_t port, const std::string& administrator_password);

// Columns stand in the order in which they were added, so that all gateways agree on `SELECT *`.
// Dropping a table drops the views on it.
Status MirrorTables(PostgresSession& session, const pb::State& state);

// Each user gets a schema of the same name for views. Removing a user ends the user's sessions and
// drops that schema. Roles and tables that an administrator made in SQL are left alone.
// Requires: the tables of `state` are mirrored.
Status MirrorUsers(PostgresSession& session, const std::vector<pb::User>& users,
                   const pb::State& state);

}  // namespace shellcube::gateway
