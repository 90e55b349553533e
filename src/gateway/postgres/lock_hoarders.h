#pragma once

#include "gateway/postgres/postgres_session.h"

namespace shellcube::gateway {

// Ends the session with the most locks of each analyst who holds over a share of them. It works
// while the table of locks is full, as a new connection would not.
Status EndLockHoarders(PostgresSession& session);

}  // namespace shellcube::gateway
