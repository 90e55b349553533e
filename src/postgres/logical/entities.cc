#include "postgres/logical/entities.h"

#include "postgres/compile/operand.h"
#include "postgres/plan/tables.h"

namespace shellcube::postgres::logical {
namespace {

using enum EntityValue::Nulls;

Node* WithoutWidening(Node* node) {
  const auto* cast = As<FuncExpr>(node);
  return cast != nullptr && cast->funcid == F_INT8_INT4 ? Nth(cast->args, 0) : node;
}

bool IsInteger(Node* node) { return ComparisonFamily(exprType(node)) == INT8OID; }

std::optional<EntityValue> OfStored(Plan& plan, Rel& rel, AttrNumber attribute) {
  if (const auto* facts = rel.As<Facts>()) {
    const bool is_entity =
        attribute == (facts->table == plan.table ? plan.Entity() : EntityColumn(facts->table));
    return is_entity ? std::optional(EntityValue{bms_make_singleton(rel.id), kNever})
                     : std::nullopt;
  }
  const auto* gathered = rel.As<Gathered>();
  return gathered != nullptr && gathered->entity == attribute
             ? std::optional(EntityValue{bms_make_singleton(rel.id), kTogether})
             : std::nullopt;
}

std::optional<EntityValue> OfBoth(std::optional<EntityValue> a, std::optional<EntityValue> b) {
  if (!a || !b) return std::nullopt;
  return EntityValue{bms_union(a->sources, b->sources), std::max(a->nulls, b->nulls)};
}

// The first of them that isn't NULL. Each row of a full join has one side or the other.
std::optional<EntityValue> OfFirst(Plan& plan, const List* choices) {
  std::optional<EntityValue> best;
  Rel* join = nullptr;
  std::array<List*, 2> sides{};
  for (Node* choice : Each(choices)) {
    const std::optional<EntityValue> entity = AsEntity(plan, choice);
    if (!entity) return std::nullopt;
    best = best ? EntityValue{bms_union(best->sources, entity->sources),
                              std::min(best->nulls, entity->nulls)}
                : entity;
    Column* column = plan.ColumnOf(WithoutWidening(choice));
    const auto* nullable = column != nullptr ? column->As<Nullable>() : nullptr;
    const auto* full = nullable != nullptr ? column->owner->As<FullJoin>() : nullptr;
    if (full == nullptr || (join != nullptr && join != column->owner)) continue;
    join = column->owner;
    List*& side = sides[nullable->side == full->sides[0] ? 0 : 1];
    side = lappend(side, nullable->value);
  }
  if (join == nullptr) return best;
  const auto either = OfBoth(OfFirst(plan, sides[0]), OfFirst(plan, sides[1]));
  if (either && best) best->nulls = std::min(best->nulls, either->nulls);
  return best;
}

List* Choices(Node* node) {
  const auto* coalesce = As<CoalesceExpr>(WithoutWidening(node));
  if (coalesce == nullptr) return ListOf(node);
  List* choices = NIL;
  for (Node* argument : Each(coalesce->args)) choices = list_concat(choices, Choices(argument));
  return choices;
}

// Follows the expression down to the columns that it only passes on.
bool TakeEntity(Plan& plan, Node* expression) {
  Column* column = plan.ColumnOf(WithoutWidening(expression));
  if (column == nullptr) return false;
  if (const auto* outer = column->As<Outer>()) return TakeEntity(plan, outer->value);
  if (const auto* nullable = column->As<Nullable>()) return TakeEntity(plan, nullable->value);
  if (const auto* passed = column->As<Passed>()) {
    const auto* operation = column->owner->As<SetOperation>();
    const bool has_other =
        operation != nullptr && TakeEntity(plan, Nth(operation->values[1], column->position - 1));
    return TakeEntity(plan, passed->value) || has_other;
  }
  const auto* stored = column->As<Stored>();
  auto* gathered = stored != nullptr ? column->owner->As<Gathered>() : nullptr;
  if (gathered == nullptr || gathered->entity != InvalidAttrNumber) return false;
  gathered->entity = stored->attribute;
  return true;
}

}  // namespace

std::optional<EntityValue> AsEntity(Plan& plan, Node* expression) {
  expression = WithoutWidening(expression);
  if (IsA(expression, CoalesceExpr)) return OfFirst(plan, Choices(expression));
  Column* column = plan.ColumnOf(expression);
  if (column == nullptr) return std::nullopt;
  if (const auto* outer = column->As<Outer>()) return AsEntity(plan, outer->value);
  if (const auto* nullable = column->As<Nullable>()) {
    return AsEntity(plan, nullable->value).transform([](const EntityValue& entity) {
      return EntityValue{entity.sources, kAnywhere};
    });
  }
  if (const auto* passed = column->As<Passed>()) {
    const auto* operation = column->owner->As<SetOperation>();
    if (operation == nullptr) return AsEntity(plan, passed->value);
    return OfBoth(AsEntity(plan, passed->value),
                  AsEntity(plan, Nth(operation->values[1], column->position - 1)));
  }
  if (const auto* carried = column->As<Carried>())
    return carried->entity != nullptr ? AsEntity(plan, carried->entity) : std::nullopt;
  const auto* stored = column->As<Stored>();
  return stored != nullptr ? OfStored(plan, *column->owner, stored->attribute) : std::nullopt;
}

Sources EntityOf(Plan& plan, Node* expression) {
  const std::optional<EntityValue> entity = AsEntity(plan, expression);
  return entity && entity->nulls != kAnywhere ? entity->sources : nullptr;
}

std::optional<Tie> TieOf(Plan& plan, Node* condition) {
  const auto* test = As<BooleanTest>(condition);
  if (test != nullptr && test->booltesttype == IS_NOT_FALSE) {
    const std::optional<Tie> tie = TieOf(plan, AsNode(test->arg));
    return tie && tie->rest == NIL ? tie : std::nullopt;
  }
  const OpExpr* operation = BinaryOperation(condition);
  if (operation != nullptr && IsA(Nth(operation->args, 1), Const)) return std::nullopt;
  const std::optional<Equality> equality = AsEquality(condition);
  if (!equality) return std::nullopt;
  const std::optional<EntityValue> right = AsEntity(plan, Nth(equality->test->args, 1));
  const auto left = right ? AsEntity(plan, Nth(equality->test->args, 0)) : std::nullopt;
  if (!left || !right) return std::nullopt;
  const auto [surer, other] = std::minmax(left->nulls, right->nulls);
  if ((equality->matches_null && surer != kNever && other == kAnywhere) ||
      (other != kNever && !plan.takes_steps))
    return std::nullopt;
  Tie tie{.first = left->sources, .second = right->sources};
  for (const auto& [side, nulls] :
       std::views::zip(Each(equality->test->args), std::array{left->nulls, right->nulls})) {
    if (nulls != kNever) tie.rest = lappend(tie.rest, IsNotNullTest(side));
  }
  if (equality->matches_null && surer != kNever) tie.rest = ListOf(condition);
  return tie;
}

bool TakeEntityFrom(Plan& plan, Node* condition) {
  const std::optional<Equality> equality = AsEquality(condition);
  return equality &&
         TakeEntityFrom(plan, Nth(equality->test->args, 0), Nth(equality->test->args, 1));
}

bool TakeEntityFrom(Plan& plan, Node* left, Node* right) {
  if (!IsInteger(left) || !IsInteger(right)) return false;
  return (AsEntity(plan, left) && TakeEntity(plan, right)) ||
         (AsEntity(plan, right) && TakeEntity(plan, left));
}

}  // namespace shellcube::postgres::logical
