#include "query/scan_plan.h"

#include <algorithm>

#include "query/cuboid/building.h"
#include "query/cuboid/screen.h"
#include "query/expression/expression.h"
#include "query/scanner.h"

namespace shellcube::query {
namespace {

// All that it takes to merge a grouped cuboid's partials.
pb::Cuboid OutputsOf(const pb::Cuboid& cuboid) {
  pb::Cuboid outputs;
  *outputs.mutable_aggregates() = cuboid.aggregates();
  *outputs.mutable_sets() = cuboid.sets();
  *outputs.mutable_having() = cuboid.having();
  if (cuboid.has_top()) *outputs.mutable_top() = cuboid.top();
  if (cuboid.has_sample()) *outputs.mutable_sample() = cuboid.sample();
  return outputs;
}

// Where an EntityTopPlan suits, the filter also asks for an extra entity aggregate that isn't 0.
pb::Cuboid ForChosenEntities(pb::Cuboid cuboid) {
  if (!scan::EntityTopPlan::Suits(cuboid)) return cuboid;
  pb::Expr is_chosen = Node(pb::Expr::ENTITY_AGGREGATE, false);
  is_chosen.set_value(cuboid.entity_aggregates_size());
  AddFilter(cuboid, IsAtLeast(is_chosen, 1));
  return cuboid;
}

bool NeedsEntity(const pb::Expr& expr) {
  return (expr.op() == pb::Expr::COLUMN && expr.value() == std::to_underlying(kEntityColumn)) ||
         std::ranges::any_of(expr.args(), NeedsEntity);
}

bool NeedsEntity(const pb::Cuboid& cuboid) {
  const auto in_expr = [](const pb::Expr& expr) { return NeedsEntity(expr); };
  const auto in_aggregate = [&](const pb::Aggregate& aggregate) {
    return aggregate.function() == pb::Aggregate::COUNT_ENTITIES || in_expr(aggregate.filter()) ||
           std::ranges::any_of(aggregate.args(), in_expr);
  };
  return !cuboid.entity_aggregates().empty() || in_expr(cuboid.filter()) ||
         std::ranges::any_of(cuboid.keys(), in_expr) ||
         std::ranges::any_of(cuboid.screen().keys(), in_expr, &pb::Screen::Key::expr) ||
         std::ranges::any_of(cuboid.aggregates(), in_aggregate);
}

}  // namespace

ScanPlan::ScanPlan(const pb::Cuboid& cuboid, std::size_t most_hashed_groups)
    : outputs(OutputsOf(cuboid)),
      statistics(outputs),
      // A census computes all its aggregates itself.
      main(ForChosenEntities(IsCensus(cuboid) ? cuboid : statistics.Leftovers(cuboid))),
      entity_passes(cuboid),
      many_groups(scan::ManyGroupsPlan::For(outputs, main.cuboid)),
      shortcut(cells::ShortcutPlan::For(cuboid, main.filter)),
      most_hashed_groups(most_hashed_groups),
      needs_entity(NeedsEntity(cuboid)) {
  if (scan::EntityTopPlan::Suits(cuboid)) entity_top.emplace(cuboid);
  if (cuboid.has_screen()) slots.emplace(main.cuboid.screen());
  if (IsCensus(cuboid)) census.emplace(main.cuboid);
}

Result<std::shared_ptr<const ScanPlan>> PlanScan(const pb::Cuboid& cuboid,
                                                 std::size_t most_hashed_groups) {
  SC_TRY(Validate(cuboid));
  for (const pb::Aggregate& aggregate : cuboid.aggregates()) {
    if (aggregate.function() > pb::Aggregate::BUCKET_ROWS) {
      return Fail(code::kProtocol, "a node was sent a cuboid that wasn't lowered");
    }
  }
  if (cuboid.steps().empty()) return std::make_shared<const ScanPlan>(cuboid, most_hashed_groups);
  // The rest of the cuboid is scanned for as usual, with the last step's rows as its facts.
  pb::Cuboid rest = cuboid;
  pb::Cuboid steps;
  steps.mutable_steps()->Swap(rest.mutable_steps());
  rest.set_grain(pb::Cuboid::FACTS);
  rest.set_use_cells(false);
  auto plan = std::make_shared<ScanPlan>(rest, most_hashed_groups);
  plan->steps.emplace(std::move(steps), scan::ColumnsOf(rest));
  return plan;
}

}  // namespace shellcube::query
