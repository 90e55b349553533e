// A group's role and schema, and the tables and views that are shared there.
//
// They belong to a role that has no rights and can't log in, and are made by that role too.
#pragma once

#include <map>
#include <string>

#include "gateway/postgres/postgres_session.h"
#include "proto/access.pb.h"

namespace shellcube::gateway {

// Why each table, user, group or file of settings is out of step, by its name in a pb::Subjects.
using Obstacles = std::map<std::string, Error>;

// Both compare what is there with what is wanted, and note what fails.

// Requires: the users' roles have been made.
Status ShowGroups(PostgresSession& session, const pb::Access& access, Obstacles& obstacles);

// No reader holds up a change of rows. A view, or a table whose columns change, is closed to the
// group at once, and replaced by a call that finds no transaction holding it.
Status ShowShared(PostgresSession& session, const pb::Access& access, Obstacles& obstacles);

// Whether the role of that name stands for a group.
Result<bool> IsGroup(PostgresSession& session, std::string_view name);

}  // namespace shellcube::gateway
