#include "postgres/plan/sorted_picks.h"

#include "postgres/properties.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {

// It gives its first value that isn't NULL. Later sort keys only order values that are alike.
void SimplifySortedPicks(Node* node) {
  ForEachChild(node, SimplifySortedPicks, QTW_IGNORE_JOINALIASES);
  auto* call = As<Aggref>(node);
  if (call == nullptr || call->aggfnoid != F_ANY_VALUE || call->aggorder == NIL) return;
  auto* first = Nth<SortGroupClause>(call->aggorder, 0);
  Node* value = ArgumentOf(*call);
  const Oid extreme = BuiltinFunction(first->reverse_sort ? "max" : "min", exprType(value));
  if (OidIsValid(extreme) && HasOneImage(value) && IsDefaultOrder(*first, exprType(value)) &&
      get_sortgroupclause_expr(first, call->args) == value) {
    call->aggfnoid = extreme;
  }
}

Node* WithPicksForLists(Node* expression) {
  if (expression == nullptr || IsA(expression, Query) || IsA(expression, Aggref)) return expression;
  if (!IsA(expression, SubscriptingRef)) return MapChildren(expression, WithPicksForLists);
  const SubscriptingRef& element = *castNode(SubscriptingRef, expression);
  const auto* list = As<Aggref>(element.refexpr);
  const auto* place = list_length(element.refupperindexpr) == 1 && element.reflowerindexpr == NIL
                          ? As<Const>(Nth(element.refupperindexpr, 0))
                          : nullptr;
  if (list == nullptr || list->aggfnoid != F_ARRAY_AGG_ANYNONARRAY || !IsOrderedList(*list) ||
      place == nullptr || place->constisnull || DatumGetInt32(place->constvalue) != 1)
    return MapChildren(expression, WithPicksForLists);
  ArrayExpr* alone = makeNode(ArrayExpr);
  alone->array_typeid = list->aggtype;
  alone->array_collid = list->aggcollid;
  alone->element_typeid = exprType(ArgumentOf(*list));
  alone->elements = ListOf(ArgumentOf(*list));
  // The value may be a sort key too, so it stays as a hidden argument. A subquery mustn't be
  // copied, since a plan that refuses one knows it by its address.
  Aggref* pick = Shallow(list);
  pick->args = ListOf(makeTargetEntry(AsExpr(alone), 1, nullptr, false));
  for (const auto* argument : Each<TargetEntry>(list->args)) {
    TargetEntry* hidden = Shallow(argument);
    hidden->resjunk = true;
    ++hidden->resno;
    pick->args = lappend(pick->args, hidden);
  }
  pick->aggfnoid = F_ANY_VALUE;
  pick->aggargtypes = lappend_oid(NIL, list->aggtype);
  SubscriptingRef* picked = Shallow(&element);
  picked->refexpr = AsExpr(pick);
  return AsNode(picked);
}

}  // namespace shellcube::postgres
