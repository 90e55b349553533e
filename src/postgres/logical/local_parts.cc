#include "postgres/logical/local_parts.h"

#include "postgres/logical/entities.h"
#include "postgres/logical/reach.h"

namespace shellcube::postgres::logical {
namespace {

class Finder {
 public:
  Finder(Plan& plan, MaySpan may_span) : plan_(plan), may_span_(may_span) {}

  LocalParts Find() && {
    Visit(plan_.root);
    // A subquery's column comes after those of the subqueries in it.
    for (Column* column : plan_.columns() | std::views::reverse) {
      auto* subquery = column->As<Subquery>();
      const auto has_it = [&](const LocalPart& part) {
        return std::ranges::contains(part.subqueries, column);
      };
      if (subquery == nullptr || std::ranges::any_of(found_.parts, has_it)) continue;
      found_.other_subqueries.push_back(column);
      Visit(subquery->rows);
    }
    return std::move(found_);
  }

 private:
  // Its subqueries, if it is local.
  std::optional<Vector<Column*>> AsLocal(Rel& rel) {
    Reach reach(plan_);
    reach.Add(rel);
    if (!reach.is_closed() || !CanTieEntities(plan_, rel, reach.subqueries, may_span_))
      return std::nullopt;
    return reach.subqueries;
  }

  void Visit(Rel*& rel) {
    check_stack_depth();
    if (!HasFacts(*rel)) return;
    if (const auto subqueries = AsLocal(*rel))
      return found_.parts.push_back({rel, &rel, *subqueries});
    std::visit(
        [&](auto& op) {
          if constexpr (requires { op.input; }) Visit(op.input);
          if constexpr (requires { op.sides; }) {
            for (Rel*& side : op.sides) Visit(side);
          }
          if constexpr (requires { op.members; }) {
            for (std::size_t first = 0; first < op.members.size(); ++first) Nest(*rel, first);
            for (std::size_t member = 0; member < op.members.size(); ++member)
              Visit(op.members[member].rows);
          }
        },
        rel->op);
  }

  bool MayRepeatEntities(Rel& rel) {
    const auto* group = rel.As<Group>();
    const auto* first = rel.As<First>();
    const Vector<Rel*> inputs = InputsOf(rel);
    if (group == nullptr && first == nullptr)
      return inputs.size() == 1 ? MayRepeatEntities(*inputs.front())
                                : rel.As<Gathered>() == nullptr;
    return !std::ranges::all_of(Each(group != nullptr ? group->keys : first->partition),
                                [&](Node* key) { return EntityOf(plan_, key) != nullptr; });
  }

  // The required members from `first` on that are tied to that one. Two that multiply each other
  // aren't joined sooner than was written, since the members before them may leave few rows.
  Vector<Join::Member> TiedTo(const Join& join, std::size_t first) {
    Vector<Join::Member> tied{join.members[first]};
    const auto repeats = [&](const Join::Member& member) {
      return MayRepeatEntities(*member.rows);
    };
    const bool leads =
        std::ranges::none_of(join.members | std::views::take(first),
                             [](const Join::Member& member) { return HasFacts(*member.rows); });
    for (std::size_t before = 0; std::exchange(before, tied.size()) != tied.size();) {
      for (Node* condition : Each(join.conditions)) {
        const std::optional<Tie> tie = TieOf(plan_, condition);
        if (!tie) continue;
        for (const Join::Member& member : join.members | std::views::drop(first)) {
          const auto is_linked = [&](const Join::Member& other) {
            return tie->Links(*member.rows, *other.rows);
          };
          if (!member.is_optional &&
              !std::ranges::contains(tied, member.rows, &Join::Member::rows) &&
              std::ranges::any_of(tied, is_linked) &&
              (leads || !repeats(member) || std::ranges::none_of(tied, repeats))) {
            tied.push_back(member);
          }
        }
      }
    }
    return tied;
  }

  void Nest(Rel& rel, std::size_t first) {
    if (rel.As<Join>()->members[first].is_optional ||
        !HasFacts(*rel.As<Join>()->members[first].rows))
      return;
    Rel& nested = *plan_.Add(Join{.members = TiedTo(*rel.As<Join>(), first)}, rel.part);
    List* with_subqueries = NIL;
    for (Node* condition : Each(list_copy(rel.As<Join>()->conditions))) {
      Reach reach(plan_);
      reach.Add(condition);
      const bool has_subquery = !reach.subqueries.empty();
      if (reach.draws) continue;  // It draws for each row of the whole join.
      for (Rel* member : InputsOf(nested)) reach.Add(*member);
      List*& conditions = has_subquery ? with_subqueries : nested.As<Join>()->conditions;
      if (reach.is_closed()) conditions = lappend(conditions, condition);
    }
    if (!AsLocal(nested)) {
      nested.op = Join{};
      return;
    }
    for (Node* condition : Each(with_subqueries)) {
      List* before = nested.As<Join>()->conditions;
      nested.As<Join>()->conditions = lappend(list_copy(before), condition);
      if (!AsLocal(nested)) nested.As<Join>()->conditions = before;
    }
    Join& join = *rel.As<Join>();
    join.conditions = list_difference_ptr(join.conditions, nested.As<Join>()->conditions);
    join.members[first].rows = &nested;
    std::erase_if(join.members, [&](const Join::Member& member) {
      return member.rows != &nested && Holds(nested, member.rows);
    });
  }

  Plan& plan_;
  MaySpan may_span_;
  LocalParts found_;
};

}  // namespace

bool LocalParts::Holds(const Rel& rel) const {
  const auto has_it = [&](Column* column) {
    return logical::Holds(*column->As<Subquery>()->rows, &rel);
  };
  return std::ranges::any_of(parts, [&](const LocalPart& part) {
    return logical::Holds(*part.rel, &rel) || std::ranges::any_of(part.subqueries, has_it);
  });
}

LocalParts FindLocalParts(Plan& plan, MaySpan may_span) { return Finder(plan, may_span).Find(); }

}  // namespace shellcube::postgres::logical
