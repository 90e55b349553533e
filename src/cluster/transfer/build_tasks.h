// One step of a build: hands its tasks to their builders, and collects what they made.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/error.h"
#include "cluster/placement/cube_districts.h"
#include "cluster/transfer/kept_chunks.h"
#include "cluster/transfer/peers.h"
#include "fragment/used_values.h"
#include "proto/build.pb.h"

namespace shellcube::cluster {

struct BuildOutcome {
  std::vector<pb::Shard> shards;  // One for each target of each task, in order.
  std::map<std::size_t, std::vector<pb::FeedReceipt>> cube_feeds;  // By district.
  bool lacks_cube_feed = false;  // Only a build of staged rows can succeed without one.
  pb::Mark dropped;
  fragment::UsedValues used;
  std::map<std::uint32_t, pb::LearnedCuboid> sizes;
  std::set<std::uint32_t> varying;
};

// For tasks whose staged rows the feeders have kept.
struct Supply {
  std::function<std::vector<pb::Recall>(std::size_t task, std::uint32_t builder)> recalls_for;
  Recaller recall;
};

// Gives each task to its first target's builders in turn, until one succeeds. Staged tasks that
// take far longer than most race their next builders. Every request is `common` with some tasks.
// With `districts`, each builder feeds the cubes of its own. Such tasks are alike, so the builders
// are then told their paces. At the `deadline` it cancels them all, and is code::kCancelled. The
// last few builders are hurried, and may take a minute more.
Result<BuildOutcome> RunTasks(
    Peers& peers, pb::BuildRequest common, std::vector<pb::BuildTask> tasks,
    const CubeDistricts* districts = nullptr, Supply supply = {},
    std::chrono::steady_clock::time_point deadline = std::chrono::steady_clock::time_point::max());

}  // namespace shellcube::cluster
