// One step of a build: hands its tasks to their builders, and collects what they made.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "base/error.h"
#include "cluster/placement/cube_districts.h"
#include "cluster/transfer/peers.h"
#include "fragment/used_values.h"
#include "proto/build.pb.h"

namespace shellcube::cluster {

struct BuildOutcome {
  std::vector<pb::Shard> shards;  // One for each target of each task, in order.
  std::map<std::size_t, std::vector<pb::FeedReceipt>> cube_feeds;  // By district.
  pb::Mark dropped;
  fragment::UsedValues used;
  std::map<std::uint32_t, pb::LearnedCuboid> sizes;
  std::set<std::uint32_t> varying;
};

// Gives each task to its first target's builders in turn, until one succeeds. Staged tasks that
// take far longer than most race their next builders. Every request is `common` with some tasks.
// With `districts`, each builder feeds the cubes of its own. Such tasks are alike, so the builders
// are then told their paces.
Result<BuildOutcome> RunTasks(Peers& peers, pb::BuildRequest common,
                              std::vector<pb::BuildTask> tasks,
                              const CubeDistricts* districts = nullptr);

// The least share of their time that the nodes still building get. Queries go round a slow node,
// so what they lose is the mean of all the nodes' shares, and the busy can have those of the idle.
double HurriedShare(std::size_t nodes, std::size_t busy_nodes);

}  // namespace shellcube::cluster
