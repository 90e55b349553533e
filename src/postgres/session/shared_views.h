// Carries a view from its author's gateway to every other, as text.
//
// The text means what it did only among columns with the names and types of that time. So those are
// recorded with it, and where a table or view differs now, a gateway puts in its place a subquery
// that has them. See also cluster/rights/shared_views.h.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Sets the query, the sources and the typed ids, or raises if no text means what the view does.
// Requires: UseStandardSpelling has been called.
void DescribeView(Relation view, pb::Shared& shared);

// Raises if the view's namesake in the group has dependents, and the view doesn't begin with its
// columns. That is the rule of CREATE OR REPLACE VIEW.
void CheckMayReplace(Relation view, const char* group);

// Makes the view of a serialized pb::Shared, or replaces it if its columns allow, and raises 42P16
// if they don't. Gives a serialized pb::ViewSource, with its columns as its text has them.
// Requires: its sources have the keys of this gateway's columns, and any view of its name is
// locked.
std::string_view MakeView(std::string_view record);

}  // namespace shellcube::postgres
