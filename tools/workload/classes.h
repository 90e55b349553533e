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

// Has about `mixed_statements` statements in the mixed workload, and a fiftieth as many in each
// other class. Needs none of the table's files.
Workload MakeWorkload(const generate::Batch& history, std::size_t mixed_statements);

}  // namespace shellcube::workload
