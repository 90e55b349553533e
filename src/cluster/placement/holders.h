// Which nodes can answer for a shard. No I/O.
#pragma once

#include <cstdint>
#include <vector>

#include "proto/state.pb.h"

namespace shellcube::cluster {

// The nodes that hold every file of a shard that has any.
std::vector<std::uint32_t> CompleteHolders(const pb::Shard& shard);

// Those of them that queries should ask. A node that is being filled is spared while three others
// in the ring can answer, so it can give all its time to copying and slow nobody.
std::vector<std::uint32_t> ServingHolders(const pb::State& state, const pb::Shard& shard);

// Whether one of its homes has left the ring, and may yet return. A stand-in holds the shard too.
bool AwaitsHome(const pb::State& state, const pb::Shard& shard);

}  // namespace shellcube::cluster
