// FROM lists: tables, and joins on the entity.
#include "postgres/plan/flattener.h"
#include "postgres/plan/inlining.h"
#include "postgres/plan/limits.h"
#include "postgres/plan/tables.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

constexpr const char* kOuterJoin = "an outer join";
constexpr const char* kJoinOfFacts = "a join of facts to facts";

// Those that hold for every row of the item's that the query keeps.
List* InnerConditions(Node* item) {
  List* conditions = NIL;
  if (const auto* list = As<FromExpr>(item)) {
    conditions = Conjuncts(list->quals);
    for (Node* member : Each(list->fromlist))
      conditions = list_concat(conditions, InnerConditions(member));
  } else if (const auto* join = As<JoinExpr>(item);
             join != nullptr && join->jointype != JOIN_FULL) {
    if (join->jointype == JOIN_INNER) conditions = Conjuncts(join->quals);
    if (join->jointype != JOIN_RIGHT)
      conditions = list_concat(conditions, InnerConditions(join->larg));
    if (join->jointype != JOIN_LEFT)
      conditions = list_concat(conditions, InnerConditions(join->rarg));
  }
  return conditions;
}

}  // namespace

Flattener::Flattener(Query* root, Joining joining, bool is_grouping)
    : root_(NewScope(root, nullptr)), joining_(joining), is_grouping_(is_grouping) {
  root_->is_flat = joining != Joining::kLookups;
  root_->ignores_repeats = is_grouping && IgnoresRepeats(*root, false);
}

Scope* Flattener::NewScope(Query* query, Scope* outer) {
  const auto entries = static_cast<std::size_t>(list_length(query->rtable));
  return New<Scope>(Scope{.query = query,
                          .outer = outer,
                          .bindings = New<Vector<Binding>>(entries + 1)->data(),
                          .depth = outer != nullptr ? outer->depth + 1 : 0});
}

Rows Flattener::From() {
  Rows rows = From(*root_);
  for (const List* expressions : {rows.filter, rows.part_keys, rows.part_filter}) {
    for (Node* expression : Each(expressions)) Checked(expression);
  }
  return rows;
}

Rows Flattener::From(Scope& scope) {
  check_stack_depth();
  Vector<Rows> parts;
  List* conditions = NIL;
  AddFromItem(AsNode(scope.query->jointree), scope, parts, conditions);
  if (parts.empty() && !scope.may_lack_facts) {
    Refuse(last_refusal_ != nullptr ? last_refusal_ : "a query of no facts");
  }
  if (!failed()) ResolveLookups(scope, conditions);
  if (failed()) return {};
  return parts.empty() ? Rows{.per_entity = true, .filter = conditions}
                       : Join(scope, parts, conditions);
}

void Flattener::AddFromItem(Node* item, Scope& scope, Vector<Rows>& parts, List*& conditions) {
  Node* condition = nullptr;
  if (failed()) return;
  if (const auto* reference = As<RangeTblRef>(item)) {
    const std::optional<Rows> rows = Entry(reference->rtindex, scope, NIL, /*is_optional=*/false);
    if (rows && rows->varno != 0) parts.push_back(*rows);
    if (rows && rows->varno == 0) conditions = list_concat(conditions, rows->filter);
    if (rows && rows->tie != nullptr) conditions = lappend(conditions, rows->tie);
  } else if (const auto* list = As<FromExpr>(item)) {
    for (Node* member : Each(list->fromlist)) AddFromItem(member, scope, parts, conditions);
    condition = list->quals;
  } else if (const auto* join = As<JoinExpr>(item); join->jointype == JOIN_INNER) {
    AddFromItem(join->larg, scope, parts, conditions);
    AddFromItem(join->rarg, scope, parts, conditions);
    condition = join->quals;
  } else if (join->jointype == JOIN_FULL) {
    AddFullJoin(*join, scope, parts);
  } else {
    AddLeftJoin(*join, scope, parts, conditions);
  }
  if (!failed()) conditions = list_concat(conditions, TranslateConjuncts(condition, scope));
}

void Flattener::AddLeftJoin(const JoinExpr& join, Scope& scope, Vector<Rows>& parts,
                            List*& conditions) {
  const bool is_left = join.jointype == JOIN_LEFT;
  const auto* reference = As<RangeTblRef>(is_left ? join.rarg : join.larg);
  AddFromItem(is_left ? join.larg : join.rarg, scope, parts, conditions);
  if (reference == nullptr || parts.empty()) Refuse(kOuterJoin);
  if (failed()) return;
  const int index = reference->rtindex;
  const std::optional<Rows> optional = Entry(index, scope, Conjuncts(join.quals), true);
  if (failed()) return;
  List* on = TranslateConjuncts(join.quals, scope);
  Binding& binding = scope.bindings[index];
  if (!optional) {
    JoinedEntry& joined = Joined(binding.varno);
    joined.table.is_outer = true;
    Resolve(joined, on);
    if (on == NIL) return;
    if (!joined.table.is_lookup) Refuse(psprintf("the join with %s", joined.name));
    binding.present = Conjunction(on);
    return;
  }
  if (TakeTie(on, optional->first_varno) == nullptr && optional->tie == nullptr &&
      optional->varno != 0) {
    Refuse(kOuterJoin);
  }
  if (!optional->per_entity && !scope.ignores_repeats && !KeepsOnlyUnmatched(index, scope)) {
    Refuse(kJoinOfFacts);
  }
  Rows matching = *optional;
  matching.filter = list_concat_copy(optional->filter, on);
  binding.present = Membership(matching);
  if (!optional->per_entity) tested_scans_.push_back(optional->varno);
}

// Whether WHERE has "its entity IS NULL".
bool Flattener::KeepsOnlyUnmatched(int index, Scope& scope) {
  return std::ranges::any_of(Each(Conjuncts(scope.query->jointree->quals)), [&](Node* condition) {
    const auto* test = As<NullTest>(condition);
    auto* column = test != nullptr && test->nulltesttype == IS_NULL ? As<Var>(test->arg) : nullptr;
    return column != nullptr && column->varno == index && column->varlevelsup == 0 &&
           IsEntity(Translate(AsNode(column), scope));
  });
}

void Flattener::AddFullJoin(const JoinExpr& join, Scope& scope, Vector<Rows>& parts) {
  Vector<std::pair<int, Rows>> sides;
  for (Node* side : {join.larg, join.rarg}) {
    const auto* reference = As<RangeTblRef>(side);
    const std::optional<Rows> rows =
        reference != nullptr ? Entry(reference->rtindex, scope, NIL, true) : std::nullopt;
    if (!rows || !rows->per_entity || rows->varno == 0 || rows->tie != nullptr) {
      Refuse(kOuterJoin);
      return;
    }
    sides.emplace_back(reference->rtindex, *rows);
  }
  List* on = TranslateConjuncts(join.quals, scope);
  const std::optional<std::pair<int, int>> tie =
      list_length(on) == 1 ? Tie(Nth(on, 0)) : std::nullopt;
  if (!tie || std::min(tie->first, tie->second) < sides[0].second.first_varno ||
      TakeTie(on, sides[1].second.first_varno) == nullptr) {
    Refuse(kOuterJoin);
  }
  List* either = NIL;
  for (const auto& [index, rows] : sides) {
    either = lappend(either, scope.bindings[index].present = Membership(rows));
  }
  parts.push_back(sides[0].second);
  parts.back().filter = ListOf(make_orclause(either));
}

std::optional<Rows> Flattener::Entry(int index, Scope& scope, const List* conditions,
                                     bool is_optional) {
  const RangeTblEntry& entry = *rt_fetch(index, scope.query->rtable);
  Binding& binding = scope.bindings[index];
  const int first_varno = next_varno_;
  if (IsFactTable(entry) && (!OidIsValid(table_) || table_ == entry.relid)) {
    table_ = entry.relid;
    binding.varno = next_varno_++;
    return Rows{.varno = binding.varno, .first_varno = first_varno};
  }
  std::optional<Rows> rows = Try([&] {
    const char* name = quote_identifier(entry.eref->aliasname);
    if (entry.rtekind != RTE_SUBQUERY ||
        (joining_ == Joining::kGathered && &scope == root_ && IsGatherable(entry))) {
      Refuse(psprintf("the join with %s", name));
    } else if (HidesRows(entry)) {
      Refuse(psprintf("the security barrier of %s", name));
    } else {
      Scope& inner = *(binding.inner = NewScope(entry.subquery, &scope));
      inner.is_flat = scope.is_flat && !is_optional && !entry.lateral;
      inner.may_lack_facts = entry.lateral;
      if (entry.subquery->hasWindowFuncs) {
        const List* known =
            list_concat_copy(conditions, InnerConditions(AsNode(scope.query->jointree)));
        const std::optional<RankTest> test = FindRankTest(known, index, *entry.subquery);
        if (test && test->most == 1) inner.first_rank = test->call;
      }
      return Subquery(inner, scope.ignores_repeats ? Use::kDistinctRows : Use::kRows);
    }
    return Rows{};
  });
  if (!rows) AddJoinedEntry(index, scope);
  if (rows) rows->first_varno = first_varno;
  return rows;
}

List* Flattener::WithoutInnerTies(const Vector<Rows>& parts, const List* conditions) {
  Vector<int> component;
  for (const Rows& part : parts) component.push_back(part.varno);
  const auto component_of = [&](int varno) {
    const auto after = std::ranges::upper_bound(parts, varno, {}, &Rows::first_varno);
    return after == parts.begin() ? 0 : *(component.begin() + (after - parts.begin() - 1));
  };
  List* rest = NIL;
  for (Node* condition : Each(conditions)) {
    const auto tie = parts.size() > 1 ? Tie(condition) : std::nullopt;
    const int from = tie ? component_of(tie->first) : 0;
    const int to = tie ? component_of(tie->second) : 0;
    if (from != 0 && to != 0) {
      std::ranges::replace(component, from, to);
    } else {
      rest = lappend(rest, condition);
    }
  }
  if (std::cmp_not_equal(std::ranges::count(component, component.front()), parts.size())) {
    Refuse("a join that isn't on the entity");
  }
  return rest;
}

// Of the parts that have several rows for an entity, the one that the query's results read.
const Rows* Flattener::MainPart(Scope& scope, const Vector<Rows>& parts) {
  Vector<const Rows*> candidates;
  for (const Rows& part : parts) {
    if (!part.per_entity) candidates.push_back(&part);
  }
  if (candidates.size() < 2) return candidates.empty() ? nullptr : candidates.front();
  if (!scope.ignores_repeats) Refuse(kJoinOfFacts);
  List* results = ListOf(scope.query->targetList, scope.query->havingQual);
  for (auto* var : Each<Var>(pull_vars_of_level(AsNode(results), 0))) {
    if (var->varlevelsup != 0) continue;
    Flattener trial = *this;
    trial.arguments_ = list_copy(arguments_);
    Node* column = trial.Translate(AsNode(var), scope);
    for (const Rows* part : candidates) {
      if (trial.ReadsFactsOf(column, part->varno)) return part;
    }
  }
  return candidates.front();
}

// Parts that are all tied by their entities make one scan. Where repeats don't matter, the facts of
// all but one need only exist.
Rows Flattener::Join(Scope& scope, const Vector<Rows>& parts, const List* conditions) {
  const Rows* main = MainPart(scope, parts);
  Rows joined = main != nullptr ? *main : parts.front();
  joined.filter = NIL;
  joined.tie = nullptr;
  for (const Rows& part : parts) {
    if (part.per_entity || &part == main) joined.filter = list_concat(joined.filter, part.filter);
  }
  joined.filter = list_concat(joined.filter, WithoutInnerTies(parts, conditions));
  for (const Rows& part : parts | std::views::reverse) {
    if (part.per_entity || &part == main || failed()) continue;
    Rows tested = part;
    tested.filter = list_copy(part.filter);
    for (Node* condition : Each(std::exchange(joined.filter, NIL))) {
      List*& list = ReadsFactsOf(condition, part.varno) ? tested.filter : joined.filter;
      list = lappend(list, condition);
    }
    joined.filter = lappend(joined.filter, Membership(tested));
    tested_scans_.push_back(part.varno);
  }
  return joined;
}

Request Flattener::RequestFor(const Rows& rows) {
  // A condition on the keys of parts holds for their facts, which then can't raise an error.
  List* part_filter = list_copy(rows.part_filter);
  for (Node* condition : Each(rows.part_keys != NIL ? rows.filter : NIL)) {
    bool is_over_keys = !MayFailAtAnyDepth(condition) && !ReadsJoinedTable(condition);
    const auto over_facts = [&](this auto self, Node* node) -> Node* {
      auto* call = As<Aggref>(node);
      if (call == nullptr) return MapChildren(node, self);
      if (!IsOfPart(*call)) return node;
      is_over_keys = is_over_keys && call->aggfnoid == F_ANY_VALUE && call->aggfilter == nullptr &&
                     list_member(rows.part_keys, ArgumentOf(*call)) && HasOneImage(node);
      return is_over_keys ? ArgumentOf(*call) : node;
    };
    Node* filter = over_facts(condition);
    if (is_over_keys) part_filter = lappend(part_filter, filter);
  }
  return {.table = table_,
          .entity = entity_,
          .per_entity = rows.per_entity || rows.part_keys != NIL,
          .part_keys = AsList(Unify(AsNode(rows.part_keys))),
          .part_filter = AsList(Unify(AsNode(part_filter))),
          .filter = AsList(Unify(AsNode(rows.filter)))};
}

}  // namespace shellcube::postgres
