#include "postgres/logical/local_parts.h"

#include "postgres/logical/entities.h"

namespace shellcube::postgres::logical {
namespace {

List* ValuesOf(std::span<const SortKey> order) {
  List* values = NIL;
  for (const SortKey& key : order) values = lappend(values, key.value);
  return values;
}

// Those of its operator and of its columns, in a new list.
List* ExpressionsOf(Rel& rel) {
  List* all = NIL;
  const auto add = [&](const auto& part) {
    if constexpr (requires { part.conditions; }) all = lappend(all, part.conditions);
    if constexpr (requires { part.on; }) all = lappend(all, part.on);
    if constexpr (requires { part.keys; }) all = lappend(all, part.keys);
    if constexpr (requires { part.call; }) all = lappend(all, part.call);
    if constexpr (requires { part.value; }) all = lappend(all, part.value);
    if constexpr (requires { part.values; })
      all = lappend(all, ListOf(part.values[0], part.values[1]));
    if constexpr (requires { part.partition; })
      all = lappend(all, ListOf(part.partition, ValuesOf(part.order)));
  };
  std::visit(add, rel.op);
  if (const auto* join = rel.As<Join>()) std::ranges::for_each(join->members, add);
  for (Column* column : rel.columns) {
    std::visit(add, column->definition);
    if (const auto* windowed = column->As<Windowed>()) add(*windowed->window);
  }
  return all;
}

// All that some operators and expressions read.
class Reach {
 public:
  explicit Reach(const Plan& plan) : plan_(plan) {}

  void Add(Rel& rel) {
    check_stack_depth();
    held_ = bms_add_member(held_, rel.id);
    Add(AsNode(ExpressionsOf(rel)));
    for (Rel* input : InputsOf(rel)) Add(*input);
  }

  void Add(Node* expression) {
    if (expression == nullptr) return;
    Column* column = plan_.ColumnOf(expression);
    if (column == nullptr) return ForEachChild(expression, [&](Node* child) { Add(child); });
    if (column->owner != nullptr) read_ = bms_add_member(read_, column->owner->id);
    if (const auto* outer = column->As<Outer>()) Add(outer->value);
    const auto* subquery = column->As<Subquery>();
    if (subquery == nullptr || std::ranges::contains(subqueries, column)) return;
    subqueries.push_back(column);
    Add(*subquery->rows);
    Add(subquery->value);
  }

  [[nodiscard]] bool is_closed() const { return bms_is_subset(read_, held_); }

  Vector<Column*> subqueries;

 private:
  const Plan& plan_;
  Bitmapset* held_ = nullptr;
  Bitmapset* read_ = nullptr;
};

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

  // The required members from `first` on that are tied to that one.
  Vector<Join::Member> TiedTo(const Join& join, std::size_t first) {
    Vector<Join::Member> tied{join.members[first]};
    const auto has = [&](const Rel* rel) {
      return std::ranges::any_of(
          tied, [&](const Join::Member& member) { return Holds(*member.rows, rel); });
    };
    for (std::size_t before = 0; std::exchange(before, tied.size()) != tied.size();) {
      for (Node* condition : Each(join.conditions)) {
        const std::optional<Tie> tie = TieOf(plan_, condition);
        if (!tie || has(tie->first) == has(tie->second)) continue;
        for (const Join::Member& member : join.members | std::views::drop(first)) {
          if (!member.is_optional && !has(member.rows) &&
              (Holds(*member.rows, tie->first) || Holds(*member.rows, tie->second))) {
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

LocalParts FindLocalParts(Plan& plan, MaySpan may_span) { return Finder(plan, may_span).Find(); }

}  // namespace shellcube::postgres::logical
