// Subqueries in expressions. One that is tied to the entity becomes a test of that entity's
// aggregates. Any other is left for PostgreSQL to run once, and its result is an argument or a
// table to look facts up in.
#include "postgres/plan/flattener.h"
#include "postgres/plan/tables.h"

namespace shellcube::postgres {
namespace {

constexpr const char* kCorrelated = "a subquery that is correlated by more than the entity";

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

// For x op ANY (subquery): SELECT FROM (subquery) WHERE x op its columns. ALL looks for the
// opposite.
Query* RowsThatDecide(const SubLink& link, BoolTestType truth) {
  Query* subquery = As<Query>(Copy(link.subselect));
  IncrementVarSublevelsUp(AsNode(subquery), 1, 1);
  Query* query = SelectFromSubquery(subquery);
  const auto with_columns = [&](this auto self, Node* node) -> Node* {
    const auto* parameter = As<Param>(node);
    if (parameter == nullptr || parameter->paramkind != PARAM_SUBLINK) {
      return IsA(node, SubLink) ? node : MapChildren(node, self);
    }
    return AsNode(
        makeVarFromTargetEntry(1, Nth<TargetEntry>(subquery->targetList, parameter->paramid - 1)));
  };
  Node* test = Copy(link.testexpr);
  IncrementVarSublevelsUp(test, 1, 0);
  test = with_columns(test);
  List* conditions = NIL;
  for (Node* part :
       Each(Conjuncts(link.subLinkType == ALL_SUBLINK ? AsNode(negate_clause(test)) : test))) {
    conditions = lappend(conditions, truth == IS_TRUE ? part : BooleanTestOf(part, truth));
  }
  query->jointree->quals = Conjunction(conditions);
  return query;
}

}  // namespace

Node* Flattener::Sublink(SubLink& link, Scope& scope, bool only_truth) {
  const char* obstacle = "a correlated subquery";
  const bool reads_facts = ReadsFacts(link.subselect);
  const auto as_cohort = [&] { return Cohort(link, scope, only_truth); };
  std::optional<Node*> result;
  if (reads_facts) {
    result = Try(as_cohort);
    obstacle = last_refusal_;
  }
  if (Query* lifted = result ? nullptr : AtRoot(*As<Query>(link.subselect), scope.depth)) {
    SubLink* uncorrelated = Shallow(&link);
    uncorrelated->subselect = AsNode(lifted);
    if (link.testexpr == nullptr) return LiftOnce(AsNode(uncorrelated), link);
    result = Try([&] { return ListTest(*uncorrelated, link, scope); });
    obstacle = last_refusal_;
  }
  if (!result && link.subLinkType == EXISTS_SUBLINK) {
    result = Try([&] { return DecorrelatedExists(link, scope); });
  }
  if (!result && !reads_facts) result = Try(as_cohort);
  used_subqueries_ = true;
  return result ? *result : Refuse(obstacle, AsNode(&link));
}

Node* Flattener::Cohort(SubLink& link, Scope& scope, bool only_truth) {
  auto* query = As<Query>(link.subselect);
  const bool is_correlated = ReachesOut(AsNode(query));
  if (link.subLinkType == EXISTS_SUBLINK && is_correlated) {
    return CorrelatedCohort(WithoutIdleLimit(query), scope, Use::kExistence);
  }
  if (link.subLinkType == EXPR_SUBLINK && is_correlated)
    return CorrelatedCohort(query, scope, Use::kRows);
  const bool is_any = link.subLinkType == ANY_SUBLINK;
  if (!is_any && link.subLinkType != ALL_SUBLINK) return Refuse(kCorrelated);

  const OpExpr* test = BinaryOperation(link.testexpr);
  Node* found = nullptr;
  if (test != nullptr && BuiltinOperatorName(test->opno) == (is_any ? "=" : "<>") &&
      IsA(Nth(test->args, 1), Param) && IsEntity(Translate(Nth(test->args, 0), scope))) {
    found = Membership(Subquery(*NewScope(query, &scope), Use::kEntities));
  } else if ((test != nullptr && !is_correlated) || !IsRepeatable(AsNode(&link))) {
    return Refuse(kCorrelated);
  } else {
    found = CorrelatedCohort(RowsThatDecide(link, IS_TRUE), scope, Use::kExistence);
    if (!is_any || !only_truth) {
      Node* may_be = CorrelatedCohort(RowsThatDecide(link, IS_NOT_FALSE), scope, Use::kExistence);
      found = Choice(found, found, Choice(may_be, NullLike(found), makeBoolConst(false, false)));
    }
  }
  return is_any ? found : Negation(found);
}

Node* Flattener::CorrelatedCohort(Query* query, Scope& scope, Use use) {
  Scope& inner = *NewScope(query, &scope);
  inner.may_lack_facts = true;
  const Rows rows = Subquery(inner, use);
  if (!failed() && rows.tie == nullptr && rows.varno != 0) Refuse(kCorrelated);
  if (failed()) return Refuse(kCorrelated);
  if (use == Use::kExistence) return Membership(rows);
  if (!rows.per_entity) return Refuse("a subquery that may return several facts");
  Node* value = OutputColumn(inner, 1);
  return Choice(Membership(rows), value, NullLike(value));
}

Node* Flattener::TryArrayCohort(const ScalarArrayOpExpr& test, Scope& scope) {
  const auto* link = As<SubLink>(Nth(test.args, 1));
  if (link == nullptr || link->subLinkType != ARRAY_SUBLINK || !test.useOr ||
      BuiltinOperatorName(test.opno) != "=") {
    return nullptr;
  }
  const std::optional<Node*> member = Try([&] {
    if (!IsEntity(Translate(Nth(test.args, 0), scope))) return Refuse(kCorrelated);
    return Membership(Subquery(*NewScope(As<Query>(link->subselect), &scope), Use::kEntities));
  });
  return member.value_or(nullptr);
}

// x IN (SELECT ...) is x = ANY (ARRAY(SELECT ...)), NULLs included.
Node* Flattener::ListTest(const SubLink& link, const SubLink& origin, Scope& scope) {
  const OpExpr* test = BinaryOperation(link.testexpr);
  const bool any = link.subLinkType == ANY_SUBLINK;
  Node* array = test != nullptr && (any || link.subLinkType == ALL_SUBLINK)
                    ? ListFrom(As<Query>(link.subselect), exprType(Nth(test->args, 1)))
                    : nullptr;
  if (array == nullptr) return Refuse("a comparison of rows with a subquery");
  return ArrayTest(test->opno, test->inputcollid, any, Translate(Nth(test->args, 0), scope),
                   LiftOnce(array, origin));
}

// EXISTS (SELECT ... WHERE y = outer.x) is (x = ANY (ARRAY(SELECT y ...))) IS TRUE.
Node* Flattener::DecorrelatedExists(const SubLink& link, Scope& scope) {
  Query* query = Copy(WithoutIdleLimit(As<Query>(link.subselect)));
  if (!IsPlainSelect(*query) || IsGrouped(*query) || query->setOperations != nullptr ||
      !IsRepeatable(AsNode(query))) {
    return Refuse(kCorrelated);
  }
  List* conditions = Conjuncts(query->jointree->quals);
  for (Node* condition : Each(conditions)) {
    const OpExpr* test = BinaryOperation(condition);
    if (test == nullptr || !contain_vars_of_level(condition, 1)) continue;
    if (!contain_vars_of_level(Nth(test->args, 0), 1)) test = Commuted(*test);
    if (test == nullptr || contain_vars_of_level(Nth(test->args, 0), 0)) break;
    Node* subject = Nth(test->args, 0);
    Node* element = Nth(test->args, 1);
    query->jointree->quals = Conjunction(list_delete_ptr(list_copy(conditions), condition));
    query->targetList = ListOf(makeTargetEntry(AsExpr(element), 1, pstrdup("element"), false));
    query->sortClause = query->distinctClause = NIL;
    Query* lifted = AtRoot(*query, scope.depth);
    Node* array = lifted != nullptr ? ListFrom(lifted, exprType(element)) : nullptr;
    if (array == nullptr) break;
    IncrementVarSublevelsUp(subject, -1, 1);
    return IsTrueTest(
        ArrayTest(test->opno, test->inputcollid, true, Translate(subject, scope), Lift(array)));
  }
  return Refuse(kCorrelated);
}

}  // namespace shellcube::postgres
