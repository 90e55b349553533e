#include "query/scan/entity/entity_passes.h"

#include <algorithm>
#include <ranges>

#include "query/cells/cohort.h"
#include "query/cuboid/building.h"
#include "query/scan/accumulate/decimal_sums.h"
#include "query/scan/entity/entity_cells.h"
#include "query/scan/group/grouper.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

using pb::Aggregate;

// One more than the last pass that gives an aggregate which `expr` reads.
std::size_t PassesNeeded(const pb::Expr& expr, std::span<const std::size_t> pass_of) {
  std::size_t needed = expr.op() == pb::Expr::ENTITY_AGGREGATE ? pass_of[expr.value()] + 1 : 0;
  for (const pb::Expr& arg : expr.args()) needed = std::max(needed, PassesNeeded(arg, pass_of));
  return needed;
}

bool RunAlike(const Aggregate& a, const Aggregate& b) {
  if (DecimalSums::Takes(a) != DecimalSums::Takes(b)) return false;
  return DecimalSums::Takes(a)
             ? decimal::AreOfOneNumber(DecimalSums::NumberOf(a), DecimalSums::NumberOf(b))
             : EntityCells::Handles(a) == EntityCells::Handles(b);
}

// The aggregate's own filter becomes the pass's, so that it prunes fragments. Returns the pass.
std::size_t AddToSomePass(Aggregate aggregate, std::span<const std::size_t> pass_of,
                          std::vector<pb::Cuboid>& passes) {
  std::size_t number = PassesNeeded(aggregate.filter(), pass_of);
  for (const pb::Expr& arg : aggregate.args()) {
    number = std::max(number, PassesNeeded(arg, pass_of));
  }
  const auto suits = [&](const pb::Cuboid& pass) {
    return SameExpr(pass.filter(), aggregate.filter()) && RunAlike(pass.aggregates(0), aggregate);
  };
  while (number < passes.size() && !suits(passes[number])) ++number;
  if (number == passes.size()) {
    passes.emplace_back().add_sets();
    if (aggregate.has_filter()) *passes.back().mutable_filter() = aggregate.filter();
  }
  aggregate.clear_filter();
  passes[number].mutable_sets(0)->add_aggregates(passes[number].aggregates_size());
  *passes[number].add_aggregates() = std::move(aggregate);
  return number;
}

Result<Column> ToValues(States states) {
  for (std::size_t entity = 0; entity < states.sums.size(); ++entity) {
    states.column.values[entity] = static_cast<std::int64_t>(states.sums[entity]);
    if (states.column.values[entity] != states.sums[entity]) return EntitySumOverflow();
  }
  for (std::size_t entity = 0; entity < states.exact.size(); ++entity) {
    states.column.values[entity] = EncodeDouble(states.exact[entity].Round());
  }
  return std::move(states.column);
}

// For the aggregates that EntityCells doesn't handle.
Status RunWithAggregator(const PassPlan& plan, std::span<const std::size_t> positions,
                         Entities& entities, const std::atomic<bool>& cancelled, ScanStats& stats) {
  Aggregator aggregator(plan.aggregates);
  const auto take = [&](Selection& selection) -> Result<bool> {
    const Groups groups = OwnersOf(selection);
    SC_TRY(aggregator.Add(selection, {&groups, 1}));
    return true;
  };
  SC_TRY(RunPass(plan, entities, cancelled,
                 {.bind = [&](Source& source) { aggregator.Bind(source); }, .take = take}, stats));
  aggregator.EndSlice();
  std::vector<States> states = aggregator.Finish(0, entities.size());
  for (const auto& [position, own] : std::views::zip(positions, states)) {
    entities.aggregates[position] = SC_TRY(ToValues(std::move(own)));
  }
  return {};
}

// For the parts of one long numeric.
Status RunWithDecimals(const PassPlan& plan, std::span<const std::size_t> positions,
                       Entities& entities, const std::atomic<bool>& cancelled, ScanStats& stats) {
  const auto& aggregates = plan.cuboid.aggregates();
  DecimalSums sums({aggregates.data(), positions.size()});
  const auto take = [&](Selection& selection) -> Result<bool> {
    if (selection.size() == 0) return true;
    const DecimalSums::Target target{&sums, OwnersOf(selection)};
    SC_TRY(DecimalSums::Add(DecimalSums::NumberOf(aggregates[0]), selection, {&target, 1}));
    return true;
  };
  SC_TRY(RunPass(plan, entities, cancelled, {.bind = [](Source&) {}, .take = take}, stats));
  for (const auto& [index, position] : std::views::enumerate(positions))
    entities.aggregates[position] = SC_TRY(ToValues(sums.Finish(index, entities.size())));
  return {};
}

Status RunWithCells(const PassPlan& plan, std::span<const std::size_t> positions,
                    Entities& entities, const std::atomic<bool>& cancelled, ScanStats& stats) {
  std::vector<EntityCells> all;
  for (const Aggregate& aggregate : plan.cuboid.aggregates()) {
    all.emplace_back(aggregate, entities.size());
  }
  const auto take = [&](Selection& selection) -> Result<bool> {
    SC_TRY(EntityCells::Add(selection, all));
    return true;
  };
  SC_TRY(RunPass(plan, entities, cancelled, {.bind = [](Source&) {}, .take = take}, stats));
  for (const auto& [position, cells] : std::views::zip(positions, all)) {
    entities.aggregates[position] = SC_TRY(std::move(cells).Finish(entities.listed));
  }
  return {};
}

}  // namespace

EntityPasses::EntityPasses(const pb::Cuboid& cuboid) {
  std::vector<pb::Cuboid> passes;
  std::vector<std::size_t> pass_of;
  for (const Aggregate& aggregate : cuboid.entity_aggregates()) {
    pass_of.push_back(AddToSomePass(aggregate, pass_of, passes));
    positions_.resize(passes.size());
    positions_[pass_of.back()].push_back(aggregates_++);
  }
  for (auto [pass, positions] : std::views::zip(passes, positions_)) {
    const PassPlan& plan = passes_.emplace_back(std::move(pass));
    questions_.push_back(cells::QuestionOfEach(plan, positions, cuboid));
  }
}

Status EntityPasses::Run(Entities& entities, cells::Finder* finder,
                         const std::atomic<bool>& cancelled, ScanStats& stats) const {
  entities.aggregates.resize(aggregates_);
  for (const auto& [pass, question, positions] : std::views::zip(passes_, questions_, positions_)) {
    const Aggregate& first = pass.cuboid.aggregates(0);
    const auto run = DecimalSums::Takes(first)     ? RunWithDecimals
                     : EntityCells::Handles(first) ? RunWithCells
                                                   : RunWithAggregator;
    const auto scan = [&] { return run(pass, positions, entities, cancelled, stats); };
    SC_TRY(question && finder != nullptr
               ? cells::AnswerOfEach(pass, *question, positions, *finder, entities, stats, scan)
               : scan());
  }
  return {};
}

}  // namespace shellcube::query::scan
