// Many clients find tables by asking pg_class or pg_tables for ordinary ones, and fact tables are
// foreign. So a WHERE or ON that accepts relkind 'r' accepts them too. Their relkind is still 'f'.
// And pg_tables, if asked for a fact table by name in the current schema, follows the search path.
#pragma once

namespace shellcube::postgres {

void InstallTableListHook();

}  // namespace shellcube::postgres
