// A cluster's first version.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/cluster.h"

namespace shellcube::cluster {

// Either of these forbids a first version. Controllers and catalog members leave the file once they
// have seen a root, and a catalog member that has the file puts the key into an emptied catalog.
std::filesystem::path FoundedMarkOf(const Config& config);
inline constexpr const char* kFoundedKey = "cluster/founded";

// What etcd has before each of the cluster's keys.
std::string KeyPrefixOf(const Config& config);

pb::Node NodeOf(const Member& member);
std::vector<pb::Node> NodesOf(const Config& config);

// With a ring and witnesses, and no table.
pb::State FirstState(std::span<const pb::Node> nodes);

// One attempt at Cluster::Bootstrap.
Status TryBootstrap(Cluster& cluster, const Config& config);

}  // namespace shellcube::cluster
