#include "postgres/plan/modifiers.h"

#include "postgres/compile/evaluate.h"
#include "postgres/plan/subqueries.h"

namespace shellcube::postgres {
namespace {

int32 FoldedModifier(Node* expression, const Query& query) {
  if (exprTypmod(expression) >= 0 || exprType(expression) != NUMERICOID)
    return exprTypmod(expression);
  if (IsA(expression, CaseExpr) || IsA(expression, CoalesceExpr)) {
    // PostgreSQL may never reach a constant that fails.
    if (!Succeeds([&] { expression = Simplified(expression); })) return -1;
  }
  const auto* var = As<Var>(expression);
  if (var == nullptr || var->vartypmod >= 0 || var->varlevelsup != 0) return exprTypmod(expression);
  const RangeTblEntry& entry = *rt_fetch(var->varno, query.rtable);
  if (entry.rtekind == RTE_GROUP)
    return FoldedModifier(Nth(entry.groupexprs, var->varattno - 1), query);
  // PostgreSQL merges such a subquery into its parent.
  const Query* inner = entry.rtekind == RTE_SUBQUERY ? entry.subquery : nullptr;
  if (inner == nullptr || entry.security_barrier || !IsPlainSelect(*inner) || IsGrouped(*inner) ||
      inner->setOperations != nullptr || inner->distinctClause != NIL || inner->sortClause != NIL)
    return -1;
  return FoldedModifier(AsNode(Nth<TargetEntry>(inner->targetList, var->varattno - 1)->expr),
                        *inner);
}

}  // namespace

List* FoldedModifiers(Query& query) {
  List* modifiers = NIL;
  bool has_gained = false;
  for (auto* target : Each<TargetEntry>(query.commandType == CMD_SELECT ? query.targetList : NIL)) {
    modifiers = lappend_int(modifiers, FoldedModifier(AsNode(target->expr), query));
    has_gained = has_gained || llast_int(modifiers) != exprTypmod(AsNode(target->expr));
  }
  return has_gained ? modifiers : NIL;
}

void RestoreModifiers(PlannedStmt& plan, const List* modifiers) {
  for (const auto [target, modifier] :
       std::views::zip(Each<TargetEntry>(plan.planTree->targetlist), EachInt(modifiers))) {
    auto* var = As<Var>(target->expr);
    if (var == nullptr || var->vartypmod >= 0) continue;
    target->expr = AsExpr(var = Shallow(var));
    var->vartypmod = modifier;
  }
}

}  // namespace shellcube::postgres
