// A cuboid, prepared for the scanners that share it.
#pragma once

#include <memory>
#include <optional>

#include "query/cells/shortcut.h"
#include "query/relation/plan.h"
#include "query/scan/accumulate/statistics.h"
#include "query/scan/census.h"
#include "query/scan/entity/entity_passes.h"
#include "query/scan/entity/entity_top.h"
#include "query/scan/group/many_groups_plan.h"
#include "query/scan/group/slots.h"
#include "query/scan/pass.h"

namespace shellcube::query {

// Immutable once PlanScan has returned it.
class ScanPlan {
 public:
  ScanPlan(const pb::Cuboid& cuboid, std::size_t most_hashed_groups);

  pb::Cuboid outputs;
  scan::StatisticsPlan statistics;
  scan::PassPlan main;
  scan::EntityPasses entity_passes;
  std::optional<scan::EntityTopPlan> entity_top;
  std::optional<scan::SlotPlan> slots;
  std::optional<scan::CensusPlan> census;
  std::optional<scan::ManyGroupsPlan> many_groups;
  std::unique_ptr<const cells::ShortcutPlan> shortcut;
  std::optional<relation::Plan> steps;
  std::size_t most_hashed_groups;
  bool needs_entity;
};

}  // namespace shellcube::query
