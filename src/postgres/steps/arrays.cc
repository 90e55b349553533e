// What is read of an entity's array_agg, as aggregates that need no array.
#include "postgres/compile/evaluate.h"
#include "postgres/plan/subqueries.h"
#include "postgres/statistic.h"
#include "postgres/steps/lowering.h"

namespace shellcube::postgres::logical {

const StepLowering::Array* StepLowering::ArrayIn(Node* lowered) const {
  const auto found =
      std::ranges::find_if(arrays_, [&](const Array& each) { return equal(each.column, lowered); });
  return found != arrays_.end() ? &*found : nullptr;
}

Node* StepLowering::Beside(const Array& array, Aggref* call, Node* condition) {
  call->aggfilter = AsExpr(make_and_qual(AsNode(array.call->aggfilter), condition));
  return AddAggregate(*call, *array.group);
}

Node* StepLowering::AnyElement(const Array& array, Node* test, BoolTestType truth) {
  return Beside(array, AggregateCall(F_BOOL_OR, ListOf(BooleanTestOf(test, truth))));
}

// With DISTINCT, NULL is one more element.
Node* StepLowering::SizeOf(const Array& array) {
  Node* element = ArgumentOf(*array.call);
  Node* rows = Beside(array, AggregateCall(F_COUNT_, NIL));
  Node* size = rows;
  if (array.call->aggdistinct != NIL) {
    Aggref* values = AggregateCall(F_COUNT_ANY, ListOf(element));
    values->aggdistinct = ListOf(DefaultOrder(*Nth<TargetEntry>(values->args, 0), 1));
    size = Operator("+", Beside(array, values),
                    CastTo(INT4OID, AnyElement(array, IsNotNullTest(element), IS_FALSE)));
  }
  size = CastTo(INT4OID, size);
  return Choice(Operator(">", rows, BigintConstant(0)), size, NullLike(size));
}

// Each sort leaves tied rows in another order, so arrays that sort alike share one.
Node* StepLowering::PositionIn(const Array& array) {
  const Aggref& call = *array.call;
  List* order = OrderOfRows(call);
  for (const Numbering& known : numberings_) {
    if (known.group == array.group && equal(known.order, order)) return known.number;
  }
  List* partition = call.aggfilter != nullptr ? ListOf(call.aggfilter) : NIL;
  for (Node* value : Each(array.group->values)) {
    const auto* other = As<Aggref>(value);
    if (other == nullptr) {
      partition = lappend(partition, value);
    } else if (plan_.has_copies && IsOrderedList(*other) && !equal(OrderOfRows(*other), order)) {
      Refuse("a copy of a WITH query with lists in several orders");
    }
  }
  Step*& window = array.group->inputs.front();
  Node* number = AddWindow(F_ROW_NUMBER, partition, window);
  for (auto* clause : Each<SortGroupClause>(call.aggorder)) {
    window->order = lappend(window->order, get_sortgroupclause_expr(clause, call.args));
    window->directions = lappend(window->directions, clause);
  }
  return numberings_.emplace_back(array.group, order, number).number;
}

void StepLowering::OrderListsByPosition() {
  for (const auto& [group, order, number] : numberings_) {
    for (ListCell& cell : Cells(group->values)) {
      auto* list = As<Aggref>(cell.ptr_value);
      if (list == nullptr || !IsOrderedList(*list) || !equal(OrderOfRows(*list), order)) continue;
      cell.ptr_value = list = Copy(list);
      TargetEntry* key = makeTargetEntry(
          AsExpr(number), static_cast<AttrNumber>(list_length(list->args) + 1), nullptr, true);
      list->args = lappend(list->args, key);
      list->aggorder = ListOf(DefaultOrder(*key, assignSortGroupRef(key, list->args)));
    }
  }
}

Node* StepLowering::ElementOf(const Array& array, Node* position) {
  return Beside(array, AnyValueOf(ArgumentOf(*array.call)),
                Operator("=", PositionIn(array), position));
}

// For @> and &&, which find no NULL. Null unless the other array is a constant with elements.
Node* StepLowering::HasElements(const Array& array, const OpExpr& test) {
  const auto* wanted = As<Const>(eval_const_expressions(nullptr, Nth(test.args, 1)));
  if (wanted == nullptr || wanted->constisnull) return nullptr;
  Node* element = ArgumentOf(*array.call);
  const Oid equals = lookup_type_cache(exprType(element), TYPECACHE_EQ_OPR)->eq_opr;
  if (!OidIsValid(equals)) return nullptr;
  List* found = NIL;
  for (const SqlValue& value : ElementsOf(wanted->constvalue))
    found = lappend(found, AnyElement(array,
                                      OperatorCall(equals, test.inputcollid, element,
                                                   ConstantLike(element, value)),
                                      IS_TRUE));
  if (list_length(found) <= 1) return found != NIL ? Nth(found, 0) : nullptr;
  return AsNode(makeBoolExpr(test.opfuncid == F_ARRAYCONTAINS ? AND_EXPR : OR_EXPR, found, -1));
}

Node* StepLowering::WithoutArray(Node* lowered) {
  if (arrays_.empty()) return lowered;
  if (IsA(lowered, SubscriptingRef)) {
    const SubscriptingRef& subscript = *castNode(SubscriptingRef, lowered);
    const Array* array = ArrayIn(AsNode(subscript.refexpr));
    if (array != nullptr && array->call->aggdistinct == NIL && subscript.reflowerindexpr == NIL &&
        list_length(subscript.refupperindexpr) == 1 &&
        !DependsOnFacts(AsNode(subscript.refupperindexpr)))
      return ElementOf(*array, Nth(subscript.refupperindexpr, 0));
  } else if (const auto* search = As<ScalarArrayOpExpr>(lowered)) {
    const Array* array = ArrayIn(Nth(search->args, 1));
    if (array == nullptr || !search->useOr || DependsOnFacts(Nth(search->args, 0)) ||
        !op_strict(search->opno))
      return lowered;
    Node* test = OperatorCall(search->opno, search->inputcollid, Nth(search->args, 0),
                              ArgumentOf(*array->call));
    Node* found = AnyElement(*array, test, IS_TRUE);
    return Choice(Conjunction(ListOf(Negation(found), AnyElement(*array, test, IS_UNKNOWN))),
                  NullLike(found), found);
  } else if (const OpExpr* test = BinaryOperation(lowered)) {
    const Array* array = test->opfuncid == F_ARRAYCONTAINS || test->opfuncid == F_ARRAYOVERLAP
                             ? ArrayIn(Nth(test->args, 0))
                             : nullptr;
    if (Node* found = array != nullptr ? HasElements(*array, *test) : nullptr) return found;
  } else if (const auto* call = As<FuncExpr>(lowered)) {
    const auto* dimension =
        call->funcid == F_ARRAY_LENGTH ? As<Const>(Nth(call->args, 1)) : nullptr;
    const bool is_size = call->funcid == F_CARDINALITY ||
                         (dimension != nullptr && DatumGetInt32(dimension->constvalue) == 1);
    if (const Array* array = is_size ? ArrayIn(Nth(call->args, 0)) : nullptr) return SizeOf(*array);
  }
  return lowered;
}

}  // namespace shellcube::postgres::logical
