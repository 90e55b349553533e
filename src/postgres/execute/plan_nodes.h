// The executor's callbacks: a Custom Scan for rewritten queries, and a Foreign Scan for the rest.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// The planner's price for asking the cluster, which keeps it from doing so in a loop.
inline constexpr Cost kRequestCost = 1000;

extern const CustomScanMethods kCustomScanMethods;

class Scan;
// Null unless the node is one of those custom scans.
Scan* ScanIn(PlanState* node);

void AddForeignScanMethods(FdwRoutine& routine);

}  // namespace shellcube::postgres
