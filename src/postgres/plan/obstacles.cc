#include "postgres/plan/obstacles.h"

#include "postgres/plan/scan_entry.h"
#include "postgres/plan/tables.h"

namespace shellcube::postgres {
namespace {

// The first aggregate, window function or volatile function of the query's own.
const char* FirstCall(Node* node) {
  const char* name = nullptr;
  const auto find = [&](this auto self, Node* part) -> bool {
    if (const auto* aggregate = As<Aggref>(part)) {
      name = psprintf("the aggregate %s()", get_func_name(aggregate->aggfnoid));
    } else if (const auto* window = As<WindowFunc>(part)) {
      name = psprintf("the window function %s()", get_func_name(window->winfnoid));
    } else if (const auto* call = As<FuncExpr>(part);
               call != nullptr && func_volatile(call->funcid) == PROVOLATILE_VOLATILE) {
      name = psprintf("the volatile function %s()", get_func_name(call->funcid));
    }
    return name != nullptr || (!IsA(part, Query) && AnyChild(part, self));
  };
  if (node != nullptr) find(node);
  return name;
}

bool HasUnionsOnly(Node* operation) {
  const auto* node = As<SetOperationStmt>(operation);
  return node == nullptr || (node->op == SETOP_UNION && node->all && HasUnionsOnly(node->larg) &&
                             HasUnionsOnly(node->rarg));
}

// What makes the query give other rows than it reads, in the order in which they are evaluated.
const char* ConsumerIn(const Query& query) {
  const List* from = query.jointree != nullptr ? query.jointree->fromlist : NIL;
  if (list_length(from) > 1 || (from != NIL && IsA(Nth(from, 0), JoinExpr))) return "this join";
  if (from != NIL && query.jointree->quals != nullptr) {
    Node* condition = query.jointree->quals;
    if (checkExprHasSubLink(condition) || contain_volatile_functions(condition))
      return NameOfCondition(condition);
  }
  if (query.hasAggs || query.hasWindowFuncs) {
    if (const char* call = FirstCall(AsNode(ListOf(query.targetList, query.havingQual))))
      return call;
  }
  if (query.groupClause != NIL || query.groupingSets != NIL) return "this GROUP BY";
  if (query.distinctClause != NIL) return query.hasDistinctOn ? "DISTINCT ON" : "this DISTINCT";
  if (!HasUnionsOnly(query.setOperations)) return "this UNION, INTERSECT or EXCEPT";
  return query.limitCount != nullptr && query.sortClause != NIL ? "this ORDER BY under a LIMIT"
                                                                : nullptr;
}

void Name(Query& query, const char* above) {
  const char* own = ConsumerIn(query);
  const char* obstacle = own != nullptr ? own : above;
  for (auto* entry : Each<RangeTblEntry>(query.rtable)) {
    if (Request* request = RequestIn(*entry)) {
      if (request->sets == NIL && request->limit == NIL && request->obstacle == nullptr)
        request->obstacle = obstacle;
    } else if (entry->rtekind == RTE_SUBQUERY) {
      Name(*entry->subquery, obstacle);
    } else if (obstacle != nullptr && IsFactTable(*entry) && ObstacleOf(*entry) == nullptr) {
      ObstacleOf(*entry) = pstrdup(obstacle);
    }
  }
  for (const auto* with : Each<CommonTableExpr>(query.cteList)) {
    Name(*As<Query>(with->ctequery),
         psprintf("the WITH query \"%s\", whose rows PostgreSQL must store", with->ctename));
  }
  const auto in_expressions = [](this auto self, Node* node) -> void {
    auto* subquery = As<Query>(node);
    if (subquery == nullptr) return ForEachChild(node, self);
    // A table that is gathered for a scan, as records, is meant to come.
    if (subquery->targetList != NIL &&
        IsA(Nth<TargetEntry>(subquery->targetList, 0)->expr, RowExpr))
      return Name(*subquery, nullptr);
    Name(*subquery, contain_vars_of_level(node, 1) ? "this correlated subquery" : "this subquery");
  };
  if (query.hasSubLinks)
    ForEachChild(&query, in_expressions, QTW_IGNORE_RC_SUBQUERIES | QTW_IGNORE_JOINALIASES);
}

}  // namespace

void NameObstacles(Query& query) { Name(query, nullptr); }

const char* NameOfCondition(Node* condition) {
  const char* call = FirstCall(condition);
  if (call != nullptr) return psprintf("a condition on %s", call);
  return checkExprHasSubLink(condition) || contain_subplans(condition)
             ? "a condition on this subquery"
             : "a condition on a whole row or a system column, or behind a security barrier";
}

}  // namespace shellcube::postgres
