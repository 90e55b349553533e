// Lets a derived table take the statements that an ordinary one does. The nodes append and
// truncate. For the rest it becomes an ordinary table first.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Adds writing to a wrapper that reads.
FdwRoutine* WithWrites(FdwRoutine* routine);

// Requires: every other hook on utility statements is installed after it.
void InstallDerivedUtilityHook();
// Requires: the planner's hook has been installed.
void InstallDerivedPlanHooks();

}  // namespace shellcube::postgres
