#pragma once

namespace shellcube::postgres {

// Ends a backend when the postmaster dies. One that computes would not notice, and no new
// postmaster can start while it lives.
void InstallLifetimeHooks();

}  // namespace shellcube::postgres
