// What becomes of a removed analyst's role. Nothing that anyone made is dropped with it.
//
// If the analyst owns anything, the role stays under another name, with no login and no right to
// any facts. Giving the objects to the administrator would run their views with a superuser's
// rights.
#pragma once

#include <string>
#include <string_view>

#include "base/error.h"
#include "gateway/postgres/postgres_session.h"
#include "proto/sessions.pb.h"

namespace shellcube::gateway {

// Ends the user's sessions too.
Status RemoveUser(PostgresSession& session, const std::string& name, std::string_view token);

Result<pb::Leftovers> LeftoversOf(PostgresSession& session, std::string_view token);

// If a removed analyst's schema has this name, it takes that of its owner, to make way for a
// namesake.
Status VacateSchema(PostgresSession& session, const std::string& name);

}  // namespace shellcube::gateway
