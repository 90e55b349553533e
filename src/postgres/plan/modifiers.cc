#include "postgres/plan/modifiers.h"

#include "postgres/compile/evaluate.h"

namespace shellcube::postgres {
namespace {

bool LacksModifier(Node* expression) {
  return exprTypmod(expression) < 0 && OidIsValid(get_typmodin(exprType(expression)));
}

// Whether folding may leave only an arm that has one. No aggregate passes one on.
bool HasChoice(Node* node) {
  if (IsA(node, Aggref)) return false;
  return ((IsA(node, CaseExpr) || IsA(node, CoalesceExpr)) && LacksModifier(node)) ||
         AnyChild(node, HasChoice);
}

}  // namespace

List* FoldedModifiers(Query& query, absl::FunctionRef<PlannedStmt*(Query*)> plan) {
  const auto may_gain = [](const TargetEntry* target) {
    return !IsA(target->expr, Aggref) && LacksModifier(AsNode(target->expr));
  };
  if (query.commandType != CMD_SELECT ||
      std::ranges::none_of(Each<TargetEntry>(query.targetList), may_gain) ||
      !HasChoice(AsNode(&query)))
    return NIL;
  const PlannedStmt* own = nullptr;
  // The pushed plan may never reach a constant that fails.
  if (!Succeeds([&] { own = plan(Copy(&query)); })) return NIL;
  List* modifiers = NIL;
  for (const auto* target : Each<TargetEntry>(own->planTree->targetlist)) {
    if (!target->resjunk) modifiers = lappend_int(modifiers, exprTypmod(AsNode(target->expr)));
  }
  return modifiers;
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
