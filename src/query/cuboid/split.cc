#include "query/cuboid/split.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "query/aggregate/states.h"

namespace shellcube::query {
namespace {

bool CountsEntities(const pb::Aggregate& aggregate) {
  return aggregate.function() == pb::Aggregate::COUNT_ENTITIES;
}

pb::Cuboid PartOf(const pb::Cuboid& whole, bool of_entities) {
  pb::Cuboid part = whole;
  part.clear_aggregates();
  std::vector<int> moved_to;
  for (const pb::Aggregate& aggregate : whole.aggregates()) {
    const bool stays = CountsEntities(aggregate) == of_entities;
    moved_to.push_back(stays ? part.aggregates_size() : -1);
    if (stays) *part.add_aggregates() = aggregate;
  }
  for (auto [set, own] : std::views::zip(whole.sets(), *part.mutable_sets())) {
    own.clear_aggregates();
    own.clear_guides();
    for (const auto [position, index] : std::views::enumerate(set.aggregates())) {
      if (moved_to[index] < 0) continue;
      for (const pb::Guide& guide : set.guides()) {
        if (std::cmp_equal(guide.position(), position))
          (*own.add_guides() = guide).set_position(own.aggregates_size());
      }
      own.add_aggregates(moved_to[index]);
    }
  }
  return part;
}

// Gives a part's groups no input for the aggregates of the other part.
Partial Widened(const pb::Cuboid& whole, Partial part, bool of_entities) {
  for (int set = 0; set < whole.sets_size(); ++set) {
    GroupTable& table = part.tables[set];
    std::vector<States> own = std::exchange(table.aggregates, {});
    auto next = own.begin();
    for (const std::uint32_t index : whole.sets(set).aggregates()) {
      const pb::Aggregate& aggregate = whole.aggregates(static_cast<int>(index));
      table.aggregates.push_back(CountsEntities(aggregate) == of_entities
                                     ? std::move(*next++)
                                     : EmptyStates(KindOf(aggregate), table.rows));
    }
  }
  return part;
}

}  // namespace

std::optional<SplitCuboid> SplitOffEntities(const pb::Cuboid& whole) {
  if (DropsGroups(whole) || std::ranges::none_of(whole.aggregates(), CountsEntities) ||
      std::ranges::all_of(whole.aggregates(), CountsEntities)) {
    return std::nullopt;
  }
  return SplitEntities(whole);
}

SplitCuboid SplitEntities(const pb::Cuboid& whole) {
  return {.entities = PartOf(whole, true), .others = PartOf(whole, false)};
}

Partial Rejoin(const pb::Cuboid& whole, Partial entities, Partial others) {
  std::vector<Partial> parts;
  parts.push_back(Widened(whole, std::move(entities), true));
  parts.push_back(Widened(whole, std::move(others), false));
  return Merge(whole, std::move(parts));
}

}  // namespace shellcube::query
