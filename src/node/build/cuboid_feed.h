// Scans a builder's runs for the learned cuboids, and sends the pieces to their fragments'
// builders.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "cluster/transfer/stager.h"
#include "cube/learned.h"
#include "node/build/build_job.h"

namespace shellcube::node {

// Runs wait until they fill their share of memory, since each scan ends by sending every cell that
// it met. In a build that drops rows, the runs are of those rows, and the pieces take them away.
// Thread-safety: any number of threads may Add at once.
class CuboidFeed {
 public:
  // Requires: `stager` is for the plan's cubes, and both arguments outlive it.
  CuboidFeed(BuildJob& job, cluster::Stager& stager);

  Status Add(Bytes run);
  // Requires: every Add has returned.
  Status Flush();

 private:
  using Slices = std::vector<std::shared_ptr<const query::Slice>>;

  Status Send(const Slices& slices);

  BuildJob& job_;
  cluster::Stager& stager_;
  std::map<std::size_t, std::vector<const pb::LearnedCuboid*>> by_target_;
  std::mutex mutex_;
  Slices held_;
  std::uint64_t held_bytes_ = 0;
};

}  // namespace shellcube::node
