// The audit log: a line of JSON for each statement, in a file for each day.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Records utility statements and failures from now on.
void InstallAuditHooks();

// Raises if the record can't be written, so that nothing is read unrecorded. With no `query`, it
// records the text that the client sent.
void AuditQuery(const QueryDesc* query, std::optional<std::uint64_t> epoch);

}  // namespace shellcube::postgres
