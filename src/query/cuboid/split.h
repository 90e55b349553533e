// Parts a cuboid's counts of entities from its other aggregates, which a mini-cube may then give.
#pragma once

#include <optional>

#include "proto/cuboid.pb.h"
#include "query/merge/partial.h"

namespace shellcube::query {

// Both have the whole's filter, keys and sets.
struct SplitCuboid {
  pb::Cuboid entities;  // Only COUNT_ENTITIES.
  pb::Cuboid others;
};

// Gives nothing unless the lowered cuboid both counts entities and has another aggregate.
std::optional<SplitCuboid> SplitOffEntities(const pb::Cuboid& whole);

// Whatever aggregates it has. Requires: none is named by a top or a having.
SplitCuboid SplitEntities(const pb::Cuboid& whole);

// The whole's partial, from those of its two parts over the same facts.
Partial Rejoin(const pb::Cuboid& whole, Partial entities, Partial others);

}  // namespace shellcube::query
