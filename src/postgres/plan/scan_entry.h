// Carries a Request through PostgreSQL's planner, as a function in FROM, to a Custom Scan.
//
// The planner then sees a few columns where the table has hundreds, and it turns the function's
// arguments into parameters and InitPlans as it would any others.
#pragma once

#include "postgres/request.h"

namespace shellcube::postgres {

// Its position in the range table that ScanInstead leaves.
inline constexpr int kScanIndex = 1;

void InstallScanPaths();

// Null unless the entry is one that ScanInstead made.
Request* RequestIn(const RangeTblEntry& entry);

// Column `position` of the scan's row, from 0, which holds `expression`.
Node* ScanColumn(int position, Node* expression, Index levels_up);

// Replaces the query's FROM and WHERE by the scan and `condition`. Any `group` entry follows the
// scan's. Everything that the query read before is still locked and checked for permissions.
void ScanInstead(Query& query, const Request& request, List* arguments, Node* condition,
                 RangeTblEntry* group);

}  // namespace shellcube::postgres
