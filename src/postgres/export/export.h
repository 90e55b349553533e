// COPY (query) TO STDOUT (FORMAT shellcube [, PART i, PARTS n]), for `shellcube export`. It is an
// ordinary statement, with its checks of rights and its line in the audit log. Several sessions
// may each send a part of one scan's rows. See journal/extracts.md.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

bool IsExport(const CopyStmt& copy);
// Returns the number of rows. Requires: IsExport, and it has a query.
std::uint64_t Export(const PlannedStmt& statement, const char* source);

// Requires: as InstallDirectOutput.
void InstallExport();

}  // namespace shellcube::postgres
