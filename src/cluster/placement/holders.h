// Which nodes can answer for a shard. No I/O.
#pragma once

#include <cstdint>
#include <set>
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

// The draining nodes that are neither in the ring nor witnesses. An operator may switch one off as
// soon as it holds no file, so no commit may give it one. Only an operator puts it back in service.
std::set<std::uint32_t> RelievedNodes(const pb::State& state);
// All the others.
std::set<std::uint32_t> NodesInService(const pb::State& state);

}  // namespace shellcube::cluster
