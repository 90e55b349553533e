// Writes a view out as SQL.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// As pg_get_viewdef, except where a widening has cast a grouping key that a subquery names.
const char* TextOfView(Relation view);

}  // namespace shellcube::postgres
