// All of an entity's facts are in one slice, so a plan can run there if every scan in it is of the
// same entity. That holds if equalities of entities connect all its scans, and no operator mixes
// the rows of two entities.
#include "postgres/logical/passes.h"

namespace shellcube::postgres::logical {
namespace {

constexpr const char* kOuterJoin = "an outer join";

class Ties {
 public:
  explicit Ties(Plan& plan) : plan_(plan) {}

  // Returns Facts outside `rel` whose entity all its rows are of, if its conditions name any.
  Rel* Prove(Rel& rel) {
    check_stack_depth();
    rel.is_local = true;
    return std::visit([&](auto& op) { return Prove(rel, op); }, rel.op);
  }

 private:
  static Rel* Prove(Rel& /*rel*/, Facts& /*facts*/) { return nullptr; }
  static Rel* Prove(Rel& /*rel*/, Gathered& /*gathered*/) { return nullptr; }
  Rel* Prove(Rel& /*rel*/, Derived& derived) { return Prove(*derived.input); }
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
      const auto* windowed = column->As<Windowed>();
      if (windowed != nullptr && outer == nullptr &&
          !HasOwnEntity(rel, windowed->window->partition))
        plan_.Refuse(WindowObstacle(*windowed), column->part);
    }
    return outer;
  }

  Rel* Prove(Rel& rel, SetOperation& operation) {
    for (const auto& [side, value] : std::views::zip(operation.sides, operation.values)) {
      Prove(*side);
      if (!HasOwnEntity(*side, ListOf(value)))
        plan_.Refuse("a subquery that doesn't select the entity", rel.part);
    }
    return nullptr;
  }

  Rel* Prove(Rel& rel, FullJoin& join) {
    const auto& [left, right] = join.sides;
    const auto tie = list_length(join.on) == 1 ? plan_.TieOf(Nth(join.on, 0)) : std::nullopt;
    const auto links = [&](Rel* a, Rel* b) { return Holds(*left, a) && Holds(*right, b); };
    if (Prove(*left) != nullptr || Prove(*right) != nullptr || !tie ||
        (!links(tie->first, tie->second) && !links(tie->second, tie->first))) {
      plan_.Refuse(kOuterJoin, rel.part);
    }
    join.on = NIL;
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
          if (Holds(*member.rows, a) != Holds(*member.rows, b)) other = a;
        });
        if (required.empty() || (other == nullptr && HasFacts(*member.rows)))
          plan_.Refuse(kOuterJoin, rel.part);
      } else if (HasFacts(*member.rows)) {
        required.push_back(member.rows);
        if (other != nullptr) tie(member.rows, other);
      }
    }
    TakeTies(join.conditions, tie);
    if (std::ranges::any_of(required,
                            [&](Rel* rows) { return set_of(rows) != set_of(required.front()); }))
      plan_.Refuse("a join of facts to facts that isn't on the entity", rel.part);
    return outer;
  }

  void TakeTies(List*& conditions, absl::FunctionRef<void(Rel*, Rel*)> use) {
    for (Node* condition : Each(std::exchange(conditions, NIL))) {
      if (const auto tie = plan_.TieOf(condition)) {
        use(tie->first, tie->second);
      } else {
        conditions = lappend(conditions, condition);
      }
    }
  }

  bool HasOwnEntity(const Rel& rel, const List* keys) {
    return std::ranges::any_of(Each(keys),
                               [&](Node* key) { return Holds(rel, plan_.EntityOf(key)); });
  }

  Plan& plan_;
};

}  // namespace

void TieEntities(Plan& plan) {
  Ties ties(plan);
  // Subqueries come first, since leaving one to PostgreSQL costs less than leaving what holds it.
  for (Column* column : plan.columns()) {
    const auto* subquery = column->As<Subquery>();
    if (subquery != nullptr && ties.Prove(*subquery->rows) == nullptr && HasFacts(*subquery->rows))
      plan.Refuse(kCorrelated, column->part);
  }
  ties.Prove(*plan.root);
}

}  // namespace shellcube::postgres::logical
