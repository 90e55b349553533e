#pragma once

namespace shellcube::postgres {

// Turns COPY table TO into a query, for a fact table, which PostgreSQL would refuse, and for a
// shared one, which is checked as an executor starts.
void InstallCopyHook();

}  // namespace shellcube::postgres
