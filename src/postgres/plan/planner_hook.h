#pragma once

namespace shellcube::postgres {

// Rewrites each query that reads facts, from the outside in, before PostgreSQL plans it.
void InstallPlannerHook();

}  // namespace shellcube::postgres
