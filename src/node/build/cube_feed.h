// Aggregates a builder's facts, and sends each cube fragment's part to that fragment's builders.
#pragma once

#include <cstdint>
#include <mutex>
#include <vector>

#include "cluster/transfer/stager.h"
#include "cube/file.h"
#include "fragment/gatherer.h"
#include "node/build/build_job.h"

namespace shellcube::node {

// Pieces are merged here first, so a fragment's builder gets one from each node, not from each run.
// Thread-safety: any number of threads may Add at once.
class CubeFeed {
 public:
  // Requires: the job's plan has one cube target for each fragment of its layout's groups, and
  // no other.
  explicit CubeFeed(BuildJob& job, cube::Sign sign = cube::Sign::kAdd);

  Status Add(fragment::Facts facts, std::size_t threads);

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
  const cube::Sign sign_;
  cluster::Stager stager_;
  fragment::Gatherer gatherer_;
  std::mutex mutex_;
  std::vector<Held> held_;  // For each target.
};

}  // namespace shellcube::node
