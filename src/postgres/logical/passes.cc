#include "postgres/logical/passes.h"

#include "postgres/plan/switches.h"

namespace shellcube::postgres::logical {

void RunPasses(Plan& plan) {
  using enum PlannerPass;
  static constexpr std::array kPasses{
      std::pair(kFilterGathered, FilterGathered), std::pair(kFirstRows, FindFirstRows),
      std::pair(kRankCutoffs, BoundRanks),        std::pair(kTieEntities, TieEntities),
      std::pair(kIdleSorts, DropIdleSorts),       std::pair(kIdleRepeats, DropIdleRepeats),
      std::pair(kFlatJoins, FlattenJoins)};
  if (!plan.failed()) elog(DEBUG1, "bind: %s", Outline(plan));
  if (plan.rels().size() <= 2 && !plan.takes_steps) return;  // Most plans only filter the facts.
  if (!plan.failed() && IsEnabled(kGatherTables)) GatherSmallTables(plan);
  if (!plan.failed()) CheckTables(plan);
  for (const auto& [pass, run] : kPasses) {
    if (plan.failed() || !IsEnabled(pass)) continue;
    const bool is_replaced = pass == kTieEntities && plan.repartitions;
    is_replaced ? Repartition(plan) : run(plan);
    elog(DEBUG1, "%s: %s", NameOf(is_replaced ? kRepartition : pass), Outline(plan));
  }
}

}  // namespace shellcube::postgres::logical
