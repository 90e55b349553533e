// Limits a session to aggregates of enough participants: see docs/guide/small-counts.md.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Makes every aggregate of facts NULL unless it is of at least `least` participants, and marks the
// fact tables that it has dealt with. Raises if they are read in any way that it doesn't know.
void MaskSmallCounts(Query& query, std::uint32_t least, ParamListInfo parameters);

// Whether a plan reads this table only through such masks. Nothing else can leave that mark, so a
// table that came into the plan later, or a plan from before the policy, lacks it.
bool IsMasked(const RTEPermissionInfo& table, std::uint32_t least);

// Whether it reads it only to find a cohort, by conditions that can tell nothing of any one row.
bool IsOfCohort(const RTEPermissionInfo& table);

// For the SQL function of that name. It tells the client once in each statement if the answer is
// no.
bool IsEnough(std::int64_t participants, std::int32_t least);

// The same for shellcube.leaves_out_groups.
void TellOfLeftOutGroups(std::int32_t least);

[[noreturn]] void RefuseUnmasked(const char* what);

}  // namespace shellcube::postgres
