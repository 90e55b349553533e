// The sizes of fact tables and the members of their levels, as statistics that PostgreSQL's own
// estimators can read. They are the newest, whatever epoch the statement will read, and may change
// its plan but never its answer.
//
// Anyone can print a plan before any right is checked. So PostgreSQL's planner is told only what
// the user may know, and guesses the rest.
#pragma once

#include "postgres/nodes.h"

extern "C" {
#include <utils/selfuncs.h>
}

namespace shellcube::postgres {

// The query_level of a PlannerInfo whose numbers are never shown. Of what is hidden from the user,
// it gets only the order of magnitude, which a statement's time tells anyway.
inline constexpr Index kUnshownLevel = 0;

void InstallTableSizes();

// Plans one statement. The rest require it. The cluster is asked once, and only if there is need.
PlannedStmt* WithTableSizes(absl::FunctionRef<PlannedStmt*()> plan);

// From now on PostgreSQL's planner gets sizes, if the query leaves it a join to plan.
void OfferSizesForJoins(Query& query);
bool OffersSizes();
// As that, for any query.
void OfferSizes();

double FactsIn(const PlannerInfo& root, Oid table);
// Whether that has been asked at kUnshownLevel, as it is to choose what to gather.
bool HasChosenBySize();

// For a choice, and never to be shown.
double ValuesIn(Oid table, AttrNumber attribute);

// The position of a level's dimension, or else -1.
int DimensionOf(Oid table, AttrNumber attribute);

// Statistics that say only how many different values a column has.
void SetDistinctValues(VariableStatData& column, double values);

}  // namespace shellcube::postgres
