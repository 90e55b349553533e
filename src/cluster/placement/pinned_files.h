// Keeps the files of pinned versions through the departure of their holders.
#pragma once

#include <cstdint>
#include <vector>

#include "base/error.h"
#include "cluster/cluster.h"

namespace shellcube::cluster {

// The homes of a pinned version's state file: its holders that are in the ring, then the ring's
// first.
std::vector<std::uint32_t> HeirsOfState(const pb::State& latest, const pb::Root& pinned);

// Its state file, with every node that may have a copy among the holders.
pb::File StateFileOf(const pb::State& latest, const pb::Root& pinned);

// Adds the draining nodes to the holders, since any may have been an heir.
void AddDraining(const pb::State& latest, pb::File& file);

Result<pb::State> ReadPinnedState(net::Network& network, const pb::State& latest, pb::Root pinned);

// code::kUnavailable until every file of the pinned versions before `version` is seen on three
// nodes that aren't draining.
Status CheckPinnedFilesMoved(Cluster& cluster, std::uint64_t version);

}  // namespace shellcube::cluster
