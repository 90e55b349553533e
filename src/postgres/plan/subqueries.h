// Makes the small subqueries that bring an analyst's own tables to a scan.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Whether the query uses no feature beyond FROM, WHERE, grouping, DISTINCT and ORDER BY.
bool IsPlainSelect(const Query& query);
bool IsGrouped(const Query& query);
// Whether a subquery mentions a column or a WITH query from outside it.
bool ReachesOut(Node* subquery);
// Whether its result is the same however often FROM gives each row. `reader_does` says that only
// which rows it has matters to what reads it. Any LIMIT is the caller's to consider.
bool IgnoresRepeats(const Query& query, bool reader_does);
// Whether a subquery reads a column of the query that is `depth` levels further out than its own,
// or of one between.
bool ReadsPlan(const Query& subquery, int depth);
// Whether the expression has a subquery of facts that reads the current query's row.
bool HasCorrelatedFacts(Node* expression);
// Whether it reads entry `index` as one value, which would show any column that is added.
bool ReadsWholeRow(const Query& query, int index);
// An expression of the columns of entry `index`, as one of its subquery's own. Null if it reads
// more.
Node* Inside(Node* expression, int index, const Query& subquery);
// A copy of a subquery, for the query that is `depth` levels further out than its own. Null if it
// reads a column of that query or of one between.
Query* AtRoot(const Query& subquery, int depth);

List* ColumnNames(const Query& query);
// SELECT FROM (subquery).
Query* SelectFromSubquery(Query* subquery);
// SELECT `target` FROM `entry`, as a subquery of `outer`. The target's Vars have varno 1.
Query* SelectFrom(const Query& outer, RangeTblEntry* entry, Node* target);
// A copy of such a query, with another target and these conditions.
Query* Selecting(const Query& source, Node* target, List* conditions);
Node* RowOf(List* fields);
// Marks the target with `reference`. Null if its type has no order.
SortGroupClause* DefaultOrder(TargetEntry& target, Index reference);
// Makes the keys the select list of a query that has no groups, and groups by them. Returns false,
// and leaves it in pieces, if one has no order.
bool GroupBy(Query& query, const List* keys);
// Does nothing unless the query has one plain column, with an order.
void MakeDistinct(Query& query);
// ARRAY(query).
Node* ArraySubquery(Query* query);
// The same, without repeats if it reads facts. Null if there is no such array type.
Node* ListFrom(Query* query, Oid element_type);
// `subject` `op` ANY or ALL (`array`).
Node* ArrayTest(Oid op, Oid collation, bool any, Node* subject, Node* array);

// Whether running it while planning is possible, and has no effects.
bool CanRunAlone(Query& query);
// Whether a test of own tables passes under each snapshot that the statement may run with.
bool HoldsWhenRun(absl::FunctionRef<bool()> test);
// Runs it, with the user's permissions. One that reads facts is a statement in the audit log.
std::uint64_t CountRows(Query* query);

}  // namespace shellcube::postgres
