// A derived table shows nobody what the facts wouldn't. Its reader needs, today, a grant on every
// column that went into it, and may be under no policy that it wasn't made under.
#pragma once

#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

// The stamp of the definition that the foreign table shows.
std::uint64_t ShownDefinition(Oid relation);

// Returns once this gateway shows the cluster's definition of it, and says whether that took a
// wait. Raises if it has been dropped or renamed. Requires: CatchUpWithRights has been called.
bool AwaitDefinition(Oid relation);

// For a write whose rights PostgreSQL has checked. It raises if those may be outdated.
void ConfirmDefinition(Oid relation);

// Why `user` may not read it under the session's policies, or null.
const char* WhyHidden(const pb::Derived& table, Oid user);
// Raises that.
void CheckSources(Oid relation, Oid user);

}  // namespace shellcube::postgres
