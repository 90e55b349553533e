// All of an entity's facts are in one slice, so a plan can run there if every scan in it is of the
// same entity. That holds if equalities of entities connect all its scans, and no operator mixes
// the rows of two entities.
#include "postgres/logical/ties.h"

#include "postgres/logical/entities.h"
#include "postgres/logical/passes.h"
#include "postgres/logical/reach.h"
#include "postgres/logical/sources.h"
#include "postgres/statistic.h"

namespace shellcube::postgres::logical {
namespace {

// It changes nothing but the plan's refusal until Apply, so every step of the proof sees all the
// conditions that were written.
class Ties {
 public:
  Ties(Plan& plan, MaySpan may_span) : plan_(plan), may_span_(may_span) {}

  void ProveAll(Rel& rel, std::span<Column* const> columns) {
    // Subqueries come first, since leaving one to PostgreSQL costs less than leaving what holds it.
    for (Column* column : columns) {
      const auto* subquery = column->As<Subquery>();
      if (subquery != nullptr && !Prove(*subquery->rows).is_bound && HasFacts(*subquery->rows))
        plan_.Refuse(kCorrelated, column->part);
    }
    Prove(rel);
    if (!HasFacts(rel)) plan_.Refuse("a query of no facts", {});
  }

  void Apply() {
    for (bool* spans_entities : spanning_) *spans_entities = true;
    for (Rel* rel : proved_) {
      rel->is_local = true;
      if (auto* full = rel->As<FullJoin>()) DropTies(full->on);
      auto* join = rel->As<Join>();
      if (join == nullptr) continue;
      DropTies(join->conditions);
      for (Join::Member& member : join->members) DropTies(member.on);
    }
  }

 private:
  Proof Prove(Rel& rel) {
    check_stack_depth();
    proved_.push_back(&rel);
    return std::visit([&](auto& op) { return Prove(rel, op); }, rel.op);
  }

  static Proof Prove(Rel& /*rel*/, Facts& /*facts*/) { return {}; }
  static Proof Prove(Rel& /*rel*/, Gathered& /*gathered*/) { return {}; }
  static Proof Prove(Rel& /*rel*/, Generated& /*generated*/) { return {}; }
  Proof Prove(Rel& /*rel*/, Derived& derived) { return Prove(*derived.input); }
  static Proof Prove(Rel& /*rel*/, Local& /*local*/) { return {}; }
  Proof Prove(Rel& /*rel*/, Sort& sort) { return Prove(*sort.input); }

  Proof Prove(Rel& rel, Group& group) {
    const Proof input = Prove(*group.input);
    if (!input.is_bound && !HasOwnEntity(rel, group.keys))
      plan_.Refuse("a subquery that isn't grouped by the entity", rel.part);
    return input;
  }

  Proof Prove(Rel& rel, First& first) {
    const Proof input = Prove(*first.input);
    if (!input.is_bound && !HasOwnEntity(rel, first.partition))
      plan_.Refuse(first.partition == NIL ? "a subquery with LIMIT"
                                          : "the first row of groups of several entities",
                   rel.part);
    return input;
  }

  Proof Prove(Rel& rel, Window& window) {
    const Proof input = Prove(*window.input);
    for (Column* column : rel.columns) {
      auto* windowed = column->As<Windowed>();
      if (windowed == nullptr || input.is_bound || HasOwnEntity(rel, windowed->window->partition))
        continue;
      spanning_.push_back(&windowed->spans_entities);
      if (!CanSpan({{&rel}}) || !may_span_(rel, *windowed))
        plan_.Refuse(WindowObstacle(*windowed), column->part);
    }
    return input;
  }

  Proof Prove(Rel& rel, SetOperation& operation) {
    const auto& [left, right] = operation.sides;
    const std::array sides{Prove(*left), Prove(*right)};
    const Sources assumed = bms_union(sides[0].assumed, sides[1].assumed);
    const auto is_settled = [&](std::size_t side) {
      return sides[side].is_bound || !HasFacts(*operation.sides[side]);
    };
    if (plan_.takes_steps && is_settled(0) && is_settled(1))
      return {.assumed = assumed, .is_bound = HasFacts(rel)};
    const auto is_entity = [&](const auto& values) {
      return HoldsAll(*left, EntityOf(plan_, std::get<0>(values))) &&
             HoldsAll(*right, EntityOf(plan_, std::get<1>(values)));
    };
    const bool only_appends =
        plan_.takes_steps && operation.is_union_all() && HasFacts(*left) && HasFacts(*right);
    if (!only_appends &&
        std::ranges::none_of(std::views::zip(Each(operation.values[0]), Each(operation.values[1])),
                             is_entity))
      plan_.Refuse("a subquery that doesn't select the entity", rel.part);
    return {.assumed = assumed};
  }

  // It is closed, so whatever the second side is bound to is the first side's entity.
  Proof Prove(Rel& rel, Recursion& recursion) {
    const auto& [first, later] = recursion.sides;
    Prove(*first);
    if ((!Prove(*later).is_bound && HasFacts(*later)) || !HasFacts(*first))
      plan_.Refuse(kUntiedRecursion, rel.part);
    return {};
  }

  Proof Prove(Rel& rel, FullJoin& join) {
    const auto& [left, right] = join.sides;
    const std::array sides{Prove(*left), Prove(*right)};
    const auto ties_sides = [&](Node* condition) {
      const std::optional<Tie> tie = TieOf(plan_, condition);
      return tie && tie->Links(*left, *right);
    };
    // The rows of a list that nobody matches are given to one entity that stands for nobody.
    const bool is_local = HasFacts(*left) != HasFacts(*right)
                              ? CanSpan({{&rel}})
                              : std::ranges::any_of(Each(join.on), ties_sides) &&
                                    (plan_.takes_steps || list_length(join.on) == 1);
    if (!is_local || sides[0].is_bound || sides[1].is_bound) plan_.Refuse(kOuterJoin, rel.part);
    return {.assumed = bms_union(sides[0].assumed, sides[1].assumed)};
  }

  Proof Prove(Rel& rel, Join& join) {
    const JoinProof result = ProveJoin(
        rel, [&](Rel& member) { return Prove(member); },
        [&](Node* condition) { return TieOf(plan_, condition); });
    Vector<Rel*> so_far;
    bool has_facts = false;
    for (Join::Member& member : join.members) {
      so_far.push_back(member.rows);
      if (&member == result.spanning ? !CanSpan(so_far, member.on)
                                     : member.is_optional && !has_facts && !plan_.takes_steps)
        plan_.Refuse(kOuterJoin, rel.part);
      has_facts = has_facts || HasFacts(*member.rows);
    }
    if (result.obstacle != nullptr) plan_.Refuse(result.obstacle, rel.part);
    if (result.spanning != nullptr) spanning_.push_back(&result.spanning->spans_entities);
    return result.proof;
  }

  // What spans entities is computed once, so it mustn't depend on any row outside it.
  [[nodiscard]] bool CanSpan(std::span<Rel* const> rels, List* conditions = NIL) const {
    return plan_.takes_steps && IsClosed(plan_, rels, AsNode(conditions));
  }

  void DropTies(List*& conditions) {
    for (Node* condition : Each(std::exchange(conditions, NIL))) {
      const std::optional<Tie> tie = TieOf(plan_, condition);
      conditions = list_concat(conditions, tie ? tie->rest : ListOf(condition));
    }
  }

  bool HasOwnEntity(const Rel& rel, const List* keys) {
    // Every entity has all the rows that come from no facts.
    if (plan_.takes_steps && !HasFacts(rel)) return true;
    return std::ranges::any_of(Each(keys),
                               [&](Node* key) { return HoldsAll(rel, EntityOf(plan_, key)); });
  }

  Plan& plan_;
  MaySpan may_span_;
  Vector<Rel*> proved_;
  Vector<bool*> spanning_;
};

// Returns whether it found any more.
bool FindGatheredEntities(Plan& plan) {
  bool has_found = false;
  for (Node* condition : Each(AllConditions(plan))) has_found |= TakeEntityFrom(plan, condition);
  for (Rel* rel : plan.rels()) {
    const auto* operation = rel->As<SetOperation>();
    if (operation == nullptr) continue;
    for (const auto& [left, right] :
         std::views::zip(Each(operation->values[0]), Each(operation->values[1])))
      has_found |= TakeEntityFrom(plan, left, right);
  }
  return has_found;
}

}  // namespace

bool FollowsFromTotals(const Windowed& windowed) {
  static constexpr auto kByPlace =
      std::to_array<Oid>({F_NTILE, F_RANK_, F_DENSE_RANK_, F_PERCENT_RANK_, F_CUME_DIST_});
  const auto* total = As<Aggref>(windowed.call);
  if (total == nullptr)
    return std::ranges::contains(kByPlace, As<WindowFunc>(windowed.call)->winfnoid);
  return StatisticOf(*total) && total->aggfnoid != F_ANY_VALUE && !AddsIntervals(*total) &&
         windowed.window->frame == WindowSpec::Frame::kWholePartition;
}

void GiveEntitiesToLists(Plan& plan) {
  for (bool searches = plan.takes_steps; searches;) searches = FindGatheredEntities(plan);
}

void TieEntities(Plan& plan, Rel& rel, std::span<Column* const> columns, MaySpan may_span) {
  Ties ties(plan, may_span);
  ties.ProveAll(rel, columns);
  if (!plan.failed()) ties.Apply();
}

bool CanTieEntities(const Plan& plan, Rel& rel, std::span<Column* const> columns,
                    MaySpan may_span) {
  Plan trial = plan;
  Ties(trial, may_span).ProveAll(rel, columns);
  return !trial.failed();
}

void TieEntities(Plan& plan) {
  GiveEntitiesToLists(plan);
  TieEntities(plan, *plan.root, plan.columns(),
              [](Rel& /*rel*/, const Windowed& windowed) { return FollowsFromTotals(windowed); });
}

}  // namespace shellcube::postgres::logical
