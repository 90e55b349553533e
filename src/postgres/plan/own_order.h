// The order in which PostgreSQL would give a query the rows of its FROM: that of a sorted subquery,
// however many others pass it on.
//
// So a query whose FROM is one list, with look-ups for each of its rows, has them in that list's
// order. A list is a sorted subquery that can be gathered, VALUES or a function. The nodes give its
// rows back by participant.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

inline constexpr const char* kOrderOfList = "what follows the order of a list";

// Lets the others see the order of a WITH query, from any level that reads it. A DISTINCT ON of
// sorted rows gets the ORDER BY that its result has.
void NoteOrders(Query& statement);
// Requires: the entry reads a WITH query.
inline int SortKeysOfWith(const RangeTblEntry& entry) { return static_cast<int>(entry.enrtuples); }

// Those of its ORDER BY, without any constant, which PostgreSQL drops.
int CountSortKeys(const Query& query);

// Where that order begins as the query's ORDER BY does, how many more keys it has. PostgreSQL then
// doesn't sort again. It looks through `depth` subqueries.
int TieBreakersBelow(const Query& query, int depth = INT_MAX);

// Whether its value may depend on the order of rows that its window leaves tied.
bool HeedsTies(const WindowFunc& call, const WindowClause& window);

// Whether a list's order may decide which rows or values the query gives.
bool ChoosesByList(const Query& query);
// The same, or the order of its result.
bool FollowsList(const Query& query);

// For such a query, a copy that numbers the list's rows, and sorts by that last. Null if the order
// matters before its own ORDER BY could act, as to an aggregate, or a look-up has an order too.
Query* SortedAsList(const Query& query);

}  // namespace shellcube::postgres
