// Subqueries, by what they make of the rows in their FROM: groups, distinct rows and sets.
#include "postgres/plan/flattener.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

// Whether a LIMIT or OFFSET is absent, NULL or the given constant.
bool IsAbsentOr(Node* clause, std::int64_t value) {
  const auto* constant = As<Const>(eval_const_expressions(nullptr, clause));
  return clause == nullptr ||
         (constant != nullptr &&
          (constant->constisnull || DatumGetInt64(constant->constvalue) == value));
}

bool HasLimit(const Query& query) { return !IsAbsentOr(query.limitCount, PG_INT64_MAX); }

bool IsFlattenable(const Query& query) {
  return query.commandType == CMD_SELECT && !(query.hasWindowFuncs && IsGrouped(query)) &&
         !query.hasTargetSRFs && query.groupingSets == NIL && query.cteList == NIL &&
         query.rowMarks == NIL && IsAbsentOr(query.limitOffset, 0) &&
         (!HasLimit(query) ||
          (IsAbsentOr(query.limitCount, 1) && query.setOperations == nullptr &&
           query.limitOption == LIMIT_OPTION_COUNT && query.distinctClause == NIL));
}

}  // namespace

Rows Flattener::Subquery(Scope& scope, Use use) {
  const Query& query = *scope.query;
  if (!IsFlattenable(query)) {
    Refuse("a subquery with LIMIT, grouping sets, a window or a set-returning call");
    return {};
  }
  const bool has_limit = HasLimit(query);
  ignored_order_ =
      ignored_order_ || (query.sortClause != NIL && use <= Use::kDistinctRows && !has_limit);
  if (query.setOperations != nullptr) return SetOperation(query.setOperations, scope, use);
  const bool keeps_rows =
      !IsGrouped(query) && !query.hasWindowFuncs && !has_limit && query.distinctClause == NIL;
  scope.is_flat = scope.is_flat && keeps_rows;
  scope.may_lack_facts = scope.may_lack_facts && keeps_rows;
  scope.ignores_repeats = IgnoresRepeats(query, use != Use::kRows || has_limit);

  const int first_varno = scope.first_varno = next_varno_;
  Rows rows = From(scope);
  Node* tie = TakeTie(rows.filter, first_varno);
  if (has_limit && tie == nullptr) Refuse("a subquery with LIMIT");
  if (!failed() && IsGrouped(query)) rows = Grouped(scope, rows, tie != nullptr, use);
  if (query.hasWindowFuncs) scope.aggregated = rows;
  if (has_limit || query.distinctClause != NIL) scope.first_rank = nullptr;
  if (!failed() && scope.first_rank != nullptr) rows = OnlyFirstRanks(scope, rows);
  if (!failed() && query.distinctClause != NIL) rows = Distinct(scope, rows, tie != nullptr, use);
  if (!failed() && has_limit) rows = OnlyFirstFacts(scope, rows, query.sortClause);
  if (!failed() && use == Use::kEntities &&
      (query.targetList == NIL || !(tie != nullptr ? IsEntity(OutputColumn(scope, 1))
                                                   : IsOwnEntity(OutputColumn(scope, 1), scope)))) {
    Refuse("a subquery that doesn't select the entity");
  }
  rows.tie = tie;
  return rows;
}

// The keys that change from one of an entity's facts to the next. Refuses unless a group has the
// facts of one entity only.
List* Flattener::KeysBesideEntity(Scope& scope, const List* clauses, bool is_tied) {
  List* keys = NIL;
  for (auto* clause : Each<SortGroupClause>(clauses)) {
    Node* key = Translate(get_sortgroupclause_expr(clause, scope.query->targetList), scope);
    is_tied = is_tied || IsOwnEntity(key, scope);
    if (!ReadsOtherFacts(key, 0)) continue;
    if (!IsDefaultOrder(*clause, exprType(key))) Refuse("a key that has no default order");
    Intern(keys, key);
  }
  if (!is_tied) Refuse("a subquery that isn't grouped by the entity");
  return keys;
}

Rows Flattener::Split(Scope& scope, const Rows& rows, List* keys) {
  if (!is_grouping_ || rows.per_entity || rows.part_keys != NIL ||
      ReadsOtherFacts(AsNode(ListOf(keys, rows.filter)), rows.varno)) {
    Refuse("a subquery grouped by more than the entity");
  }
  used_subqueries_ = true;
  scope.split_scan = rows.varno;
  return {.varno = rows.varno, .part_keys = keys, .part_filter = rows.filter};
}

Rows Flattener::Grouped(Scope& scope, const Rows& rows, bool is_tied, Use use) {
  const Query& query = *scope.query;
  List* keys = KeysBesideEntity(scope, query.groupClause, is_tied);
  if (failed()) return {};
  if (keys != NIL && use != Use::kRows && !query.hasAggs && query.havingQual == nullptr)
    return rows;

  Rows groups{.per_entity = true, .varno = rows.varno};
  if (keys != NIL) {
    groups = Split(scope, rows, keys);
  } else if (query.groupClause != NIL) {
    groups.filter = ListOf(Membership(rows));
  }
  scope.aggregated = keys != NIL ? Rows{.varno = rows.varno} : rows;
  if (!failed())
    groups.filter = list_concat(groups.filter, TranslateConjuncts(query.havingQual, scope));
  return groups;
}

Rows Flattener::Distinct(Scope& scope, const Rows& rows, bool is_tied, Use use) {
  const Query& query = *scope.query;
  if (use == Use::kExistence || (use == Use::kEntities && !query.hasDistinctOn)) return rows;
  List* keys = KeysBesideEntity(scope, query.distinctClause, is_tied);
  if (query.hasDistinctOn) {
    if (keys != NIL) Refuse("DISTINCT ON");
    return OnlyFirstFacts(scope, rows, query.sortClause);
  }
  if (keys != NIL) return use == Use::kRows ? Split(scope, rows, keys) : rows;
  return {.per_entity = true, .filter = ListOf(Membership(rows)), .varno = rows.varno};
}

Node* Flattener::OutputColumn(Scope& scope, AttrNumber column) {
  Node* value = Translate(AsNode(get_tle_by_resno(scope.query->targetList, column)->expr), scope);
  if (scope.first != nullptr) return Pick(*scope.first, scope, value);
  return IsGrouped(*scope.query) ? value : PartKey(scope, value);
}

// All of a part's facts have the same key.
Node* Flattener::PartKey(const Scope& scope, Node* value) {
  if (scope.split_scan == 0 || !ReadsFactsOf(value, scope.split_scan)) return value;
  Aggref* key = AnyValueOf(value);
  PartScanOf(*key) = scope.split_scan;
  return AsNode(key);
}

Node* Flattener::TryEntityHaving(const Rows& rows) {
  const Query& query = *root_->query;
  if (query.havingQual == nullptr || list_length(query.groupClause) != 1 ||
      query.groupingSets != NIL || !joined_.empty() || !IsRepeatable(query.havingQual)) {
    return nullptr;
  }
  const std::optional<Node*> test = Try([&] {
    const Rows entities = Grouped(*root_, rows, /*is_tied=*/false, Use::kRows);
    return failed() ? nullptr : Checked(Conjunction(entities.filter));
  });
  root_->aggregated.reset();
  return test.value_or(nullptr);
}

Rows Flattener::SetOperation(Node* operation, Scope& scope, Use use) {
  if (const auto* reference = As<RangeTblRef>(operation)) {
    Scope* leaf = NewScope(rt_fetch(reference->rtindex, scope.query->rtable)->subquery, &scope);
    Rows rows = Subquery(*leaf, Use::kEntities);
    if (failed()) return {};
    if (rows.tie != nullptr) Refuse("a correlated set operation");
    scope.bindings[reference->rtindex].entity = OutputColumn(*leaf, 1);
    return rows;
  }
  const auto& node = *As<SetOperationStmt>(operation);
  if (list_length(node.colTypes) != 1 ||
      (node.all && (use == Use::kRows || node.op == SETOP_EXCEPT))) {
    Refuse("a set operation on more than the entity, or with ALL");
    return {};
  }
  const Rows left = SetOperation(node.larg, scope, Use::kEntities);
  const Rows right = SetOperation(node.rarg, scope, Use::kEntities);
  if (failed()) return {};
  Expr* in_right = AsExpr(Membership(right));
  List* sides =
      ListOf(Membership(left), node.op == SETOP_EXCEPT ? make_notclause(in_right) : in_right);
  return {.per_entity = true,
          .filter = node.op == SETOP_UNION ? ListOf(make_orclause(sides)) : sides,
          .varno = left.varno};
}

}  // namespace shellcube::postgres
