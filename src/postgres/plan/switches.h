// The planner's named passes, which `shellcube.disabled_passes` can turn off.
//
// Turning one off never changes an answer. It leaves more to PostgreSQL, which tests and bug
// reports can use to find the pass at fault. None is off by default, since that gains no speed and
// may stream facts. See journal/sql-pushdown.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <initializer_list>

namespace shellcube::postgres {

// In the order in which they run.
enum class PlannerPass : std::uint8_t {
  // On PostgreSQL's tree.
  kInlineFunctions,
  kInlineWith,
  kRecursion,
  kShareLimit,
  kGroupLimits,
  kCountEntities,
  kPartialGroups,
  kNarrowJoins,
  // On the logical plan.
  kEntityHaving,
  kDecorrelate,
  kGatherTables,
  kFilterGathered,
  kFirstRows,
  kRankCutoffs,
  kTieEntities,
  kRepartition,
  kSplitWindows,
  kIdleSorts,
  kIdleRepeats,
  kFlatJoins,
  // Lowering.
  kEntityAggregates,
  kEntitySteps,
  kSemiJoins,
  // On the request.
  kOfferLimit,
};

bool IsEnabled(PlannerPass pass);
void WithoutPasses(std::initializer_list<PlannerPass> passes, absl::FunctionRef<void()> body);
const char* NameOf(PlannerPass pass);
void DefinePassSetting();

}  // namespace shellcube::postgres
