// The classes of query. Each function makes one session, about the analyst's current visit.
#pragma once

#include <vector>

#include "workload/analyst.h"
#include "workload/workload.h"

namespace shellcube::workload {

using Statements = std::vector<Statement>;

// The mixed workload.
Statements DrillDown(Analyst& analyst);
Statements Dashboard(Analyst& analyst);
Statements Cohort(Analyst& analyst);
Statements AdHoc(Analyst& analyst);

// Totals within one dimension, which a mini-cube holds however dimensions are grouped.
Statements MiniCube(Analyst& analyst);

// Wider forms of SQL.
Statements AcrossVisits(Analyst& analyst);
Statements PerParticipant(Analyst& analyst);
Statements LevelExpression(Analyst& analyst);
Statements MeasureExpression(Analyst& analyst);
Statements Statistics(Analyst& analyst);
Statements Window(Analyst& analyst);
Statements OwnTable(Analyst& analyst);
Statements TopN(Analyst& analyst);
Statements DrillThrough(Analyst& analyst);
Statements NestedCohort(Analyst& analyst);
Statements Mode(Analyst& analyst);
Statements View(Analyst& analyst);
Statements Prepared(Analyst& analyst);
Statements FirstRows(Analyst& analyst);

// Each makes the temporary tables, views or prepared statements that its class uses.
Statements OwnTableSetup(Analyst& analyst);
Statements ViewSetup(Analyst& analyst);
Statements PreparedSetup(Analyst& analyst);

// The hard mix has these too. No answer has more than kMostRows rows, in a table of any size.
inline constexpr std::size_t kMostRows = 50'000;
Statements DeepDrillDown(Analyst& analyst);
Statements CohortAcrossVisits(Analyst& analyst);
Statements OpenQuestion(Analyst& analyst);
Statements WideGroups(Analyst& analyst);
Statements WideTop(Analyst& analyst);
Statements HierarchyTop(Analyst& analyst);

// The day mix adds these. Each connection needs the set-up for the first.
Statements OwnFunction(Analyst& analyst);
Statements OwnFunctionSetup();
Statements IdList(Analyst& analyst);
Statements SavedCohort(Analyst& analyst);
Statements PersonAverages(Analyst& analyst);
Statements Matching(Analyst& analyst);
Statements SmallCells(Analyst& analyst);
Statements StratifiedSample(Analyst& analyst);
Statements TwoRanks(Analyst& analyst);

// Beside the hard mix: tops in which no group stands out.
Statements UniqueTop(Analyst& analyst);
Statements AscendingTop(Analyst& analyst);
// Also beside it: a breakdown of the table's last seven days.
Statements LastWeek(Analyst& analyst);

}  // namespace shellcube::workload
