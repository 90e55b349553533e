// Carries a view from its author's gateway to every other, as text.
//
// The text means what it did only among columns with the names and types of that time. So those are
// recorded with it, and a gateway reads it with its columns made to look so again. Nobody else sees
// that, since it is undone within the transaction. See also cluster/rights/shared_views.h.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Sets the query and the sources, or raises if no text means what the view does.
// Requires: UseStandardSpelling has been called.
void DescribeView(Relation view, pb::Shared& shared);

// Makes the view of a serialized pb::Shared, or replaces it if its columns allow, and raises 42P16
// if they don't. Gives a serialized pb::ViewSource, with its columns as its text has them.
// Requires: its sources have the keys of this gateway's columns, and any view of its name is
// locked.
std::string_view MakeView(std::string_view record);

}  // namespace shellcube::postgres
