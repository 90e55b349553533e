// Scans a builder's runs for the cuboids of totals, and sends the pieces to their fragments'
// builders.
#pragma once

#include <absl/base/thread_annotations.h>

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "cluster/transfer/stager.h"
#include "cube/learned.h"
#include "node/build/build_job.h"

namespace shellcube::node {

struct WantedCuboid {
  const pb::LearnedCuboid* cuboid = nullptr;
  std::size_t target = 0;  // Among the plan's cubes.
  bool is_given_up = false;
};

// Facts wait until they take this much, since each pass over them ends by sending every cell that
// it met. It is less beside statements, whose cache gives way to it.
std::uint64_t MostHeldBytes(const BuildGate& gate);

// Those that the request scans for. They point into it.
std::vector<WantedCuboid> WantedCuboids(const pb::BuildRequest& request);

// In a build that drops rows, the runs are of those rows, and the pieces take them away.
// Thread-safety: any thread.
class CuboidFeed {
 public:
  // Requires: `stager` is for the plan's cubes, and both arguments outlive it.
  CuboidFeed(BuildJob& job, cluster::Stager& stager);

  Status Add(Bytes run);
  // Both enter the job's gate, so the caller must hold no pass.
  Status FlushIfFull();
  Status Flush();

 private:
  Status FlushFrom(std::uint64_t least_bytes);
  Status Send(WantedCuboid& wanted, cube::Slices slices);

  BuildJob& job_;
  cluster::Stager& stager_;
  const std::shared_ptr<fragment::Codebook> codebook_ = std::make_shared<fragment::Codebook>();
  // Held during a flush, so that other threads don't pile up more meanwhile.
  std::mutex flushing_ ABSL_ACQUIRED_BEFORE(mutex_);
  std::vector<WantedCuboid> wanted_ ABSL_GUARDED_BY(flushing_);
  std::mutex mutex_;
  std::vector<std::shared_ptr<const query::Slice>> held_ ABSL_GUARDED_BY(mutex_);
  std::uint64_t held_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace shellcube::node
