// Aggregates a builder's facts, and sends each cube fragment's part to that fragment's builders.
#pragma once

#include <cstdint>
#include <mutex>
#include <vector>

#include "cluster/transfer/stager.h"
#include "fragment/gatherer.h"
#include "node/build/build_job.h"
#include "node/build/cuboid_feed.h"

namespace shellcube::node {

// Pieces are merged here first, so a fragment's builder gets one from each node, not from each run.
// Thread-safety: any number of threads may Add at once.
class CubeFeed {
 public:
  // Requires: the job's plan has one cube target for each fragment of its layout.
  explicit CubeFeed(BuildJob& job);

  // For the layout's groups. Its learned cuboids take the same facts as runs.
  Status Add(fragment::Facts facts, std::size_t threads);
  CuboidFeed& cuboids() { return cuboids_; }

  // Requires: every Add has returned.
  Result<pb::FeedReceipt> Finish();

 private:
  struct Held {
    std::vector<Bytes> pieces;
    std::uint64_t bytes = 0;
  };

  Status Aggregate(std::size_t threads, const fragment::Facts& facts);
  Status Send(std::size_t target, const Held& held);

  BuildJob& job_;
  const pb::BuildPlan& plan_;
  cluster::Stager stager_;
  CuboidFeed cuboids_;
  fragment::Gatherer gatherer_;
  std::mutex mutex_;
  std::vector<Held> held_;  // For each target.
};

}  // namespace shellcube::node
