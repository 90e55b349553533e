// The audit log: a line of JSON for each statement, in a file for each day.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Records utility statements and failures from now on, and holds PostgreSQL's own log to each
// user's allowance. Call it in the postmaster.
void InstallAuditHooks();

// Empty for a query that PostgreSQL keeps only as a tree, as it does the body of a BEGIN ATOMIC
// function, and for no query.
std::string_view TextOf(const QueryDesc* query);

// Raises if the record can't be written, so that nothing is read unrecorded. A query with no text
// is recorded by that of `caller`, or else by what the client sent. Either query may be null.
void AuditQuery(const QueryDesc* query, const QueryDesc* caller,
                std::optional<std::uint64_t> epoch);

// Makes this session's records durable, or raises. AuditQuery does so itself if it has an epoch.
void SyncAuditLog();

}  // namespace shellcube::postgres
