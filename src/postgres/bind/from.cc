// FROM and WHERE.
#include "postgres/bind/binder.h"
#include "postgres/bind/known_fields.h"
#include "postgres/plan/inlining.h"
#include "postgres/plan/joined_table.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/tables.h"

namespace shellcube::postgres::logical {
namespace {

// Apart from in its subqueries.
bool Draws(Node* node) {
  if (node == nullptr || IsA(node, Query)) return false;
  const auto* call = As<FuncExpr>(node);
  return (call != nullptr && call->funcid == F_RANDOM_) || AnyChild(node, Draws);
}

// Steps draw for each row of the whole FROM. PostgreSQL draws for each row of the smallest join
// that has the columns which the condition reads, or where it is written if it reads none.
bool DrawsForPart(Node* item, const Query& query) {
  if (IsA(item, RangeTblRef)) return false;
  const auto tables_in = [](Node* part) { return get_relids_in_jointree(part, false, false); };
  const auto* join = As<JoinExpr>(item);
  const auto is_for_part = [&](Node* condition) {
    if (!Draws(condition)) return false;
    if (join != nullptr && join->jointype != JOIN_INNER) return true;
    Bitmapset* read = nullptr;
    for (const auto* var : Each<Var>(pull_vars_of_level(condition, 0)))
      read = bms_add_member(read, var->varno);
    return !bms_equal(read != nullptr ? read : tables_in(item), tables_in(AsNode(query.jointree)));
  };
  const List* parts =
      join != nullptr ? ListOf(join->larg, join->rarg) : As<FromExpr>(item)->fromlist;
  return std::ranges::any_of(
             Each(Conjuncts(join != nullptr ? join->quals : As<FromExpr>(item)->quals)),
             is_for_part) ||
         std::ranges::any_of(Each(parts), [&](Node* part) { return DrawsForPart(part, query); });
}

}  // namespace

Binder::Binder(Plan& plan, const Query& root, const BindOptions& options)
    : plan_(plan), options_(options), root_(&NewScope(root, nullptr)) {
  plan_.takes_steps = takes_steps();
  plan_.repartitions = options.repartitions;
  From(*root_);
  plan_.root = root_->rows;
  if (!takes_steps() && !HasFacts(*plan_.root))
    Refuse(options.left_out.empty() ? "a query of no facts" : options.left_out.back().obstacle);
}

const char* Binder::ObstacleIn(Part part) const {
  const auto found = std::ranges::find(options_.left_out, part, &Refusal::part);
  return found != options_.left_out.end() ? found->obstacle : nullptr;
}

Node* Binder::Refuse(const char* obstacle, Node* expression) {
  plan_.Refuse(obstacle, part_);
  return expression != nullptr ? NullLike(expression) : makeBoolConst(false, true);
}

Binder::Scope& Binder::NewScope(const Query& query, Scope* outer) {
  Scope& scope = *New<Scope>(&query, outer, outer != nullptr ? outer->depth + 1 : 0, part_);
  scope.entries.resize(static_cast<std::size_t>(list_length(query.rtable)) + 1);
  scope.is_small = outer != nullptr && outer->is_small;
  scope.from = scope.rows = plan_.Add(Join{}, part_);
  return scope;
}

void Binder::From(Scope& scope) {
  const FromExpr& from = *scope.query->jointree;
  if (DrawsForPart(AsNode(scope.query->jointree), *scope.query))
    Refuse("random() in a condition on part of a join");
  for (Node* item : Each(from.fromlist)) AddItem(item, scope);
  if (plan_.failed()) return;
  List*& conditions = scope.from->As<Join>()->conditions;
  if (scope.outer == nullptr && options_.may_leave_conditions) {
    AddRootConditions(scope);
  } else {
    conditions = list_concat(conditions, Conditions(from.quals, scope));
  }
  scope.has_bound_from = true;
}

void Binder::AddRootConditions(Scope& scope) {
  List*& conditions = scope.from->As<Join>()->conditions;
  for (Node* condition : Each(Conjuncts(scope.query->jointree->quals))) {
    const Part part = Part::Extra(condition);
    if (ObstacleIn(part) != nullptr) {
      left_conditions_ = lappend(left_conditions_, condition);
    } else {
      conditions =
          list_concat(conditions, Within(part, [&] { return Conditions(condition, scope); }));
    }
  }
}

void Binder::AddItem(Node* item, Scope& scope) {
  check_stack_depth();
  Join& from = *scope.from->As<Join>();
  const auto* join = As<JoinExpr>(item);
  if (plan_.failed()) return;
  if (const auto* reference = As<RangeTblRef>(item)) {
    from.members.push_back({.rows = FromEntry(reference->rtindex, scope)});
  } else if (join == nullptr) {
    Refuse("such a FROM");
  } else if (join->jointype != JOIN_INNER) {
    AddOuterJoin(*join, scope);
  } else {
    AddItem(join->larg, scope);
    AddItem(join->rarg, scope);
    from.conditions = list_concat(from.conditions, Conditions(join->quals, scope));
  }
}

Rel* Binder::Side(Node* item, Scope& scope) {
  if (const auto* reference = As<RangeTblRef>(item)) return FromEntry(reference->rtindex, scope);
  Rel* around = std::exchange(scope.from, plan_.Add(Join{}, part_));
  takes_steps() ? AddItem(item, scope) : void(Refuse("an outer join"));
  return std::exchange(scope.from, around);
}

// Its ON reads an optional side before that is made nullable.
void Binder::AddOuterJoin(const JoinExpr& join, Scope& scope) {
  const auto make_nullable = [&](Node* item, Rel* side, Rel* by) {
    const Bitmapset* indexes = get_relids_in_jointree(item, false, false);
    for (int index = -1; (index = bms_next_member(indexes, index)) >= 0;)
      scope.entries[static_cast<std::size_t>(index)].nulled_by.emplace_back(by, side);
  };
  Join& from = *scope.from->As<Join>();
  if (join.jointype == JOIN_FULL) {
    const std::array sides{Side(join.larg, scope), Side(join.rarg, scope)};
    Rel* full = plan_.Add(FullJoin{.sides = sides, .on = Conditions(join.quals, scope)}, part_);
    make_nullable(join.larg, sides[0], full);
    make_nullable(join.rarg, sides[1], full);
    from.members.push_back({.rows = full});
    return;
  }
  const bool is_left = join.jointype == JOIN_LEFT;
  if (!is_left && join.jointype != JOIN_RIGHT) Refuse("an outer join");
  Node* optional = is_left ? join.rarg : join.larg;
  AddItem(is_left ? join.larg : join.rarg, scope);
  Rel* rows = Side(optional, scope);
  from.members.push_back({.rows = rows, .is_optional = true, .on = Conditions(join.quals, scope)});
  make_nullable(optional, rows, scope.from);
}

Rel* Binder::FromEntry(int index, Scope& scope) {
  RangeTblEntry& source = *rt_fetch(index, scope.query->rtable);
  Entry& entry = scope.entries[static_cast<std::size_t>(index)];
  return AsChosenFor(&source, scope, [&] { return FromEntry(source, entry, scope); });
}

Rel* Binder::FromEntry(RangeTblEntry& source, Entry& entry, Scope& scope) {
  if (IsFactTable(source) && IsKnown(source) && !scope.is_small) {
    if (!OidIsValid(plan_.table)) plan_.table = source.relid;
    return entry.rel = plan_.Add(
               Facts{.table = source.relid, .query = scope.query, .entry = &source}, part_);
  }
  if (scope.recursive != nullptr) return (entry = Recursive(*scope.recursive, scope)).rel;
  if (source.self_reference && scope.outer != nullptr && scope.outer->previous != NIL)
    return (entry = PreviousRow(scope.outer->previous)).rel;
  const char* name = quote_identifier(source.eref->aliasname);
  const Part part = Part::Table(&source);
  const char* obstacle = ObstacleIn(part);
  if (source.rtekind != RTE_SUBQUERY || !IsKnown(source))
    obstacle = psprintf("the join with %s", name);
  if (NeedsSteps(source) && !takes_steps()) Refuse("a WITH query that must be computed once");
  plan_.has_copies = plan_.has_copies || NeedsSteps(source);
  if (HidesRows(source)) obstacle = psprintf("the security barrier of %s", name);
  if (takes_steps() && obstacle == nullptr && source.lateral &&
      !IsRepeatable(AsNode(source.subquery)))
    obstacle = "a volatile subquery";
  // Gather finds out whether it reads the other entries.
  RangeTblEntry& alone = *Shallow(&source);
  alone.lateral = source.lateral && !takes_steps();
  if ((obstacle != nullptr || scope.is_small ||
       !(takes_steps() ? ReadsFacts(AsNode(source.subquery))
                       : SelectsFromFacts(*source.subquery)) ||
       (options_.gathers_groups && scope.outer == nullptr)) &&
      (scope.is_small ? StandsAlone(alone) : IsGatherable(alone))) {
    entry.rel = Gather(source, *SelectFrom(*scope.query, &alone, nullptr), scope, scope.outer);
    if (entry.rel != nullptr) return entry.rel;
  }
  if (takes_steps()) Generate(source, entry, scope);
  if (source.lateral && ObstacleIn(part) != nullptr) entry = AsLookUps(*source.subquery, scope);
  if (entry.rel != nullptr) return entry.rel;
  if (obstacle != nullptr) {
    Refuse(obstacle);
    return entry.rel = plan_.Add(Join{}, part_);
  }
  entry.inner = Within(part, [&] { return &Select(*source.subquery, scope); });
  return entry.rel = plan_.Add(Derived{.input = entry.inner->rows,
                                       .is_lateral = source.lateral,
                                       .is_copy = NeedsSteps(source)},
                               part);
}

Rel* Binder::Gather(const RangeTblEntry& entry, const Query& source, const Scope& scope,
                    const Scope* around) {
  // Planning may run the user's conditions on a table in a view, before the executor checks the
  // view.
  for (; around != nullptr; around = around->outer) {
    if (!std::ranges::all_of(Each<RTEPermissionInfo>(around->query->rteperminfos),
                             ExecCheckOneRelPerms))
      return nullptr;
  }
  Query* lifted = AtRoot(source, scope.depth);
  if (lifted == nullptr) return nullptr;
  return plan_.Add(Gathered{.source = lifted,
                            .name = quote_identifier(entry.eref->aliasname),
                            .is_small_table = scope.is_small && ReadsFacts(AsNode(lifted))},
                   part_);
}

}  // namespace shellcube::postgres::logical
