// A cluster's first version.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/cluster.h"

namespace shellcube::cluster {

// For controllers and catalog members. If the catalog has a root, it notes that on this host, and
// gives true. Otherwise it tells the catalog whether this host has ever seen one.
Result<bool> VoteOnFounding(Catalog& catalog, const Config& config, const std::string& member);

// What etcd has before each of the cluster's keys.
std::string KeyPrefixOf(const Config& config);

pb::Node NodeOf(const Member& member);
std::vector<pb::Node> NodesOf(const Config& config);

// With a ring and witnesses, and no table.
pb::State FirstState(std::span<const pb::Node> nodes);

// One attempt at Cluster::Bootstrap.
Status TryBootstrap(Cluster& cluster, const Config& config);

}  // namespace shellcube::cluster
