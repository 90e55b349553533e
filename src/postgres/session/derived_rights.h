// An analyst's table shows nobody what the facts wouldn't. Its reader needs, today, a grant on
// every column that went into it, and may be under no policy that it wasn't made under. Only in an
// ordinary table may whoever wrote the rows go on reading them.
#pragma once

#include "postgres/session/policies.h"
#include "postgres/session/snapshot.h"
#include "postgres/session/table_sources.h"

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
// The same for a table with those sources. Its authors are excepted only if it is an ordinary one.
const char* WhyHidden(const Sources& sources, Oid user, bool is_ordinary);
// Raises that, for a relation of any kind.
void CheckSources(Oid relation, Oid user);

// Null unless it is a derived table that has some. In the current memory context.
const Sources* SourcesOfDerived(Oid relation);

// For a fact table of which those `selectedCols` are read.
void DescribeSource(Oid facts, const Bitmapset* columns, const Policies& policies,
                    pb::DerivedSource& source);

}  // namespace shellcube::postgres
