// The passes that go from the top down, telling each operator what its reader needs.
#include "postgres/logical/entities.h"
#include "postgres/logical/passes.h"
#include "postgres/statistic.h"

namespace shellcube::postgres::logical {
namespace {

template <class Test>
bool AnyAggregate(const Rel& rel, Test test) {
  return std::ranges::any_of(rel.columns, [&](Column* column) {
    const auto* aggregated = column->As<Aggregated>();
    return aggregated != nullptr && test(*aggregated->call);
  });
}

// Whether it neither counts its inputs' rows nor chooses among them.
bool PassesRowsOn(Rel& rel) {
  return rel.As<Derived>() != nullptr || rel.As<Join>() != nullptr ||
         rel.As<FullJoin>() != nullptr || rel.As<Sort>() != nullptr || rel.As<Local>() != nullptr;
}

// One by the entity alone is kept, since a row for each entity is cheaper than its facts.
bool OnlyRemovesRepeats(Plan& plan, const Rel& rel, const Group& group) {
  return std::ranges::any_of(Each(group.keys),
                             [&](Node* key) {
                               return contain_var_clause(key) && EntityOf(plan, key) == nullptr;
                             }) &&
         std::ranges::all_of(rel.columns, [](Column* column) {
           return column->As<Passed>() != nullptr && HasOneImage(AsNode(column->reference));
         });
}

// Whether a condition is "its entity IS NULL", which no row of the optional member passes.
bool KeepsOnlyUnmatched(Plan& plan, const Join& join, const Join::Member& member) {
  return std::ranges::any_of(
      Each(member.is_optional ? join.conditions : NIL), [&](Node* condition) {
        const auto* test = As<NullTest>(condition);
        Column* column = test != nullptr && test->nulltesttype == IS_NULL
                             ? plan.ColumnOf(AsNode(test->arg))
                             : nullptr;
        const auto* nullable = column != nullptr ? column->As<Nullable>() : nullptr;
        if (nullable == nullptr || nullable->side != member.rows) return false;
        const std::optional<EntityValue> entity = AsEntity(plan, nullable->value);
        return entity && entity->nulls == EntityValue::Nulls::kNever;
      });
}

void DropRepeats(Plan& plan, Rel& rel, bool ignores) {
  rel.ignores_repeats = ignores;
  if (const auto* join = rel.As<Join>()) {
    for (const Join::Member& member : join->members)
      DropRepeats(plan, *member.rows, ignores || KeepsOnlyUnmatched(plan, *join, member));
    return;
  }
  if (const auto* group = rel.As<Group>()) {
    // Steps may multiply the rows that it would have removed.
    if (ignores && rel.is_local && !plan.takes_steps && OnlyRemovesRepeats(plan, rel, *group))
      rel.op = Derived{group->input};
    ignores = !AnyAggregate(rel, [](const Aggref& call) { return !IgnoresRepeats(call); });
  } else if (const auto* first = rel.As<First>()) {
    ignores = first->count == 1 && first->offset == 0 && (ignores || !first->keeps_ties);
  } else if (const auto* operation = rel.As<SetOperation>()) {
    ignores = !operation->keeps_repeats || (ignores && operation->kind != SETOP_EXCEPT);
  } else if (rel.As<Window>() != nullptr) {
    ignores = ignores && std::ranges::none_of(rel.columns, &Column::As<Windowed>);
  } else if (!PassesRowsOn(rel)) {
    ignores = false;
  }
  for (Rel* input : InputsOf(rel)) DropRepeats(plan, *input, ignores);
}

void Flatten(Rel& rel) {
  if (auto* gathered = rel.As<Gathered>()) gathered->is_flat = true;
  if (const auto* derived = rel.As<Derived>(); derived != nullptr && !derived->is_lateral)
    Flatten(*derived->input);
  const auto* join = rel.As<Join>();
  if (join == nullptr) return;
  for (const Join::Member& member : join->members) {
    if (!member.is_optional || member.rows->As<Gathered>() != nullptr) Flatten(*member.rows);
  }
}

}  // namespace

void DropIdleRepeats(Plan& plan) {
  DropRepeats(plan, *plan.root, plan.reader.ignores_repeats);
  for (Column* column : plan.columns()) {
    if (const auto* subquery = column->As<Subquery>())
      DropRepeats(plan, *subquery->rows, subquery->value == nullptr);
  }
}

void FlattenJoins(Plan& plan) {
  if (plan.reader.allows_flat_joins && !plan.takes_steps) Flatten(*plan.root);
}

}  // namespace shellcube::postgres::logical
