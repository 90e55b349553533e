#include "postgres/plan/inlining.h"

#include "postgres/plan/tables.h"

namespace shellcube::postgres {
namespace {

// `depth` counts the Queries between `node` and the one that defines `with`.
void Substitute(Node* node, const CommonTableExpr& with, int depth) {
  if (auto* entry = As<RangeTblEntry>(node)) {
    if (entry->rtekind != RTE_CTE || std::cmp_not_equal(entry->ctelevelsup, depth) ||
        strcmp(entry->ctename, with.ctename) != 0) {
      return;
    }
    CHECK_FOR_INTERRUPTS();
    entry->rtekind = RTE_SUBQUERY;
    entry->subquery = As<Query>(Copy(with.ctequery));
    IncrementVarSublevelsUp(AsNode(entry->subquery), depth, 1);
    entry->ctename = nullptr;
    entry->ctelevelsup = 0;
    entry->coltypes = entry->coltypmods = entry->colcollations = NIL;
    return;
  }
  const int inner = IsA(node, Query) ? depth + 1 : depth;
  ForEachChild(node, [&](Node* child) { Substitute(child, with, inner); }, QTW_EXAMINE_RTES_AFTER);
}

bool DependsOnOrder(Node* node) {
  const auto* query = As<Query>(node);
  return (query != nullptr && (query->limitCount != nullptr || query->limitOffset != nullptr ||
                               query->hasDistinctOn || query->hasWindowFuncs)) ||
         AnyChild(node, DependsOnOrder);
}

bool ShouldInline(const CommonTableExpr& with) {
  const Query& query = *As<Query>(with.ctequery);
  const bool is_cheap =
      query.rtable == NIL || Nth<RangeTblEntry>(query.rtable, 0)->rtekind == RTE_VALUES;
  return query.commandType == CMD_SELECT && query.rowMarks == NIL &&
         (with.cterefcount <= 1 || is_cheap || ReadsFacts(with.ctequery)) &&
         // Two runs of a query that depends on the order of rows may break ties differently.
         (with.cterefcount <= 1 || !DependsOnOrder(with.ctequery)) &&
         !contain_volatile_functions(with.ctequery);
}

}  // namespace

void InlineFunctions(Node* node, PlannerGlobal& dependencies) {
  auto* entry = As<RangeTblEntry>(node);
  if (entry == nullptr) {
    return ForEachChild(
        node, [&](Node* child) { InlineFunctions(child, dependencies); },
        QTW_EXAMINE_RTES_BEFORE | QTW_IGNORE_JOINALIASES);
  }
  const auto* call = entry->rtekind == RTE_FUNCTION
                         ? As<FuncExpr>(Nth<RangeTblFunction>(entry->functions, 0)->funcexpr)
                         : nullptr;
  if (call == nullptr || call->funcid < FirstNormalObjectId) return;
  PlannerInfo root{.type = T_PlannerInfo, .glob = &dependencies};
  RangeTblEntry* simplified = Shallow(entry);
  simplified->functions = AsList(eval_const_expressions(&root, AsNode(entry->functions)));
  Query* body = inline_set_returning_function(&root, simplified);
  if (body == nullptr || !ReadsFacts(AsNode(body))) return;
  entry->rtekind = RTE_SUBQUERY;
  entry->subquery = body;
}

void InlineWithQueries(Node* node) {
  if (auto* query = As<Query>(node); query != nullptr && !query->hasRecursive) {
    for (auto* with : Each<CommonTableExpr>(list_copy(query->cteList))) {
      if (!ShouldInline(*with)) continue;
      query->cteList = list_delete_ptr(query->cteList, with);
      Substitute(node, *with, -1);
    }
  }
  ForEachChild(node, InlineWithQueries, QTW_IGNORE_JOINALIASES);
}

}  // namespace shellcube::postgres
