// The passes over the logical plan. Each keeps its meaning, and any may be skipped.
#pragma once

#include "postgres/logical/plan.h"

namespace shellcube::postgres::logical {

// Where tables are joined by anything but the entity, refuses the plan in order to have the smaller
// side gathered. It leaves alone what is too large, or what partial groups would do faster.
void GatherSmallTables(Plan& plan);

// Refuses the tables that can't be scanned together with the first. It always runs.
void CheckTables(Plan& plan);

// Gives a filter to each small table that is gathered.
void FilterGathered(Plan& plan);

// Turns a test that a rank is at most 1 into a First.
void FindFirstRows(Plan& plan);

// In a plan that repartitions, finds the ranks that a condition bounds, by themselves or in a sum,
// where no function of their Window needs the rows that come later.
void BoundRanks(Plan& plan);

// Proves that the whole plan is about one entity at a time, or else refuses the part that isn't.
// Marks what it has proved as local, and drops the equalities of entities, which then always hold.
void TieEntities(Plan& plan);

// Takes its place in a plan that repartitions. It finds the largest local parts, and puts a Local
// above each. It refuses if PostgreSQL would have few rows to work on, or to have a small part
// gathered.
void Repartition(Plan& plan);

// Drops each Sort whose order can't change a result.
void DropIdleSorts(Plan& plan);

// Marks the operators whose repeated rows can't change a result, and drops each local Group that
// only removes such rows.
void DropIdleRepeats(Plan& plan);

// Lets Gathered rows multiply the facts, where nothing but filters and joins lie between them and
// the root.
void FlattenJoins(Plan& plan);

// Runs those that are enabled, in that order, until one refuses. At DEBUG1, logs what each leaves.
void RunPasses(Plan& plan);

}  // namespace shellcube::postgres::logical
