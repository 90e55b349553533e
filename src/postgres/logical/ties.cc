// All of an entity's facts are in one slice, so a plan can run there if every scan in it is of the
// same entity. That holds if equalities of entities connect all its scans, and no operator mixes
// the rows of two entities.
#include "postgres/logical/ties.h"

#include "postgres/logical/entities.h"
#include "postgres/logical/passes.h"
#include "postgres/logical/sources.h"
#include "postgres/statistic.h"

namespace shellcube::postgres::logical {
namespace {

constexpr const char* kOuterJoin = "an outer join";

class Ties {
 public:
  Ties(Plan& plan, MaySpan may_span) : plan_(plan), may_span_(may_span) {}

  // Returns Facts outside `rel` whose entity all its rows are of, if its conditions name any.
  Rel* Prove(Rel& rel) {
    check_stack_depth();
    rel.is_local = true;
    return std::visit([&](auto& op) { return Prove(rel, op); }, rel.op);
  }

 private:
  static Rel* Prove(Rel& /*rel*/, Facts& /*facts*/) { return nullptr; }
  static Rel* Prove(Rel& /*rel*/, Gathered& /*gathered*/) { return nullptr; }
  static Rel* Prove(Rel& /*rel*/, Generated& /*generated*/) { return nullptr; }
  Rel* Prove(Rel& /*rel*/, Derived& derived) { return Prove(*derived.input); }
  static Rel* Prove(Rel& /*rel*/, Exchange& /*exchange*/) { return nullptr; }
  Rel* Prove(Rel& /*rel*/, Sort& sort) { return Prove(*sort.input); }

  Rel* Prove(Rel& rel, Group& group) {
    Rel* outer = Prove(*group.input);
    if (outer == nullptr && !HasOwnEntity(rel, group.keys))
      plan_.Refuse("a subquery that isn't grouped by the entity", rel.part);
    return outer;
  }

  Rel* Prove(Rel& rel, First& first) {
    Rel* outer = Prove(*first.input);
    if (outer == nullptr && !HasOwnEntity(rel, first.partition))
      plan_.Refuse(first.partition == NIL ? "a subquery with LIMIT"
                                          : "the first row of groups of several entities",
                   rel.part);
    return outer;
  }

  Rel* Prove(Rel& rel, Window& window) {
    Rel* outer = Prove(*window.input);
    for (Column* column : rel.columns) {
      auto* windowed = column->As<Windowed>();
      if (windowed == nullptr || outer != nullptr || HasOwnEntity(rel, windowed->window->partition))
        continue;
      windowed->spans_entities = true;
      if (!plan_.takes_steps || !may_span_(rel, *windowed))
        plan_.Refuse(WindowObstacle(*windowed), column->part);
    }
    return outer;
  }

  Rel* Prove(Rel& rel, SetOperation& operation) {
    const auto& [left, right] = operation.sides;
    const std::array outer{Prove(*left), Prove(*right)};
    const auto is_settled = [&](std::size_t side) {
      return outer[side] != nullptr || !HasFacts(*operation.sides[side]);
    };
    if (plan_.takes_steps && is_settled(0) && is_settled(1))
      return outer[0] != nullptr ? outer[0] : outer[1];
    const auto is_entity = [&](const auto& values) {
      return Holds(*left, EntityOf(plan_, std::get<0>(values))) &&
             Holds(*right, EntityOf(plan_, std::get<1>(values)));
    };
    const bool only_appends = plan_.takes_steps && operation.kind == SETOP_UNION &&
                              operation.keeps_repeats && HasFacts(*left) && HasFacts(*right);
    if (!only_appends &&
        std::ranges::none_of(std::views::zip(Each(operation.values[0]), Each(operation.values[1])),
                             is_entity))
      plan_.Refuse("a subquery that doesn't select the entity", rel.part);
    return nullptr;
  }

  Rel* Prove(Rel& rel, FullJoin& join) {
    const auto& [left, right] = join.sides;
    // The rows of a list that nobody matches are given to one entity that stands for nobody.
    if (plan_.takes_steps && HasFacts(*left) != HasFacts(*right)) {
      if (Prove(*left) != nullptr || Prove(*right) != nullptr) plan_.Refuse(kOuterJoin, rel.part);
      return nullptr;
    }
    const auto links = [&](Rel* a, Rel* b) { return Holds(*left, a) && Holds(*right, b); };
    const bool is_alone = list_length(join.on) == 1;
    bool is_tied = false;
    TakeTies(join.on, [&](Rel* a, Rel* b) { is_tied = is_tied || links(a, b) || links(b, a); });
    if (Prove(*left) != nullptr || Prove(*right) != nullptr || !is_tied ||
        (!is_alone && !plan_.takes_steps)) {
      plan_.Refuse(kOuterJoin, rel.part);
    }
    return nullptr;
  }

  Rel* Prove(Rel& rel, Join& join) {
    // The members that have the same number are tied. The last stands for all outer queries.
    Vector<std::size_t> sets(join.members.size() + 1);
    std::ranges::iota(sets, 0);
    Rel* outer = nullptr;
    const auto set_of = [&](Rel* facts) {
      const auto member = std::ranges::find_if(
          join.members, [&](const Join::Member& each) { return Holds(*each.rows, facts); });
      return sets[static_cast<std::size_t>(member - join.members.begin())];
    };
    const auto tie = [&](Rel* a, Rel* b) {
      if (Holds(rel, a) != Holds(rel, b)) outer = Holds(rel, a) ? b : a;
      const std::size_t from = set_of(a);
      std::ranges::replace(sets, from, set_of(b));
    };
    Vector<Rel*> required;
    for (Join::Member& member : join.members) {
      Rel* other = Prove(*member.rows);
      if (member.is_optional) {
        TakeTies(member.on, [&](Rel* a, Rel* b) {
          if (Holds(*member.rows, a) != Holds(*member.rows, b))
            other = Holds(*member.rows, a) ? b : a;
        });
        // A later tie to its entity holds only where it has a row.
        if (other != nullptr) std::ranges::replace(sets, +set_of(member.rows), +set_of(other));
        member.spans_entities =
            plan_.takes_steps && other == nullptr && required.empty() && HasFacts(*member.rows);
        if (member.spans_entities) required.push_back(member.rows);
        const bool has_facts = HasFacts(*member.rows);
        if (!member.spans_entities && (has_facts ? other == nullptr || required.empty()
                                                 : required.empty() && !plan_.takes_steps))
          plan_.Refuse(kOuterJoin, rel.part);
      } else if (HasFacts(*member.rows)) {
        required.push_back(member.rows);
        if (other != nullptr) tie(member.rows, other);
      }
    }
    TakeTies(join.conditions, tie);
    if (std::ranges::any_of(required,
                            [&](Rel* rows) { return set_of(rows) != set_of(required.front()); }))
      plan_.Refuse(kUntiedJoin, rel.part);
    // One that is tied only to an outer query says nothing of the rows that it is joined to.
    const auto is_apart = [&](const Join::Member& member) {
      return member.is_optional && HasFacts(*member.rows) &&
             set_of(member.rows) != set_of(required.front());
    };
    if (!required.empty() && std::ranges::any_of(join.members, is_apart))
      plan_.Refuse(kOuterJoin, rel.part);
    return outer;
  }

  void TakeTies(List*& conditions, absl::FunctionRef<void(Rel*, Rel*)> use) {
    for (Node* condition : Each(std::exchange(conditions, NIL))) {
      const std::optional<Tie> tie = TieOf(plan_, condition);
      if (tie) use(tie->first, tie->second);
      conditions = list_concat(conditions, tie ? tie->rest : ListOf(condition));
    }
  }

  bool HasOwnEntity(const Rel& rel, const List* keys) {
    // Every entity has all the rows that come from no facts.
    if (plan_.takes_steps && !HasFacts(rel)) return true;
    return std::ranges::any_of(Each(keys),
                               [&](Node* key) { return Holds(rel, EntityOf(plan_, key)); });
  }

  Plan& plan_;
  MaySpan may_span_;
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
  // Subqueries come first, since leaving one to PostgreSQL costs less than leaving what holds it.
  for (Column* column : columns) {
    const auto* subquery = column->As<Subquery>();
    if (subquery != nullptr && ties.Prove(*subquery->rows) == nullptr && HasFacts(*subquery->rows))
      plan.Refuse(kCorrelated, column->part);
  }
  ties.Prove(rel);
  if (!HasFacts(rel)) plan.Refuse("a query of no facts", {});
}

// It tries, and puts back all that trying has changed.
bool CanTieEntities(const Plan& plan, Rel& rel, std::span<Column* const> columns,
                    MaySpan may_span) {
  Vector<Rel::Op> operators;
  for (const Rel* each : plan.rels()) operators.push_back(each->op);
  Plan trial = plan;
  TieEntities(trial, rel, columns, may_span);
  for (const auto& [each, op] : std::views::zip(plan.rels(), operators)) each->op = op;
  for (Column* column : plan.columns()) {
    if (auto* windowed = column->As<Windowed>()) windowed->spans_entities = false;
  }
  return !trial.failed();
}

void TieEntities(Plan& plan) {
  GiveEntitiesToLists(plan);
  TieEntities(plan, *plan.root, plan.columns(),
              [](Rel& /*rel*/, const Windowed& windowed) { return FollowsFromTotals(windowed); });
}

}  // namespace shellcube::postgres::logical
