// What the planner needs to know of a table that PostgreSQL reads, to join it to the facts.
#pragma once

#include "postgres/request.h"

namespace shellcube::postgres {

struct JoinedEntry {
  JoinedTable table;
  Query* source = nullptr;  // Selects from it alone, as a subquery of the root query.
  const char* name = nullptr;
  bool is_small_table = false;  // These two are as in logical::Gathered.
  List* filter = NIL;
  bool is_resolved = false;  // Whether its keys have been found.
};

// Whether PostgreSQL can gather its rows, apart from the rest of its query.
bool StandsAlone(const RangeTblEntry& entry);
// The same, without fetching raw facts.
bool IsGatherable(const RangeTblEntry& entry);

struct TableColumn {
  const Query* query;  // That has `entry`.
  RangeTblEntry* entry;
  AttrNumber attribute;
};
// The table's column that has every value, but NULL, of a column of entry `index`. Nothing if it is
// computed, or lies behind a security barrier.
std::optional<TableColumn> TableColumnOf(const Query& query, int index, AttrNumber attribute);

// If the condition lets facts look up the rows of the table `varno`.
std::optional<JoinKey> AsJoinKey(Node* condition, int varno);

// One more column than the table has, which is true in all of its own rows.
Var* MatchColumn(const JoinedEntry& joined);
// An array of records that have those `columns`, for JoinedTable::rows.
Node* RowsOf(const JoinedEntry& joined, const List* columns);

// Among the rows that pass `conditions`. Analysts seldom declare keys, so it may look at the rows.
// The executor checks them again.
bool HasUniqueKeys(const JoinedEntry& joined, const List* conditions);

// Whether a fact that matches several of the table's rows can be counted by passes and weights.
bool ToleratesRepeats(const Request& request, int varno);

// Whether to make a pass for each row of a table that has no keys, such as one of age bands. That
// allows any condition and aggregate, if the rows fall in different groups.
bool SuitsPassForEachRow(const Request& request, const JoinedEntry& joined, const List* conditions);

// For a query that PostgreSQL must join: adds conditions, implied by its joins, that let the nodes
// use only the facts that can match.
void NarrowJoinedFacts(Query& query);

}  // namespace shellcube::postgres
