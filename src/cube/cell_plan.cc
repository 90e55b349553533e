#include "cube/cell_plan.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "cube/subtraction.h"
#include "query/cuboid/split.h"

namespace shellcube::cube {
namespace {

// Such a cuboid's cells hold entities where others hold rows. Each set gains a last count, which
// shows the groups that later files have emptied.
pb::Cuboid AsCountsOfRows(const pb::Cuboid& entities, std::span<const int> sets) {
  pb::Cuboid request = entities;
  request.clear_sets();
  for (pb::Aggregate& count : *request.mutable_aggregates())
    count.set_function(pb::Aggregate::COUNT);
  for (const int set : sets) {
    (*request.add_sets() = entities.sets(set)).add_aggregates(request.aggregates_size());
  }
  request.add_aggregates()->set_function(pb::Aggregate::COUNT);
  return request;
}

Result<query::Partial> ReadPeople(std::span<const CubeRoute> routes, const pb::Cuboid& entities,
                                  const AskCube& ask) {
  std::map<std::uint32_t, std::pair<const CubeRoute*, std::vector<int>>> by_cuboid;
  query::Partial partial;
  for (auto route = routes.begin(); const pb::GroupingSet& set : entities.sets()) {
    if (!set.aggregates().empty()) {
      auto& [its_route, sets] = by_cuboid[route->group];
      its_route = &*route++;
      sets.push_back(static_cast<int>(partial.tables.size()));
    }
    partial.tables.push_back({.keys = std::vector<Column>(set.keys_size())});
  }
  for (const auto& [route, sets] : by_cuboid | std::views::values) {
    query::Partial cells = SC_TRY(ask(*route, AsCountsOfRows(entities, sets)));
    for (auto [set, table] : std::views::zip(sets, cells.tables)) {
      const WorkVector<std::uint32_t> occupied = Occupied(table.aggregates.back().column);
      table.aggregates.pop_back();
      partial.tables[set] =
          occupied.size() < table.rows ? Gather(table, occupied) : std::move(table);
    }
  }
  return partial;
}

}  // namespace

Result<query::Partial> ReadCells(const CellPlan& plan, const pb::Cuboid& cuboid,
                                 const AskCube& ask) {
  if (plan.people.empty()) return ask(plan.totals.value_or(CubeRoute()), cuboid);
  if (!plan.totals) return ReadPeople(plan.people, cuboid, ask);
  const query::SplitCuboid split = query::SplitEntities(cuboid);
  query::Partial people = SC_TRY(ReadPeople(plan.people, split.entities, ask));
  return query::Rejoin(cuboid, std::move(people), SC_TRY(ask(*plan.totals, split.others)));
}

}  // namespace shellcube::cube
