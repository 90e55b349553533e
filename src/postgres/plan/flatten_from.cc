// FROM lists: tables, subqueries, joins on the entity, and set operations.
#include "postgres/plan/flattener.h"
#include "postgres/plan/tables.h"

namespace shellcube::postgres {
namespace {

Node* FirstColumn(const Query& query) {
  return query.targetList == NIL ? nullptr : AsNode(Nth<TargetEntry>(query.targetList, 0)->expr);
}

}  // namespace

Scope* Flattener::NewScope(Query* query, Scope* outer) {
  const auto entries = static_cast<std::size_t>(list_length(query->rtable));
  return New<Scope>(
      Scope{.query = query, .outer = outer, .bindings = New<Vector<Binding>>(entries + 1)->data()});
}

Rows Flattener::From(bool may_join) {
  may_join_ = may_join;
  Rows rows = From(*root_);
  for (Node* condition : Each(rows.filter)) Checked(condition);
  return rows;
}

Rows Flattener::From(Scope& scope) {
  check_stack_depth();
  Vector<Rows> parts;
  List* conditions = NIL;
  AddFromItem(AsNode(scope.query->jointree), scope, parts, conditions);
  if (parts.empty()) Refuse(last_refusal_ != nullptr ? last_refusal_ : "a query of no facts");
  return failed() ? Rows{} : Join(parts, conditions);
}

void Flattener::AddFromItem(Node* item, Scope& scope, Vector<Rows>& parts, List*& conditions) {
  Node* condition = nullptr;
  if (const auto* reference = As<RangeTblRef>(item)) {
    if (const std::optional<Rows> rows = Entry(reference->rtindex, scope)) parts.push_back(*rows);
  } else if (const auto* list = As<FromExpr>(item)) {
    for (Node* member : Each(list->fromlist)) AddFromItem(member, scope, parts, conditions);
    condition = list->quals;
  } else if (auto* join = As<JoinExpr>(item); join->jointype == JOIN_INNER) {
    AddFromItem(join->larg, scope, parts, conditions);
    AddFromItem(join->rarg, scope, parts, conditions);
    condition = join->quals;
  } else {
    AddLeftJoin(*join, scope, parts, conditions);
  }
  if (!failed()) {
    conditions = list_concat(conditions, TranslateConjuncts(condition, scope));
  }
}

void Flattener::AddLeftJoin(JoinExpr& join, Scope& scope, Vector<Rows>& parts, List*& conditions) {
  constexpr const char* kObstacle = "an outer join";
  const auto* right = As<RangeTblRef>(join.rarg);
  if (join.jointype != JOIN_LEFT || right == nullptr) {
    Refuse(kObstacle);
    return;
  }
  AddFromItem(join.larg, scope, parts, conditions);
  const std::optional<Rows> optional = Entry(right->rtindex, scope);
  if (optional && !optional->per_entity) Refuse(kObstacle);
  if (failed()) return;
  if (!optional) {
    List* on = TranslateConjuncts(join.quals, scope);
    joined_.back() = {.index = right->rtindex, .is_outer = true, .conditions = on};
    return;
  }
  const List* rest =
      WithoutTies(TranslateConjuncts(join.quals, scope), optional->first_varno, kObstacle);
  scope.bindings[right->rtindex].present = Conjunction(list_concat_copy(optional->filter, rest));
}

std::optional<Rows> Flattener::Entry(int index, Scope& scope) {
  const RangeTblEntry& entry = *rt_fetch(index, scope.query->rtable);
  Binding& binding = scope.bindings[index];
  const int first_varno = next_varno_;
  std::optional<Rows> rows = Try([&] {
    if (IsFactTable(entry) && (!OidIsValid(table_) || table_ == entry.relid)) {
      table_ = entry.relid;
      binding.varno = next_varno_++;
      return Rows{.varno = binding.varno};
    }
    if (entry.rtekind != RTE_SUBQUERY) {
      Refuse(psprintf("the join with %s", quote_identifier(entry.eref->aliasname)));
    } else if (entry.security_barrier) {
      Refuse(psprintf("the security barrier of %s", quote_identifier(entry.eref->aliasname)));
    } else {
      binding.inner = NewScope(entry.subquery, &scope);
      return Subquery(*binding.inner, /*as_set=*/false);
    }
    return Rows{};
  });
  if (rows) {
    rows->first_varno = first_varno;
  } else if (&scope == root_ && may_join_ && joined_.size() < kMaxJoinedTables && !entry.lateral) {
    binding = {.varno = kFirstJoinedVarno + static_cast<int>(joined_.size())};
    joined_.push_back({.index = index});
  } else {
    Refuse(last_refusal_);
  }
  return rows;
}

// Parts that are all tied by their entities, of which at most one is of facts, make one scan.
Rows Flattener::Join(const Vector<Rows>& parts, List* conditions) {
  Rows joined{.per_entity = true, .varno = parts.front().varno};
  Vector<int> component;
  for (const Rows& part : parts) {
    component.push_back(part.varno);
    joined.filter = list_concat(joined.filter, part.filter);
    if (part.per_entity) continue;
    if (!joined.per_entity) Refuse("a join of facts to facts");
    joined.per_entity = false;
    joined.varno = part.varno;
  }
  const auto component_of = [&](int varno) {
    const auto after = std::ranges::upper_bound(parts, varno, {}, &Rows::first_varno);
    return after == parts.begin() ? 0 : *(component.begin() + (after - parts.begin() - 1));
  };
  for (Node* condition : Each(conditions)) {
    const auto tie = parts.size() > 1 ? Tie(condition) : std::nullopt;
    const int from = tie ? component_of(tie->first) : 0;
    const int to = tie ? component_of(tie->second) : 0;
    if (from != 0 && to != 0) {
      std::ranges::replace(component, from, to);
    } else {
      joined.filter = lappend(joined.filter, condition);
    }
  }
  if (std::cmp_not_equal(std::ranges::count(component, component.front()), parts.size())) {
    Refuse("a join that isn't on the entity");
  }
  return joined;
}

// With `as_set`, only the set of entities in the first column matters.
Rows Flattener::Subquery(Scope& scope, bool as_set) {
  const Query& query = *scope.query;
  Query windowless = query;
  windowless.hasWindowFuncs = query.hasWindowFuncs && IsGrouped(query);
  if (!IsPlainSelect(windowless)) {
    Refuse("a subquery with LIMIT, DISTINCT ON, grouping sets, a window or a set-returning call");
    return {};
  }
  ignored_order_ = ignored_order_ || (query.sortClause != NIL && !as_set);
  if (query.setOperations != nullptr) return SetOperation(query.setOperations, scope, as_set);
  Rows rows = From(scope);
  if (failed()) return {};
  if (IsGrouped(query)) rows = GroupByEntity(scope, rows);
  if (query.hasWindowFuncs) scope.aggregated = rows;
  if (as_set && !failed() && !IsEntity(Translate(FirstColumn(query), scope))) {
    Refuse("a subquery that doesn't select the entity");
  }
  if (query.distinctClause == NIL || as_set || failed()) return rows;

  bool has_entity = false;
  for (auto* target : Each<TargetEntry>(query.targetList)) {
    Node* column = Translate(AsNode(target->expr), scope);
    has_entity = has_entity || IsEntity(column);
    if (ReadsOtherFacts(column, 0)) Refuse("DISTINCT in a subquery");
  }
  if (!has_entity) Refuse("DISTINCT in a subquery");
  return {.per_entity = true, .filter = ListOf(Membership(rows)), .varno = rows.varno};
}

Rows Flattener::GroupByEntity(Scope& scope, const Rows& rows) {
  const Query& query = *scope.query;
  bool by_entity = false;
  for (auto* clause : Each<SortGroupClause>(query.groupClause)) {
    Node* key = Translate(get_sortgroupclause_expr(clause, query.targetList), scope);
    by_entity = by_entity || IsEntity(key);
    if (ReadsOtherFacts(key, 0)) Refuse("a subquery grouped by more than the entity");
  }
  if (!by_entity) Refuse("a subquery that isn't grouped by the entity");
  if (failed()) return {};
  scope.aggregated = rows;
  return {.per_entity = true,
          .filter = lcons(Membership(rows), TranslateConjuncts(query.havingQual, scope)),
          .varno = rows.varno};
}

Node* Flattener::TryEntityHaving(const Rows& rows) {
  const Query& query = *root_->query;
  if (query.havingQual == nullptr || list_length(query.groupClause) != 1 ||
      query.groupingSets != NIL || !joined_.empty()) {
    return nullptr;
  }
  const std::optional<Node*> test = Try([&] {
    const Rows entities = GroupByEntity(*root_, rows);
    return failed() ? nullptr : Checked(Conjunction(entities.filter));
  });
  root_->aggregated.reset();
  return test.value_or(nullptr);
}

Rows Flattener::SetOperation(Node* operation, Scope& scope, bool as_set) {
  if (const auto* reference = As<RangeTblRef>(operation)) {
    Scope* leaf = NewScope(rt_fetch(reference->rtindex, scope.query->rtable)->subquery, &scope);
    const Rows rows = Subquery(*leaf, /*as_set=*/true);
    if (failed()) return {};
    scope.bindings[reference->rtindex].entity = Translate(FirstColumn(*leaf->query), *leaf);
    return rows;
  }
  const auto& node = *As<SetOperationStmt>(operation);
  if (list_length(node.colTypes) != 1 || (node.all && (!as_set || node.op == SETOP_EXCEPT))) {
    Refuse("a set operation on more than the entity, or with ALL");
    return {};
  }
  const Rows left = SetOperation(node.larg, scope, /*as_set=*/true);
  const Rows right = SetOperation(node.rarg, scope, /*as_set=*/true);
  if (failed()) return {};
  Expr* in_right = AsExpr(Membership(right));
  List* sides =
      ListOf(Membership(left), node.op == SETOP_EXCEPT ? make_notclause(in_right) : in_right);
  return {.per_entity = true,
          .filter = node.op == SETOP_UNION ? ListOf(make_orclause(sides)) : sides,
          .varno = left.varno};
}

Request Flattener::RequestFor(const Rows& rows) {
  return {.table = table_,
          .entity = entity_,
          .per_entity = rows.per_entity,
          .filter = AsList(Unify(AsNode(rows.filter)))};
}

}  // namespace shellcube::postgres
