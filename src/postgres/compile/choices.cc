#include "postgres/compile/choices.h"

#include "postgres/compile/spellings.h"

namespace shellcube::postgres {

std::optional<Choices> AsChoices(Node* node) {
  Choices all;
  if (const auto* choice = As<CaseExpr>(node); choice != nullptr && choice->arg == nullptr) {
    for (const auto* branch : Each<CaseWhen>(choice->args)) {
      all.conditions = lappend(all.conditions, branch->expr);
      all.results = lappend(all.results, branch->result);
    }
    return Choices{all.conditions, lappend(all.results, choice->defresult)};
  }
  if (IsA(node, NullIfExpr)) {
    OpExpr* equal = Shallow(castNode(NullIfExpr, node));
    equal->xpr.type = T_OpExpr;
    equal->opresulttype = BOOLOID;
    equal->opcollid = InvalidOid;
    return Choices{ListOf(equal), ListOf(NullLike(node), Nth(equal->args, 0))};
  }
  if (const auto* coalesce = As<CoalesceExpr>(node)) {
    for (Node* arg : Each(list_copy_head(coalesce->args, list_length(coalesce->args) - 1)))
      all.conditions = lappend(all.conditions, IsNotNullTest(arg));
    return Choices{all.conditions, coalesce->args};
  }
  const auto* extreme = As<MinMaxExpr>(node);
  if (extreme == nullptr || extreme->minmaxtype != NUMERICOID || list_length(extreme->args) < 2)
    return std::nullopt;
  if (Node* halves = SpelledOut(node)) return AsChoices(halves);
  Node* first = Nth(extreme->args, 0);
  Node* second = Nth(extreme->args, 1);
  List* reasons = ListOf(Negation(IsNotNullTest(first)),
                         Operator(extreme->op == IS_GREATEST ? "<" : ">", first, second));
  return Choices{ListOf(make_orclause(reasons)), ListOf(second, first)};
}

}  // namespace shellcube::postgres
