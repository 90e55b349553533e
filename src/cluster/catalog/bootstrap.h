// A cluster's first version.
#pragma once

#include <span>
#include <vector>

#include "base/error.h"
#include "cluster/cluster.h"

namespace shellcube::cluster {

pb::Node NodeOf(const Member& member);
std::vector<pb::Node> NodesOf(const Config& config);

// With a ring and witnesses, and no table.
pb::State FirstState(std::span<const pb::Node> nodes);

// One attempt at Cluster::Bootstrap.
Status TryBootstrap(Cluster& cluster, const Config& config);

}  // namespace shellcube::cluster
