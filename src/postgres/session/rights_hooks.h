// Checks rights on each of PostgreSQL's ways to rows: see rights.h.
#pragma once

namespace shellcube::postgres {

// Requires: InstallStatementHooks came first, so that a statement's pin serves for these too.
void InstallRightsHooks();

}  // namespace shellcube::postgres
