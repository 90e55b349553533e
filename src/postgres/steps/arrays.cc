// What is read of an entity's array_agg, as aggregates that need no array.
#include "postgres/statistic.h"
#include "postgres/steps/lowering.h"

namespace shellcube::postgres::logical {

Node* StepLowering::WithoutArray(Node* lowered) {
  Node* array = nullptr;
  const auto* subscript =
      IsA(lowered, SubscriptingRef) ? castNode(SubscriptingRef, lowered) : nullptr;
  const auto* test = As<ScalarArrayOpExpr>(lowered);
  const auto* size = As<FuncExpr>(lowered);
  if (subscript != nullptr && subscript->reflowerindexpr == NIL &&
      list_length(subscript->refupperindexpr) == 1 &&
      !DependsOnFacts(AsNode(subscript->refupperindexpr)))
    array = AsNode(subscript->refexpr);
  if (test != nullptr && test->useOr && !DependsOnFacts(Nth(test->args, 0)) &&
      op_strict(test->opno))
    array = Nth(test->args, 1);
  if (size != nullptr && size->funcid == F_CARDINALITY) array = Nth(size->args, 0);
  const auto list =
      std::ranges::find_if(arrays_, [&](const Array& each) { return equal(each.column, array); });
  if (list == arrays_.end()) return lowered;
  Step& group = *list->group;
  const Aggref& call = *list->call;
  if (call.aggdistinct != NIL && test == nullptr) return lowered;
  const auto add = [&](Aggref* other, Node* condition) {
    other->aggfilter = AsExpr(make_and_qual(AsNode(call.aggfilter), condition));
    return AddAggregate(*other, group);
  };
  Node* element = ArgumentOf(call);
  if (size != nullptr) {
    Node* count = add(AggregateCall(F_COUNT_, NIL), nullptr);
    return Choice(Operator(">", count, BigintConstant(0)), CastTo(INT4OID, count),
                  NullLike(lowered));
  }
  if (test != nullptr) {
    auto* passes = As<OpExpr>(make_opclause(test->opno, BOOLOID, false, Nth<Expr>(test->args, 0),
                                            AsExpr(element), InvalidOid, test->inputcollid));
    set_opfuncid(passes);
    const auto any = [&](BoolTestType truth) {
      return add(AggregateCall(F_BOOL_OR, ListOf(BooleanTestOf(AsNode(passes), truth))), nullptr);
    };
    Node* found = any(IS_TRUE);
    return Choice(Conjunction(ListOf(Negation(found), any(IS_UNKNOWN))), NullLike(found), found);
  }
  List* partition = call.aggfilter != nullptr ? ListOf(call.aggfilter) : NIL;
  for (Node* value : Each(group.values))
    partition = IsA(value, Aggref) ? partition : lappend(partition, value);
  Node* number = AddWindow(F_ROW_NUMBER, partition, group.inputs.front());
  for (auto* clause : Each<SortGroupClause>(call.aggorder)) {
    Step& window = *group.inputs.front();
    window.order = lappend(window.order, get_sortgroupclause_expr(clause, call.args));
    window.directions = lappend(window.directions, clause);
  }
  return add(AnyValueOf(element), Operator("=", number, Nth(subscript->refupperindexpr, 0)));
}

}  // namespace shellcube::postgres::logical
