// Decides when a gateway that has a merge tree should ask the holders itself.
#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>

#include "query/plan/estimates.h"

namespace shellcube::gateway {

// About the most groups and values that one node could send for a lowered cuboid.
double MostReplyRows(const pb::Cuboid& cuboid, const query::TableEstimates& table);

// A tree moves the messages' work from the gateway to the nodes. That is a loss while queries queue
// on the nodes and the gateway has cores to spare. If it takes on too much, the nodes' queues
// drain, which turns it back to the tree. Thread-safety: any thread.
class FanOut {
 public:
  explicit FanOut(std::size_t cores) : cores_(static_cast<double>(cores)) {}

  // With each scan's longest wait in a node's queue.
  void OnScan(std::chrono::microseconds waited);

  [[nodiscard]] bool PrefersFlat(std::size_t parcels, double reply_rows,
                                 std::size_t running_scans) const;

 private:
  const double cores_;
  std::atomic<double> wait_s_ = 0;
};

}  // namespace shellcube::gateway
