// Subqueries in expressions. One that is tied to the entity becomes a test of that entity's
// aggregates. Any other is left for PostgreSQL to run once, and its result is an argument.
#include "postgres/plan/flattener.h"
#include "postgres/plan/tables.h"

namespace shellcube::postgres {
namespace {

constexpr const char* kCorrelated = "a subquery that is correlated by more than the entity";

bool IsLiftable(Node* subquery, const Scope& scope) {
  if (scope.outer != nullptr) return !ReachesOut(subquery);
  return !contain_vars_of_level(subquery, 1);
}

// EXISTS ignores any positive constant LIMIT.
Query* WithoutIdleLimit(Query* query) {
  const auto* limit = As<Const>(eval_const_expressions(nullptr, query->limitCount));
  if (limit == nullptr || (!limit->constisnull && DatumGetInt64(limit->constvalue) <= 0)) {
    return query;
  }
  Query* unlimited = Shallow(query);
  unlimited->limitCount = nullptr;
  return unlimited;
}

}  // namespace

Node* Flattener::Sublink(SubLink& link, Scope& scope) {
  const char* obstacle = "a correlated subquery";
  std::optional<Node*> result;
  if (ReadsFacts(link.subselect)) {
    result = Try([&] { return Cohort(link, scope); });
    obstacle = last_refusal_;
  }
  if (!result && IsLiftable(link.subselect, scope)) {
    if (link.testexpr == nullptr) return Lift(AsNode(&link));
    result = ListTest(link, scope);
  }
  if (!result && link.subLinkType == EXISTS_SUBLINK) {
    result = Try([&] { return DecorrelatedExists(link, scope); });
  }
  used_subqueries_ = true;
  return result ? *result : Refuse(obstacle, AsNode(&link));
}

Node* Flattener::Membership(const Rows& rows) {
  used_subqueries_ = true;
  if (rows.filter == NIL) return makeBoolConst(true, false);
  if (rows.per_entity) return IsTrueTest(Conjunction(rows.filter));
  return Operator(">", EntityAggregate(AggregateCall(F_COUNT_, NIL), rows), BigintConstant(0));
}

Node* Flattener::Cohort(SubLink& link, Scope& scope) {
  auto* query = As<Query>(link.subselect);
  if (link.subLinkType == EXISTS_SUBLINK || link.subLinkType == EXPR_SUBLINK) {
    if (!ReachesOut(AsNode(query))) return Refuse(kCorrelated);
    if (link.subLinkType == EXISTS_SUBLINK) query = WithoutIdleLimit(query);
    return CorrelatedCohort(link.subLinkType, *NewScope(query, &scope));
  }
  const OpExpr* test = BinaryOperation(link.testexpr);
  const bool is_in = link.subLinkType == ANY_SUBLINK;
  if (test == nullptr || BuiltinOperatorName(test->opno) != (is_in ? "=" : "<>") ||
      !IsA(Nth(test->args, 1), Param) || !IsEntity(Translate(Nth(test->args, 0), scope))) {
    return Refuse(kCorrelated);
  }
  Node* member = Membership(Subquery(*NewScope(query, &scope), /*as_set=*/true));
  return is_in ? member : AsNode(make_notclause(AsExpr(member)));
}

Node* Flattener::CorrelatedCohort(SubLinkType type, Scope& inner) {
  const Query& query = *inner.query;
  if (!IsPlainSelect(query) || query.setOperations != nullptr) return Refuse(kCorrelated);
  const int first_varno = next_varno_;
  Rows rows = From(inner);
  rows.filter = WithoutTies(rows.filter, first_varno, kCorrelated);
  if (failed()) return Refuse(kCorrelated);

  Node* exists = nullptr;
  if (query.groupClause != NIL) {
    exists = Membership(GroupByEntity(inner, rows));
  } else if (IsGrouped(query)) {
    inner.aggregated = rows;
    exists = IsTrueTest(Conjunction(TranslateConjuncts(query.havingQual, inner)));
  } else if (rows.per_entity) {
    exists = Membership(rows);
  } else if (type == EXISTS_SUBLINK) {
    return ReadsOtherFacts(Conjunction(rows.filter), rows.varno) ? HasLaterFact(rows)
                                                                 : Membership(rows);
  } else {
    return Refuse("a subquery that may return several facts");
  }
  if (type == EXISTS_SUBLINK || failed()) return exists;
  Node* value = Translate(AsNode(Nth<TargetEntry>(query.targetList, 0)->expr), inner);
  return Choice(exists, value, NullLike(value));
}

// Some fact has x > y, for an outer y, exactly when the greatest x does.
Node* Flattener::HasLaterFact(Rows rows) {
  List* outer = NIL;
  for (Node* condition : Each(std::exchange(rows.filter, NIL))) {
    List*& list = ReadsOtherFacts(condition, rows.varno) ? outer : rows.filter;
    list = lappend(list, condition);
  }
  const OpExpr* test = list_length(outer) == 1 ? BinaryOperation(Nth(outer, 0)) : nullptr;
  if (test == nullptr) return Refuse(kCorrelated);
  const int side = ReadsOtherFacts(Nth(test->args, 0), rows.varno) ? 1 : 0;
  Node* own = Nth(test->args, side);
  const std::string_view name = BuiltinOperatorName(test->opno);
  const bool is_greater = name == ">" || name == ">=";
  const Oid function = BuiltinFunction(is_greater == (side == 0) ? "max" : "min", exprType(own));
  if ((!is_greater && name != "<" && name != "<=") || !OidIsValid(function) ||
      test->inputcollid != exprCollation(own) || HasVarno(Nth(test->args, 1 - side), rows.varno)) {
    return Refuse(kCorrelated);
  }
  OpExpr* extreme = Shallow(test);
  extreme->args = list_copy(test->args);
  list_nth_cell(extreme->args, side)->ptr_value =
      EntityAggregate(AggregateCall(function, ListOf(own)), rows);
  return IsTrueTest(AsNode(extreme));
}

// x IN (SELECT ...) is x = ANY (ARRAY(SELECT ...)), NULLs included.
Node* Flattener::ListTest(SubLink& link, Scope& scope) {
  const OpExpr* test = BinaryOperation(link.testexpr);
  const bool any = link.subLinkType == ANY_SUBLINK;
  Node* array = test != nullptr && (any || link.subLinkType == ALL_SUBLINK)
                    ? ListFrom(As<Query>(Copy(link.subselect)), exprType(Nth(test->args, 1)))
                    : nullptr;
  if (array == nullptr) return Refuse("a comparison of rows with a subquery");
  return ArrayTest(test->opno, test->inputcollid, any, Translate(Nth(test->args, 0), scope),
                   Lift(array));
}

// EXISTS (SELECT ... WHERE y = outer.x) is (x = ANY (ARRAY(SELECT y ...))) IS TRUE.
Node* Flattener::DecorrelatedExists(const SubLink& link, Scope& scope) {
  Query* query = Copy(WithoutIdleLimit(As<Query>(link.subselect)));
  if (!IsPlainSelect(*query) || IsGrouped(*query) || query->setOperations != nullptr) {
    return Refuse(kCorrelated);
  }
  List* conditions = Conjuncts(query->jointree->quals);
  for (Node* condition : Each(conditions)) {
    const OpExpr* test = BinaryOperation(condition);
    if (test == nullptr || !contain_vars_of_level(condition, 1)) continue;
    const int side = contain_vars_of_level(Nth(test->args, 0), 1) ? 0 : 1;
    Node* subject = Nth(test->args, side);
    Node* element = Nth(test->args, 1 - side);
    const Oid op = side == 0 ? test->opno : get_commutator(test->opno);
    query->jointree->quals = Conjunction(list_delete_ptr(list_copy(conditions), condition));
    query->targetList = ListOf(makeTargetEntry(AsExpr(element), 1, pstrdup("element"), false));
    query->sortClause = query->distinctClause = NIL;
    if (!OidIsValid(op) || contain_vars_of_level(subject, 0) || !IsLiftable(AsNode(query), scope)) {
      break;
    }
    Node* array = ListFrom(query, exprType(element));
    if (array == nullptr) break;
    IncrementVarSublevelsUp(subject, -1, 1);
    return IsTrueTest(
        ArrayTest(op, test->inputcollid, true, Translate(subject, scope), Lift(array)));
  }
  return Refuse(kCorrelated);
}

}  // namespace shellcube::postgres
