// Subqueries in expressions. One that may be tied to the entity, or that looks a row up, joins the
// plan. PostgreSQL runs any other once, and its result is an argument.
#include "postgres/plan/subqueries.h"

#include "postgres/bind/binder.h"
#include "postgres/compile/operand.h"
#include "postgres/logical/entities.h"
#include "postgres/logical/estimates.h"
#include "postgres/plan/decorrelate.h"
#include "postgres/plan/joined_table.h"
#include "postgres/plan/switches.h"
#include "postgres/plan/tables.h"

namespace shellcube::postgres::logical {
namespace {

bool IsQuantified(const SubLink& link) {
  return link.subLinkType == ANY_SUBLINK || link.subLinkType == ALL_SUBLINK;
}

// In any other query, the binder meets whatever is volatile, and refuses it.
bool MayHaveTables(const Query& query) {
  return query.hasSubLinks ||
         std::ranges::any_of(Each<RangeTblEntry>(query.rtable), [](const RangeTblEntry* entry) {
           return entry->rtekind != RTE_GROUP && entry->rtekind != RTE_JOIN && !IsFactTable(*entry);
         });
}

// EXISTS ignores any positive constant LIMIT.
Query* WithoutIdleLimit(Query* query) {
  const auto* limit = As<Const>(eval_const_expressions(nullptr, query->limitCount));
  if (limit != nullptr && (limit->constisnull || DatumGetInt64(limit->constvalue) > 0))
    query->limitCount = nullptr;
  return query;
}

// The second operand, if the condition equates an integer entity that is never NULL with it.
Node* EquatedWithEntity(Plan& plan, Node* condition) {
  const OpExpr* test = BinaryOperation(condition);
  if (test == nullptr || BuiltinOperatorName(test->opno) != "=" ||
      ComparisonFamily(exprType(Nth(test->args, 0))) != INT8OID)
    return nullptr;
  const std::optional<EntityValue> entity = AsEntity(plan, Nth(test->args, 0));
  return entity && entity->nulls == EntityValue::Nulls::kNever ? Nth(test->args, 1) : nullptr;
}

// Otherwise a request for each outer row is the better hope.
bool HasFewRows(const Decorrelated& look_up) {
  Plan plan;
  const BindOptions options{.takes_steps = true};
  List* keys = AsList(Binder(plan, *look_up.table, options).Value(AsNode(look_up.keys)));
  if (plan.failed()) return false;
  const Estimates estimates(plan, /*are_shown=*/false);
  return estimates.GroupsOf(keys, estimates.SizeOf(*plan.root).rows()) <= kMostGatheredRows;
}

}  // namespace

bool Binder::IsEntity(Node* expression, Scope& scope) {
  return IsA(expression, Var) && EntityOf(plan_, Value(expression, scope)) != nullptr;
}

Node* Binder::SubqueryValue(const SubLink& link, Scope& scope, bool only_truth) {
  return AsChosenFor(&link, scope, [&] { return PlannedOrEvaluated(link, scope, only_truth); });
}

Node* Binder::PlannedOrEvaluated(const SubLink& link, Scope& scope, bool only_truth) {
  Node* like = AsNode(Shallow(&link));
  if (plan_.failed()) return NullLike(like);
  plan_.has_subqueries = true;
  const auto& query = *As<Query>(link.subselect);
  const char* obstacle = ObstacleIn(Part::Argument(&link));
  const bool is_correlated = ReadsPlan(query, scope.depth);
  const OpExpr* test = BinaryOperation(link.testexpr);
  // With steps, the entity may be a column of the analyst's own table, on either side.
  const auto may_be_entity = [&](Node* subject) {
    return IsEntity(subject, scope) ||
           (takes_steps() && IsA(subject, Var) && ComparisonFamily(exprType(subject)) == INT8OID);
  };
  const bool may_be_tied =
      obstacle == nullptr && !scope.is_small &&
      (ReadsFacts(link.subselect) || (takes_steps() && ReadsLargeTable(link.subselect))) &&
      (is_correlated ||
       (IsQuantified(link) && (test == nullptr || may_be_entity(Nth(test->args, 0)))));
  if (!may_be_tied) {
    Node* value = is_correlated ? ExistsAsList(link, scope)
                                : Evaluated(link, *AtRoot(query, scope.depth), scope);
    if (value != nullptr) return value;
  }
  if (obstacle != nullptr) {
    Node* value = is_correlated ? AsLookUp(link, scope) : nullptr;
    return value != nullptr ? value : Refuse(obstacle, like);
  }
  return Within(Part::Argument(&link), [&] { return Planned(link, scope, only_truth); });
}

Node* Binder::Planned(const SubLink& link, Scope& scope, bool only_truth) {
  Node* like = AsNode(Shallow(&link));
  // PostgreSQL would run it again for each row, and the plan runs it once or twice.
  if ((takes_steps() || MayHaveTables(*As<Query>(link.subselect))) && !IsRepeatable(like) &&
      (ReadsPlan(*As<Query>(link.subselect), scope.depth) ||
       BinaryOperation(link.testexpr) == nullptr))
    return Refuse("a volatile subquery", like);
  if (IsQuantified(link)) return Quantified(link, scope, only_truth);
  const bool is_test = link.subLinkType == EXISTS_SUBLINK;
  if (!is_test && link.subLinkType != EXPR_SUBLINK) return Refuse(kCorrelated, like);
  Scope& inner = Select(*As<Query>(link.subselect), scope, is_test);
  return plan_.Add(
      {.definition = Subquery{.rows = inner.rows, .value = is_test ? nullptr : Output(1, inner)},
       .part = part_},
      like);
}

// ANY is true if some row passes its test, and otherwise NULL if some row leaves that open. ALL is
// the opposite, for the opposite test.
Node* Binder::Quantified(const SubLink& link, Scope& scope, bool only_truth) {
  const bool is_any = link.subLinkType == ANY_SUBLINK;
  const bool is_correlated = ReadsPlan(*As<Query>(link.subselect), scope.depth);
  Node* test = nullptr;
  Node* found = DecidingRows(link, scope, IS_TRUE, test);
  if (plan_.failed()) return found;
  const std::optional<Tie> tie = TieOf(plan_, test);
  if (!tie && BinaryOperation(link.testexpr) != nullptr && !is_correlated)
    return Refuse("a subquery that doesn't select the entity");
  if ((!tie || tie->rest != NIL) && (!is_any || !only_truth)) {
    Node* may_be = tie && !is_correlated && BinaryOperation(test) != nullptr
                       ? MeetsNull(link, scope, *BinaryOperation(test))
                       : DecidingRows(link, scope, IS_NOT_FALSE, test);
    found = Choice(found, found, Choice(may_be, NullLike(found), makeBoolConst(false, false)));
  }
  return is_any ? found : Negation(found);
}

// The rows that could make it NULL are other entities', so PostgreSQL looks for them.
Node* Binder::MeetsNull(const SubLink& link, Scope& scope, const OpExpr& test) {
  if (!IsRepeatable(link.subselect)) return Refuse("a volatile subquery");
  const auto may_be_null = [&](int side) {
    const std::optional<EntityValue> entity = AsEntity(plan_, Nth(test.args, side));
    return !entity || entity->nulls != EntityValue::Nulls::kNever;
  };
  const auto has_row = [&](bool is_null) {
    Query* inner = AtRoot(*As<Query>(link.subselect), scope.depth);
    IncrementVarSublevelsUp(AsNode(inner), 1, 1);
    Query* rows = SelectFromSubquery(inner);
    Node* element = AsNode(makeVarFromTargetEntry(1, Nth<TargetEntry>(inner->targetList, 0)));
    if (is_null) rows->jointree->quals = Negation(IsNotNullTest(element));
    rows->limitCount = BigintConstant(1);
    auto* exists = As<SubLink>(ArraySubquery(rows));
    exists->subLinkType = EXISTS_SUBLINK;
    return Argument(AsNode(exists));
  };
  List* either = may_be_null(1) ? ListOf(has_row(true)) : NIL;
  if (may_be_null(0)) {
    Node* subject = Value(Nth(As<OpExpr>(link.testexpr)->args, 0), scope);
    either = lappend(either, Conjunction(ListOf(Negation(IsNotNullTest(subject)), has_row(false))));
  }
  return list_length(either) == 1 ? Nth(either, 0) : AsNode(make_orclause(either));
}

// Whether the subquery has a row for which each part of the test has that truth.
Node* Binder::DecidingRows(const SubLink& link, Scope& scope, BoolTestType truth, Node*& test,
                           bool lack_ids) {
  const auto& query = *As<Query>(link.subselect);
  // A list can stand for a single column. For several, PostgreSQL must supply a table.
  const bool is_of_rows = BinaryOperation(link.testexpr) == nullptr;
  const Part part = is_of_rows ? Part::Table(&query) : part_;
  const char* obstacle = ObstacleIn(Part::Table(&query));
  Entry entry;
  if (is_of_rows ? obstacle != nullptr || scope.is_small || !SelectsFromFacts(query)
                 : takes_steps() && !ReadsFacts(link.subselect)) {
    Query* inner = As<Query>(Copy(link.subselect));
    IncrementVarSublevelsUp(AsNode(inner), 1, 1);
    const Query& source = *SelectFromSubquery(inner);
    const auto& table = *Nth<RangeTblEntry>(source.rtable, 0);
    if (IsGatherable(table)) entry.rel = Gather(table, source, scope, &scope);
  }
  if (entry.rel == nullptr) {
    if (obstacle != nullptr) return Refuse(obstacle);
    entry.inner = Within(part, [&] { return &Select(query, scope); });
    entry.rel = plan_.Add(Derived{.input = entry.inner->rows, .is_lateral = true}, part);
  }
  List* columns = NIL;
  for (auto* target : Each<TargetEntry>(query.targetList)) {
    if (!target->resjunk)
      columns = lappend(columns, EntryValue(*makeVarFromTargetEntry(1, target), entry));
  }
  List* around = std::exchange(compared_, columns);
  test = OuterValue(Value(link.testexpr, scope), columns);
  compared_ = around;
  if (link.subLinkType == ALL_SUBLINK) test = negate_clause(test);
  if (takes_steps()) TakeEntityFrom(plan_, test);

  Join deciding{.members = {{entry.rel}}};
  // A list's row that doesn't fail an equality with the entity has that entity, or else NULL.
  // Taking those apart spares comparing every fact with the whole list.
  const bool may_split =
      truth == IS_NOT_FALSE && is_of_rows && takes_steps() && entry.inner == nullptr;
  bool is_split = false;
  for (Node* condition : Each(Conjuncts(test))) {
    Node* id = may_split && !is_split ? EquatedWithEntity(plan_, condition) : nullptr;
    is_split = is_split || id != nullptr;
    if (id != nullptr && lack_ids) condition = Negation(IsNotNullTest(id));
    deciding.conditions =
        lappend(deciding.conditions,
                truth == IS_TRUE || id != nullptr ? condition : BooleanTestOf(condition, truth));
  }
  Node* found =
      plan_.Add({.definition = Subquery{.rows = plan_.Add(deciding, part_)}, .part = part_},
                makeBoolConst(true, false));
  if (!is_split || lack_ids) return found;
  return AsNode(
      make_orclause(ListOf(found, DecidingRows(link, scope, truth, test, /*lack_ids=*/true))));
}

Node* Binder::ArrayCohort(const ScalarArrayOpExpr& test, Scope& scope) {
  const auto* link = As<SubLink>(Nth(test.args, 1));
  Node* subject = Nth(test.args, 0);
  if (link == nullptr || link->subLinkType != ARRAY_SUBLINK || !test.useOr ||
      BuiltinOperatorName(test.opno) != "=" || ObstacleIn(Part::Argument(&test)) != nullptr ||
      scope.is_small || ObstacleIn(Part::Small(&test)) != nullptr || !ReadsFacts(link->subselect) ||
      !IsEntity(subject, scope)) {
    return nullptr;
  }
  Node* element = AsNode(Nth<TargetEntry>(As<Query>(link->subselect)->targetList, 0)->expr);
  if (exprType(element) != exprType(subject)) return nullptr;
  List* none = NIL;
  auto* column = As<Param>(ArgumentFor(NullLike(element), none));
  column->paramkind = PARAM_SUBLINK;
  SubLink* any = Shallow(link);
  any->subLinkType = ANY_SUBLINK;
  any->testexpr = Operator("=", subject, AsNode(column));
  plan_.has_subqueries = true;
  return Within(Part::Argument(&test), [&] { return Planned(*any, scope, /*only_truth=*/false); });
}

// x IN (SELECT ...) is x = ANY (ARRAY(SELECT ...)), NULLs included.
Node* Binder::Evaluated(const SubLink& link, const Query& uncorrelated, Scope& scope) {
  SubLink* lifted = Shallow(&link);
  lifted->subselect = AsNode(Shallow(&uncorrelated));
  if (link.subLinkType == EXISTS_SUBLINK || link.subLinkType == EXPR_SUBLINK ||
      link.subLinkType == ARRAY_SUBLINK)
    return Argument(AsNode(lifted));
  const OpExpr* test = IsQuantified(link) ? BinaryOperation(link.testexpr) : nullptr;
  Node* array = test != nullptr
                    ? ListFrom(As<Query>(lifted->subselect), exprType(Nth(test->args, 1)))
                    : nullptr;
  if (array == nullptr) return nullptr;
  return ArrayTest(test->opno, test->inputcollid, link.subLinkType == ANY_SUBLINK,
                   Value(Nth(test->args, 0), scope), Argument(array));
}

// What it binds is made anew for each plan, so no part of that could be left out.
Node* Binder::AsLookUp(const SubLink& link, Scope& scope, const List* totals) {
  const bool may =
      !plan_.failed() && IsEnabled(PlannerPass::kDecorrelate) && ReadsFacts(link.subselect);
  const std::optional<Decorrelated> rewritten = may ? Decorrelate(link, totals) : std::nullopt;
  if (!rewritten || !HasFewRows(*rewritten)) return nullptr;
  const auto bind_part = [&](const SubLink* part) {
    const Query* alone = AtRoot(*As<Query>(part->subselect), scope.depth);
    return alone != nullptr ? Evaluated(*part, *alone, scope)
                            : Planned(*part, scope, /*only_truth=*/false);
  };
  const auto bind = [&](this auto self, Node* node) -> Node* {
    return IsA(node, SubLink) ? bind_part(As<SubLink>(node)) : MapChildren(node, self);
  };
  const bool around = std::exchange(scope.is_small, true);
  Node* value = bind(rewritten->value);
  scope.is_small = around;
  if (plan_.failed()) plan_.Blame(part_);
  return value;
}

Binder::Entry Binder::AsLookUps(const Query& totals, Scope& scope) {
  if (!totals.hasAggs || totals.sortClause != NIL || totals.distinctClause != NIL) return {};
  List* values = NIL;
  for (const auto* target : Each<TargetEntry>(totals.targetList)) {
    auto* link = As<SubLink>(ArraySubquery(Selecting(totals, AsNode(Copy(target->expr)), NIL)));
    link->subLinkType = EXPR_SUBLINK;
    Node* value = AsLookUp(*link, scope, totals.targetList);
    if (value == nullptr) return {};
    values = lappend(values, value);
  }
  if (values == NIL) return {};
  return {.rel = plan_.Add(Derived{.input = plan_.Add(Join{}, part_), .is_lateral = true}, part_),
          .values = values};
}

// EXISTS (SELECT ... WHERE y = outer.x) is (x = ANY (ARRAY(SELECT y ...))) IS TRUE.
Node* Binder::ExistsAsList(const SubLink& link, Scope& scope) {
  if (link.subLinkType != EXISTS_SUBLINK || !IsRepeatable(link.subselect)) return nullptr;
  Query* query = WithoutIdleLimit(As<Query>(Copy(link.subselect)));
  if (!IsPlainSelect(*query) || IsGrouped(*query) || query->setOperations != nullptr)
    return nullptr;
  List* conditions = Conjuncts(query->jointree->quals);
  for (Node* condition : Each(conditions)) {
    const OpExpr* test = BinaryOperation(condition);
    if (test == nullptr || !contain_vars_of_level(condition, 1)) continue;
    if (!contain_vars_of_level(Nth(test->args, 0), 1)) test = Commuted(*test);
    if (test == nullptr) break;
    Node* subject = Nth(test->args, 0);
    Node* element = Nth(test->args, 1);
    // A subquery in this copy would be another part for each plan, and could never be left out.
    if (contain_vars_of_level(subject, 0) || checkExprHasSubLink(subject)) break;
    query->jointree->quals = Conjunction(list_delete_ptr(list_copy(conditions), condition));
    query->targetList = ListOf(makeTargetEntry(AsExpr(element), 1, pstrdup("element"), false));
    query->sortClause = query->distinctClause = NIL;
    Query* lifted = AtRoot(*query, scope.depth);
    Node* array = lifted != nullptr ? ListFrom(lifted, exprType(element)) : nullptr;
    if (array == nullptr) break;
    IncrementVarSublevelsUp(subject, -1, 1);
    return IsTrueTest(
        ArrayTest(test->opno, test->inputcollid, true, Value(subject, scope), Argument(array)));
  }
  return nullptr;
}

}  // namespace shellcube::postgres::logical
