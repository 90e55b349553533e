// Brings a LIMIT, or a test of a rank that does its work, to the subquery that can act on it.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Whether a query has any, at any depth.
bool HasWindows(Node* node);
// Whether it is row_number, rank or dense_rank.
bool IsRank(const WindowFunc& call);

struct UpperBound {
  Node* value;
  std::int64_t most;
};
// If the condition holds an integer to a positive constant or less.
std::optional<UpperBound> AsUpperBound(Node* condition);

struct UpperLimit {
  Var* column;
  std::int64_t most;
};
// The same, if it is a column.
std::optional<UpperLimit> AsUpperLimit(Node* condition);

struct RankTest {
  const WindowFunc* call;
  std::int64_t most;
};
// If one of the conditions limits a rank of `subquery`, which is entry `index`.
std::optional<RankTest> FindRankTest(const List* conditions, int index, const Query& subquery);

// Whether each of the query's window functions is a rank by those SortGroupClauses.
bool HasOnlyRanks(const Query& query, const List* partition, const List* order);
// Whether dropping the rows past the query's LIMIT leaves its windows' results as they were.
bool WindowsIgnoreLaterRows(const Query& query);

// The column that sorts as `key` does, which may be a cast of it or its negation. With `may_tie`,
// it may be its rounding too. `clause` becomes that column's. Null if there is none.
const Var* ColumnSortedBy(Node* key, SortGroupClause& clause, bool may_tie);

// Whether the query only passes on the rows of subqueries, of which the innermost is grouped.
bool SelectsFromGroups(const Query& query);

// Copies the LIMIT of a UNION ALL that has no ORDER BY into its branches.
void LimitBranches(const Query& query);

// Tools wrap the analyst's query in SELECT * FROM (...) ORDER BY ... LIMIT n, or filter it by rank.
// This copies the order and the limit into it. The query itself keeps them.
void ShareLimit(const Query& query);

// Gives a LIMIT to each subquery in FROM whose rank among all its rows the query's WHERE limits.
void LimitRankedSubqueries(const Query& query);

}  // namespace shellcube::postgres
