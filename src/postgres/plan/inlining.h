// Brings into a query, as subqueries, the parts that the rewrites must see through.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// How large inlining may make the query. A chain of WITH queries can double it at each link.
std::size_t MostInlinedSize(Query& query);

// Turns WITH queries into subqueries, throughout the tree, wherever that can't change the result.
// PostgreSQL would store one that is used twice, and its rows may be all the facts. Such a one
// becomes a barrier, so that PostgreSQL moves no condition that may fail into it.
void InlineWithQueries(Query& query, std::size_t most_size);
// Whether it is a security_barrier view. The other barriers only keep conditions in order, as a
// request does too.
bool HidesRows(const RangeTblEntry& entry);

// Does the same to the SQL functions in FROM that read facts, as the planner would after the
// rewrites. Notes in `dependencies` what the plan then depends on.
void InlineFunctions(Node* node, PlannerGlobal& dependencies);

// Whether any WITH query is left, at any depth.
bool HasWithQueries(Node* node);
// Also inlines the WITH queries of facts that only steps evaluate alike in every copy, apart from
// those with the `stored` names.
void InlineForSteps(Query& query, const List* stored, std::size_t most_size);
// Whether the entry is such a copy.
bool NeedsSteps(const RangeTblEntry& entry);
// The WITH RECURSIVE that is all that the query selects from, if each of its rows leads to the next
// ones by itself, and it reads nothing from outside. Otherwise null.
const CommonTableExpr* RecursionIn(const Query& query);
// The name of one that is still in the query, or else null.
char* CopyLeftIn(Node* node);

}  // namespace shellcube::postgres
