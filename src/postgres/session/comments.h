// A data dictionary is also kept as comments, which PostgreSQL shows to every user. This shows
// those of facts only to users who may read them. It does the same with the samples that PostgreSQL
// keeps of tables that were made from facts. Only the administrator sees such a table's label, so
// that an analyst's dump has nothing that can't be restored: see table_sources.h.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

void InstallCommentsHook();

// Whether a catalog has any of those, so that only the executor may read it.
bool HoldsComments(Oid relation);

// For the SQL function of that name. Column 0 is the table.
bool MaySeeComment(Oid catalog, Oid object, std::int32_t column);

}  // namespace shellcube::postgres
