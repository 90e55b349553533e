#include "postgres/steps/filters.h"

extern "C" {
#include <nodes/multibitmapset.h>
}

namespace shellcube::postgres {
namespace {

using enum Step::Kind;
using Join = pb::Step::Join;

// The same condition, with each of the step's columns replaced by what `value_of` gives for its
// value. Null if that gives null for any.
Node* BelowStep(Node* condition, const Step& step, absl::FunctionRef<Node*(Node*)> value_of) {
  bool is_possible = true;
  const auto replace = [&](this auto self, Node* node) -> Node* {
    const auto* var = As<Var>(node);
    if (var == nullptr) return MapChildren(node, self);
    const auto columns = Each<Var>(step.columns);
    const auto position =
        std::ranges::find(columns, var->varattno, &Var::varattno) - columns.begin();
    Node* value = value_of(Nth(step.values, static_cast<int>(position)));
    is_possible = is_possible && value != nullptr;
    return value != nullptr ? value : node;
  };
  Node* below = replace(condition);
  return is_possible ? below : nullptr;
}

bool RejectsNullsOf(Node* condition, const Step& side) {
  const List* required = find_nonnullable_vars(condition);
  return AnyColumn(condition, [&](const Var& column) {
    return side.Shows(column) &&
           mbms_is_member(kStepVarno, column.varattno - FirstLowInvalidHeapAttributeNumber,
                          required);
  });
}

bool AddToJoin(Step& join, Node* condition) {
  if (join.join == Join::LEFT && RejectsNullsOf(condition, *join.inputs[1]))
    join.join = Join::INNER;
  if (join.join == Join::FULL || join.join == Join::RECURSIVE) return false;
  for (Step*& input : std::span(join.inputs).first(join.join == Join::INNER ? 2 : 1)) {
    if (!ReadsOnly(condition, *input)) continue;
    // A subquery removes no row that the condition might fail on.
    if (MayFail(condition) && join.join == Join::INNER && input->kind != kJoin) break;
    AddCondition(input, condition);
    return true;
  }
  if (join.join == Join::INNER) join.conditions = lappend(join.conditions, condition);
  return join.join == Join::INNER;
}

// Returns whether it has added the condition within or below the step.
bool AddWithin(Step& step, Node* condition) {
  if (step.kind == kJoin) return AddToJoin(step, condition);
  if (step.kind == kFacts || (step.kind == kGathered && step.entity != InvalidAttrNumber)) {
    step.conditions = lappend(step.conditions, condition);
    return true;
  }
  if (step.kind == kExchange) {
    AddCondition(step.inputs.front(), condition);
    return true;
  }
  if (MayFail(condition)) return false;
  const auto is_partitioned_by = [&](const Var& column) {
    Node* key = AsNode(Shallow(&column));
    return list_member(step.keys, key) && HasOneImage(key);
  };
  Node* below = nullptr;
  switch (step.kind) {
    case kGathered:
      step.conditions = lappend(step.conditions, condition);
      return true;
    case kFilter:
      if (ReadsOnly(AsNode(step.conditions), step))
        return AddWithin(*step.inputs.front(), condition);
      [[fallthrough]];
    case kCompute:
    case kCutoff:
    case kGenerate:
      if (ReadsOnly(condition, *step.inputs.front())) below = condition;
      break;
    case kWindow:
    case kLimit:
      if (!AnyColumn(condition, std::not_fn(is_partitioned_by))) below = condition;
      break;
    case kGroup:
      if (step.keeps_more) break;
      below = BelowStep(condition, step, [](Node* value) {
        return !IsA(value, Aggref) && HasOneImage(value) ? value : nullptr;
      });
      break;
    case kSetOperation:
      if (step.operation != pb::Step::SetOperation::UNION) break;
      for (const auto& [side, input] : std::views::enumerate(step.inputs)) {
        AddCondition(input, BelowStep(condition, step, [&](Node* values) {
                       return Nth(AsList(values), static_cast<int>(side));
                     }));
      }
      return true;
    default:
      break;
  }
  if (below != nullptr) AddCondition(step.inputs.front(), below);
  return below != nullptr;
}

}  // namespace

void AddCondition(Step*& rows, Node* condition) {
  check_stack_depth();
  for (Node* part : Each(Conjuncts(condition))) {
    if (ReadsOnly(part, *rows) && AddWithin(*rows, part)) continue;
    if (rows->kind != kFilter) rows = New<Step>(kFilter, Vector<Step*>{rows});
    rows->conditions = lappend(rows->conditions, part);
  }
}

Step* JoinOf(Join::Kind kind, Step* first, Step* second) {
  Step* join = New<Step>(kJoin, Vector<Step*>{first, second});
  join->join = kind;
  if (second->kind == kFilter && kind != Join::FULL) {
    join->conditions = second->conditions;
    join->inputs.back() = second->inputs.front();
  }
  return join;
}

}  // namespace shellcube::postgres
