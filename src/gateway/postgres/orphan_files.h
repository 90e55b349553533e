// PostgreSQL never deletes the files of a table whose transaction a crash has ended.
#pragma once

#include <filesystem>

#include "base/error.h"
#include "gateway/postgres/postgres_session.h"

namespace shellcube::gateway {

// Empties those of the session's database, in PostgreSQL's folder `data`. code::kUnavailable while
// an open transaction may own one. Requires: the session is in no transaction.
Status EmptyOrphanFiles(PostgresSession& session, const std::filesystem::path& data);

}  // namespace shellcube::gateway
