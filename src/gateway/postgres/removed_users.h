// What becomes of a removed analyst's or group's role. Nothing that anyone made is dropped with it.
//
// If the analyst owns anything, the role stays under another name, with no login and no right to
// any facts. Giving the objects to the administrator would run their views with a superuser's
// rights.
#pragma once

#include <string>
#include <string_view>

#include "base/error.h"
#include "gateway/postgres/roles.h"
#include "proto/sessions.pb.h"

namespace shellcube::gateway {

// The role's name from then on, and its schema's once a namesake needs that.
std::string RemovedName(const std::string& name, const std::string& token);

Result<bool> HasSchema(PostgresSession& session, const std::string& name);

// Takes its login, its grants and its memberships, and frees its name. No reader holds this up.
Status RemoveRole(SqlTransaction& transaction, const std::string& name, Role role);

// Ends the sessions of removed and suspended users, and drops the removed who own nothing.
Status ClearAwayUsers(PostgresSession& session, const pb::Access& access);

// Drops removed groups whose schemas have become empty. Returns whether any is left.
Result<bool> ClearAwayGroups(PostgresSession& session);

Result<pb::Leftovers> LeftoversOf(PostgresSession& session, std::string_view token);

// If a removed analyst's schema has this name, it takes that of its owner, to make way for a
// namesake.
Status VacateSchema(PostgresSession& session, const std::string& name);

}  // namespace shellcube::gateway
