#pragma once

namespace shellcube::postgres {

// Lets a statement go on when its foreign table gains columns under it. The
// gateway adds them without an exclusive lock: see gateway/postgres/foreign_tables.h.
void InstallNewColumnsHooks();

}  // namespace shellcube::postgres
