// Heartbeats, and checks that nodes have the files that they should.
#pragma once

#include <cstdint>
#include <mutex>

#include "cluster/snapshot.h"
#include "controller/liveness.h"
#include "net/rpc.h"

namespace shellcube::controller {

// Thread-safety: any thread but a network thread.
class Survey {
 public:
  explicit Survey(net::Network& network) : network_(network) {}

  // Asks every node for its status, then asks about the files not yet seen in its incarnation.
  void Refresh(const cluster::Snapshot& snapshot);
  // Only the second half.
  void Audit(const cluster::Snapshot& snapshot);

  void OnTime(const pb::State& state, Millis elapsed);
  void OnRefusal(std::uint32_t node);

  [[nodiscard]] Liveness liveness();

 private:
  net::Network& network_;
  std::mutex audit_mutex_;  // So that an older inventory never overwrites a newer.
  std::mutex mutex_;
  Liveness liveness_;
};

}  // namespace shellcube::controller
