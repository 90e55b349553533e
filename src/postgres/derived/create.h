// CREATE TABLE AS and SELECT INTO, where they make a derived table.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Gives the number of rows. If the table is to be an ordinary one, it does and gives nothing.
std::optional<std::uint64_t> CreateDerived(const PlannedStmt& plan, const char* source,
                                           ParamListInfo parameters, QueryEnvironment* environment);

}  // namespace shellcube::postgres
