#pragma once

#include "postgres/plan/flattener.h"

namespace shellcube::postgres {

// Completes a grouped request whose query joins the facts to one other table, such as an analyst's
// list of codes. Refuses unless compile/join.h can give the exact answer whatever that table holds.
void AddJoinedTable(const Query& query, Flattener& flattener, Request& request);

}  // namespace shellcube::postgres
