// Sources, joins, groups, limits and set operations.
#include "postgres/compile/operand.h"
#include "postgres/logical/growth.h"
#include "postgres/plan/joined_table.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/tables.h"
#include "postgres/statistic.h"
#include "postgres/steps/lowering.h"

namespace shellcube::postgres::logical {
namespace {

using enum Step::Kind;
using JoinKind = pb::Step::Join;

Var* FieldOf(const Column& column, int varno, AttrNumber attribute) {
  Var* field = WithVarno(*column.reference, varno);
  field->varattno = field->varattnosyn = attribute;
  return field;
}

Step* InnerJoin(Step* first, Step* second) {
  if (second->kind == kOneRow) return first;
  if (first->kind == kOneRow && second->HasSource()) return second;
  if (second->kind == kGenerate && second->inputs.front()->kind == kOneRow) {
    second->inputs.front() = first;
    return second;
  }
  // The nodes look up rows that every entity has, and don't repeat them for each.
  if (!first->HasSource() && second->HasSource() && !DependsOn(*second, *first))
    std::swap(first, second);
  return JoinOf(JoinKind::INNER, first, second);
}

}  // namespace

Step* StepLowering::RowsOf(Rel& rel) {
  check_stack_depth();
  const Part around = std::exchange(part_, rel.part);
  if (!rel.is_local) Refuse("a subquery that isn't tied to the entity");
  Step* rows = plan_.failed() ? NewStep(kOneRow)
                              : std::visit([&](const auto& op) { return RowsOf(rel, op); }, rel.op);
  if (rel.expected_rows != 0) rows->expected_rows = rel.expected_rows;
  part_ = around;
  return rows;
}

Step* StepLowering::RowsOf(Rel& rel, const Facts& facts) {
  Step* scan = NewStep(kFacts);
  scan->table = facts.table;
  for (Column* column : rel.columns)
    ValueOf(*column) =
        Define(*scan, AsNode(FieldOf(*column, kFactsVarno, column->As<Stored>()->attribute)));
  return scan;
}

Step* StepLowering::RowsOf(Rel& rel, const Gathered& gathered) {
  Step* step = NewStep(kGathered);
  Vector<Column*> columns = rel.columns;
  const auto attribute_of = [](Column* column) { return column->As<Stored>()->attribute; };
  std::ranges::sort(columns, {}, [&](Column* column) {
    return attribute_of(column) != gathered.entity ? attribute_of(column) : 0;
  });
  if (gathered.entity != InvalidAttrNumber) step->entity = 1;
  List* fields = NIL;
  for (Column* column : columns) {
    fields = lappend(fields, FieldOf(*column, 1, attribute_of(column)));
    ValueOf(*column) = Define(
        *step, AsNode(FieldOf(*column, kFactsVarno, static_cast<AttrNumber>(list_length(fields)))));
  }
  Query* rows = Copy(gathered.source);
  const bool is_supplied = step->HasSource() && !gathered.is_small_table &&
                           ReadsLargeTable(AsNode(rows)) && !ReachesOut(AsNode(rows)) &&
                           IsRepeatable(AsNode(rows));
  if (!is_supplied) {
    step->source = ArgumentFor(ArraySubquery(Selecting(*rows, RowOf(fields), gathered.filter)),
                               plan_.arguments);
    return step;
  }
  rows->targetList = NIL;
  for (AttrNumber number = 1; Node* field : Each(fields))
    rows->targetList = lappend(rows->targetList,
                               makeTargetEntry(AsExpr(field), number++, pstrdup("element"), false));
  step->number = Intern(supplied_, rows);
  return step;
}

Step* StepLowering::RowsOf(Rel& rel, const Generated& generated) {
  const FuncExpr& call = *generated.call;
  if (call.funcid >= FirstGenbkiObjectId || call.funcvariadic)
    Refuse(psprintf("the set-returning function %s()", get_func_name(call.funcid)));
  Step* step = NewStep(kGenerate, {NewStep(kOneRow)});
  step->function = call.funcid;
  step->collation = call.inputcollid;
  step->keys = AsList(Value(AsNode(call.args), step->inputs.front()));
  Node* value = Define(*step, NullLike(AsNode(generated.call)));
  for (Column* column : rel.columns) ValueOf(*column) = value;
  return step;
}

Step* StepLowering::RowsOf(Rel& rel, const Derived& derived) {
  constexpr std::int64_t kMostGrowth = 500;
  Step* rows = RowsOf(*derived.input);
  for (Column* column : rel.columns) {
    Node* value = Value(AsNode(column->reference), rows);
    const auto* passed = column->As<Passed>();
    if (passed == nullptr || !HasMultiplied(passed->value, value, kMostGrowth) ||
        !ReadsOnly(value, *rows))
      continue;
    rows = NewStep(kCompute, {rows});
    ValueOf(*column) = Define(*rows, value);
  }
  if (derived.is_copy) exchanges_.NoteCopy(*rows);
  return rows;
}

bool StepLowering::IsLowered(Node* expression) {
  Column* column = plan_.ColumnOf(expression);
  if (column == nullptr)
    return !AnyChild(expression, [&](Node* child) { return !IsLowered(child); });
  const auto* outer = column->As<Outer>();
  return outer != nullptr ? IsLowered(outer->value) : ValueOf(*column) != nullptr;
}

// Those without subqueries go first, and leave fewer rows for the others.
void StepLowering::AddConditions(const List* conditions, Step*& rows) {
  List* later = NIL;
  for (Node* condition : Each(conditions)) {
    if (IsLowered(condition)) {
      AddCondition(rows, Value(condition, rows));
    } else {
      later = lappend(later, condition);
    }
  }
  for (Node* condition : Each(later)) {
    const bool is_negated = is_notclause(condition);
    Column* column = plan_.ColumnOf(is_negated ? AsNode(get_notclausearg(condition)) : condition);
    const bool is_new_test = column != nullptr && ValueOf(*column) == nullptr &&
                             column->As<Subquery>() != nullptr &&
                             column->As<Subquery>()->value == nullptr;
    if (is_new_test) {
      Step* tested = RowsOf(*column->As<Subquery>()->rows);
      rows = JoinOf(is_negated ? JoinKind::ANTI : JoinKind::SEMI, rows, tested);
    } else {
      Node* lowered = Value(condition, rows);
      AddCondition(rows, lowered);
    }
  }
}

void StepLowering::AddNullable(Rel& join, const Rel* side, Step*& rows) {
  for (Column* column : join.columns) {
    const auto* nullable = column->As<Nullable>();
    if (nullable == nullptr || nullable->side != side) continue;
    Node* value = Value(nullable->value, rows);
    ValueOf(*column) = WhereFound(value, rows);
  }
}

Step* StepLowering::ListJoin(Step* list, Step* facts) {
  Step* join = JoinOf(JoinKind::INNER, list, facts);
  if (list->kind != kGathered || DependsOn(*join->inputs.back(), *list))
    Refuse("an outer join from a list to facts");
  std::ranges::reverse(join->inputs);
  join->join = JoinKind::FULL;
  join->keeps_more = true;
  return join;
}

Step* StepLowering::RowsOf(Rel& rel, const Join& join) {
  Step* rows = nullptr;
  for (const Join::Member& member : join.members) {
    Step* next = RowsOf(*member.rows);
    if (member.is_optional) {
      AddConditions(member.on, next);
      AddNullable(rel, member.rows, next);
      rows = member.spans_entities ? ListJoin(rows, next) : JoinOf(JoinKind::LEFT, rows, next);
    } else if (rows == nullptr) {
      rows = next;
    } else {
      rows = InnerJoin(rows, next);
      if (rel.ignores_repeats) repeating_joins_.push_back(rows);
    }
  }
  if (rows == nullptr) rows = NewStep(kOneRow);
  AddConditions(join.conditions, rows);
  return rows;
}

Step* StepLowering::RowsOf(Rel& rel, const FullJoin& join) {
  std::array sides{RowsOf(*join.sides[0]), RowsOf(*join.sides[1])};
  for (const auto& [side, rows] : std::views::zip(join.sides, sides)) AddNullable(rel, side, rows);
  const bool has_list = !is_exchanged_ && (!HasFacts(*join.sides[0]) || !HasFacts(*join.sides[1]));
  if (has_list && !HasFacts(*join.sides[0])) std::ranges::reverse(sides);
  Step* full = JoinOf(JoinKind::FULL, sides[0], sides[1]);
  full->keeps_more = full->keeps_first = has_list;
  if (full->keeps_more && sides[1]->kind != kGathered) Refuse("an outer join from a list to facts");
  Step* above = full;
  full->conditions = AsList(Value(AsNode(join.on), above));
  if (above != full) Refuse("a subquery in a full join");
  return full;
}

List* StepLowering::Keys(const List* keys, Step*& rows) {
  List* lowered = NIL;
  for (Node* key : Each(keys)) {
    const std::optional<EntityValue> entity = AsEntity(plan_, key);
    if (is_exchanged_ || !entity || entity->nulls != EntityValue::Nulls::kNever)
      Intern(lowered, Value(key, rows));
  }
  return lowered;
}

void StepLowering::AddOrder(std::span<const SortKey> order, Step& step) {
  for (const auto& [key, clause] : order) {
    if (!IsDefaultOrder(*clause, exprType(key))) Refuse("such an order");
    Node* lowered = Value(key, step.inputs.front());
    const bool is_idle = list_member(step.keys, lowered) ||
                         (step.kind != kAcross && Keys(ListOf(key), step.inputs.front()) == NIL);
    if (is_idle && order.size() > 1) continue;
    step.order = lappend(step.order, lowered);
    step.directions = lappend(step.directions, Shallow(clause));
  }
}

Step* StepLowering::RowsOf(Rel& rel, const Group& group) {
  Step* step = NewStep(kGroup, {RowsOf(*group.input)});
  Step*& input = step->inputs.front();
  step->keeps_more = group.keys == NIL;
  for (Node* key : Each(Keys(group.keys, input))) {
    if (DependsOnFacts(key)) Define(*step, key);
  }
  for (Column* column : rel.columns) {
    if (const auto* aggregated = column->As<Aggregated>()) {
      const Part around = std::exchange(part_, column->part);
      ValueOf(*column) = AddAggregate(*As<Aggref>(Value(AsNode(aggregated->call), input)), *step);
      part_ = around;
      continue;
    }
    Node* key = Value(column->As<Passed>()->value, input);
    const auto keys = Each(step->values);
    const auto found = std::ranges::find_if(keys, [&](Node* known) { return equal(known, key); });
    if (found != keys.end()) {
      ValueOf(*column) = Nth(step->columns, static_cast<int>(found - keys.begin()));
    } else {
      ValueOf(*column) = DependsOnFacts(key) ? Define(*step, AsNode(AnyValueOf(key)), key) : key;
    }
  }
  return step;
}

Step* StepLowering::RowsOf(Rel& rel, const First& first) {
  Step* step = NewStep(kLimit, {RowsOf(*first.input)});
  step->keys = Keys(first.partition, step->inputs.front());
  AddOrder(first.order, *step);
  step->count = first.count;
  step->offset = first.offset;
  step->keeps_more = first.keeps_ties;
  for (Column* column : rel.columns) Value(AsNode(column->reference), step);
  return step;
}

// Several columns may be one value, which an outer join has made NULL for some of them.
Step* StepLowering::RowsOf(Rel& /*rel*/, const Local& local) {
  is_exchanged_ = false;
  Step* rows = RowsOf(*local.input);
  is_exchanged_ = true;
  if (!rows->HasSource()) Refuse("a query of no facts");
  Exchanges::Key entity;
  for (Column* column : plan_.columns()) {
    if (column->owner == nullptr || ValueOf(*column) == nullptr ||
        !Holds(*local.input, column->owner))
      continue;
    const std::optional<EntityValue> value = AsEntity(plan_, AsNode(column->reference));
    if (!value) continue;
    Intern(value->nulls == EntityValue::Nulls::kAnywhere ? entity.or_null : entity.always,
           ValueOf(*column));
  }
  entity.always = list_difference(entity.always, entity.or_null);
  return exchanges_.MarkLocal(rows, entity);
}

Step* StepLowering::RowsOf(Rel& rel, const Recursion& recursion) {
  if (is_exchanged_) Refuse(kUntiedRecursion);
  Step* first = NewStep(kCompute, {RowsOf(*recursion.sides[0])});
  for (const auto& [column, value] : std::views::zip(rel.columns, Each(recursion.values[0])))
    ValueOf(*column) =
        Define(*first, Value(value, first->inputs.front()), AsNode(column->reference));
  Step* join = NewStep(kJoin, {first, RowsOf(*recursion.sides[1])});
  join->join = JoinKind::RECURSIVE;
  for (const auto& [column, value] : std::views::zip(rel.columns, Each(recursion.values[1]))) {
    join->keys = lappend(join->keys, column->As<Carried>()->entity != nullptr
                                         ? ValueOf(*column)
                                         : Value(value, join->inputs.back()));
  }
  return join;
}

Step* StepLowering::RowsOf(Rel& /*rel*/, const Sort& /*sort*/) {
  Refuse("what follows the order of a subquery");
  return NewStep(kOneRow);
}

Step* StepLowering::RowsOf(Rel& rel, const SetOperation& operation) {
  Step* step = NewStep(kSetOperation, {RowsOf(*operation.sides[0]), RowsOf(*operation.sides[1])});
  const bool is_union = operation.kind == SETOP_UNION;
  if (!is_union) {
    step->operation = operation.kind == SETOP_EXCEPT ? pb::Step::SetOperation::EXCEPT
                                                     : pb::Step::SetOperation::INTERSECT;
  }
  // A group removes a union's repeats, since it knows the values that are equal but differ.
  step->keeps_more = operation.keeps_repeats || is_union;
  Step* group = is_union && !operation.keeps_repeats ? NewStep(kGroup, {step}) : nullptr;
  for (Column* column : rel.columns) {
    Node* like = AsNode(column->reference);
    List* sides = NIL;
    for (const auto& [values, input] : std::views::zip(operation.values, step->inputs)) {
      Node* value = Nth(values, column->position - 1);
      const bool sorts_alike =
          exprCollation(value) == exprCollation(like) ||
          (SortsBytewise(exprCollation(value)) && SortsBytewise(exprCollation(like)));
      if (!sorts_alike || (!is_union && !HasOneImage(like) && exprType(like) != FLOAT8OID))
        Refuse("a set operation on such values");
      sides = lappend(sides, Value(value, input));
    }
    Node* value = Define(*step, AsNode(sides), like);
    ValueOf(*column) = group != nullptr ? Define(*group, value) : value;
  }
  return group != nullptr ? group : step;
}

}  // namespace shellcube::postgres::logical
