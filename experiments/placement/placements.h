// The two placements that were not chosen. Each keeps the homes that are still in the ring.
#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "cluster/snapshot.h"

namespace shellcube::experiment {

// Gives `shard` three homes, taking ring places from place(0), place(1) and so on.
inline bool FillHomes(const pb::State& state, pb::Shard& shard, const auto& place) {
  auto& homes = *shard.mutable_homes();
  homes.erase(std::ranges::remove_if(
                  homes, [&](auto id) { return !std::ranges::contains(state.ring(), id); })
                  .begin(),
              homes.end());
  const bool changed = homes.size() < 3;
  for (std::uint64_t i = 0; homes.size() < 3; ++i) {
    const std::uint32_t node = state.ring(static_cast<int>(place(i) % state.ring_size()));
    if (!std::ranges::contains(homes, node)) homes.Add(node);
  }
  return changed;
}

// Disjoint groups of three. A lost node's shards go to any others, as there is no spare.
inline bool AssignTriples(pb::State& state) {
  bool changed = false;
  for (pb::Shard& shard : cluster::MutableShardsOf(state)) {
    const std::uint64_t id = shard.key().id();
    const bool fresh = shard.homes().empty();
    changed |= FillHomes(state, shard, [&](std::uint64_t i) {
      return fresh ? id % (state.ring_size() / 3) * 3 + i : Mix(id * 64 + i);
    });
  }
  return changed;
}

// First homes go round the ring, and so do the others, each at a random distance for each lap.
inline bool AssignScattered(pb::State& state) {
  bool changed = false;
  for (pb::Shard& shard : cluster::MutableShardsOf(state)) {
    const std::uint64_t id = shard.key().id();
    const std::uint64_t lap = shard.homes().empty() ? id / state.ring_size() : id;
    changed |= FillHomes(
        state, shard, [&](std::uint64_t i) { return id + Mix(lap * 64 + i) % state.ring_size(); });
  }
  return changed;
}

}  // namespace shellcube::experiment
