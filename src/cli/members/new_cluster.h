// Planning a cluster's members, for this machine alone or for a list of hosts.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "cluster/runtime/config.h"

namespace shellcube::cli {

inline constexpr int kMinNodes = 3;
inline constexpr int kMaxNodes = 2000;
inline constexpr int kMaxDisks = 64;

struct ClusterShape {
  int nodes = 5;  // For a local cluster; a list of hosts says itself.
  int gateways = 1;
  int disks = 2;  // For each node whose disks are not named.
  int threads = 0;
  std::uint64_t memory_mib = 0;
  std::uint16_t first_port = 7400;  // On each listed host.
  std::uint16_t sql_port = 5433;
  std::vector<std::string> external_catalog;
  std::filesystem::path catalog_authority;
};

// Members on free loopback ports.
Result<cluster::Config> PlanLocalCluster(const std::filesystem::path& folder,
                                         const ClusterShape& shape);

// `hosts` is as cli/members/hosts.h reads it. Roles that no line names go to the first hosts of
// each rack in turn.
Result<cluster::Config> PlanCluster(const std::filesystem::path& folder, std::string_view hosts,
                                    const ClusterShape& shape);

// Add nodes to `config`, and return them: `shape.nodes` local ones, or those that `hosts` lists.
Result<std::vector<cluster::Member>> PlanLocalNodes(cluster::Config& config,
                                                    const ClusterShape& shape);
Result<std::vector<cluster::Member>> PlanNodes(cluster::Config& config, std::string_view hosts,
                                               const ClusterShape& shape);

}  // namespace shellcube::cli
