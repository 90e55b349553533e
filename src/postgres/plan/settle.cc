#include "postgres/plan/settle.h"

#include "postgres/logical/entities.h"
#include "postgres/logical/estimates.h"
#include "postgres/logical/passes.h"
#include "postgres/lower/lower.h"
#include "postgres/plan/limits.h"
#include "postgres/plan/switches.h"
#include "postgres/plan/tables.h"
#include "postgres/statistic.h"
#include "postgres/steps/lower.h"

namespace shellcube::postgres {

using logical::BindOptions;

bool HasGathered(const logical::Plan& plan) {
  return std::ranges::any_of(plan.rels(), &logical::Rel::As<logical::Gathered>);
}

bool IsOfSmallTable(const logical::Refusal& refusal) {
  return refusal.part.kind == logical::Part::Kind::kSmall;
}

std::optional<Request> Lowered(logical::Plan& plan, const BindOptions& options, Request results) {
  RunPasses(plan);
  results.size = New<logical::ScanSize>(plan, results.keys, results.sets);
  if (!plan.takes_steps) return Lower(plan, results);
  const auto is_sent_to_slices = [](logical::Rel* rel) {
    return rel->As<logical::Gathered>() != nullptr && HasFacts(*rel);
  };
  // Tried first, they must be needed, unless they are forced.
  if (options.is_first_try && (IsEnabled(PlannerPass::kEntityAggregates)
                                   ? std::ranges::none_of(plan.rels(), is_sent_to_slices)
                                   : plan.rels().size() <= 2))
    plan.Refuse(kLeftToOthers, {});
  return LowerToSteps(plan, results);
}

const char* Settle(Query& query, BindOptions options, bool may_take_steps, Attempt use) {
  may_take_steps = may_take_steps && IsEnabled(PlannerPass::kEntitySteps);
  const bool prefers_steps = may_take_steps && (!IsEnabled(PlannerPass::kEntityAggregates) ||
                                                ReadsLargeTable(AsNode(&query)));
  bool has_gathered = false;
  const auto attempt = [&](auto adjust) {
    CHECK_FOR_INTERRUPTS();
    BindOptions adjusted = options;
    adjust(adjusted);
    logical::Plan plan;
    const std::size_t before = MemoryContextMemAllocated(CurrentMemoryContext, false);
    use(plan, adjusted);
    // Each level of a query plans those below it again, and none of that is freed.
    const std::size_t after = MemoryContextMemAllocated(CurrentMemoryContext, false);
    if (after >= before + kSizeableBytes) DrawMemory(after - before);
    has_gathered = HasGathered(plan);
    if (plan.failed()) elog(DEBUG1, "refused: %s", plan.refusal().obstacle);
    return plan.refusal();
  };
  const auto can_leave = [&](const logical::Refusal& refusal) {
    return refusal.part != logical::Part() &&
           !std::ranges::contains(options.left_out, refusal.part, &logical::Refusal::part);
  };
  const auto refusal_of = [&](auto adjust) {
    for (;;) {
      const logical::Refusal refusal = attempt(adjust);
      if (!IsOfSmallTable(refusal) || !can_leave(refusal)) return refusal;
      options.left_out.push_back(refusal);
    }
  };
  const auto succeeds = [&](auto adjust) { return refusal_of(adjust).obstacle == nullptr; };
  const bool ranks = may_take_steps && HasWindows(AsNode(&query));
  const auto repartitions = [&] {
    return IsEnabled(PlannerPass::kRepartition) && IsEnabled(PlannerPass::kTieEntities) &&
           succeeds([](BindOptions& way) { way.takes_steps = way.repartitions = true; });
  };
  for (;;) {
    if (prefers_steps &&
        succeeds([](BindOptions& way) { way.takes_steps = way.is_first_try = true; }))
      return nullptr;
    logical::Refusal refusal = refusal_of([](BindOptions& /*way*/) {});
    if (refusal.obstacle == nullptr) return nullptr;
    if (may_take_steps) {
      if (has_gathered && options.allows_flat_joins &&
          succeeds([](BindOptions& way) { way.allows_flat_joins = false; }))
        return nullptr;
      // Steps can rank across entities too, but only by a few values.
      if (ranks && repartitions()) return nullptr;
      const logical::Refusal general = refusal_of([](BindOptions& way) { way.takes_steps = true; });
      if (general.obstacle == nullptr) return nullptr;
      if (!ranks && repartitions()) return nullptr;
      if (general.obstacle != kLeftToOthers && (can_leave(general) || !can_leave(refusal)))
        refusal = general;
    }
    if (!can_leave(refusal)) return refusal.obstacle;
    // Without that part, another table may be the largest.
    std::erase_if(options.left_out, IsOfSmallTable);
    options.left_out.push_back(refusal);
  }
}

bool SuitsPartialGroups(logical::Plan& plan) {
  const auto only_combines = [](logical::Rel* rel) {
    return rel->As<logical::Facts>() != nullptr || rel->As<logical::Gathered>() != nullptr ||
           rel->As<logical::Join>() != nullptr || rel->As<logical::Derived>() != nullptr ||
           rel->As<logical::SetOperation>() != nullptr;
  };
  const auto needs_steps = [&](logical::Column* column) {
    return column->As<logical::Drawn>() != nullptr || column->As<logical::Subquery>() != nullptr ||
           AsEntity(plan, AsNode(column->reference));
  };
  if (!plan.reader.adds_up || !IsEnabled(PlannerPass::kEntityAggregates) ||
      !std::ranges::all_of(plan.rels(), only_combines) ||
      std::ranges::any_of(plan.columns(), needs_steps))
    return false;
  List* levels = NIL;
  const auto owner_is = [&]<class Kind>(Node* column) {
    logical::Rel* owner = plan.ColumnOf(column)->owner;
    return owner != nullptr && owner->As<Kind>() != nullptr;
  };
  const auto is_gathered = [&](Node* column) {
    return owner_is.template operator()<logical::Gathered>(column);
  };
  for (Node* condition : Each(AllConditions(plan))) {
    const List* read = pull_var_clause(condition, 0);
    for (Node* column : Each(std::ranges::any_of(Each(read), is_gathered) ? read : NIL)) {
      if (!is_gathered(column)) Intern(levels, column);
    }
  }
  if (!HasGathered(plan)) return true;
  return list_length(levels) == 1 &&
         (exprType(Nth(levels, 0)) == INT4OID || exprType(Nth(levels, 0)) == DATEOID);
}

}  // namespace shellcube::postgres
