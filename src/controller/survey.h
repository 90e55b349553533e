// Heartbeats, and checks that nodes have the files that they should.
#pragma once

#include <cstdint>
#include <memory>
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
  // With `gives_verdicts` it tells each whether it is slow, for those who plan builds.
  void Refresh(const cluster::Snapshot& snapshot, bool gives_verdicts);
  // Only the second half.
  void Audit(const cluster::Snapshot& snapshot);
  // Refreshes, and returns what is then known of exactly these files. liveness() may lack some of
  // them, since an audit of another version forgets the files that it doesn't cover.
  Liveness Inspect(const cluster::Snapshot& snapshot, const pb::State& retired);

  // What RetiredFiles lists, which audits then cover too.
  void SetRetired(pb::State retired);
  [[nodiscard]] std::shared_ptr<const pb::State> retired();

  void OnTime(const pb::State& state, Millis elapsed);
  void OnFailedCopy(std::uint32_t node, bool refused);

  [[nodiscard]] Liveness liveness();

 private:
  void AskForStatuses(const cluster::Snapshot& snapshot, bool gives_verdicts);
  // Requires: `audit_mutex_` is held.
  void AskForFiles(const cluster::Snapshot& snapshot, const pb::State& retired);

  net::Network& network_;
  std::mutex audit_mutex_;  // So that an older inventory never overwrites a newer.
  std::mutex mutex_;
  Liveness liveness_;
  std::shared_ptr<const pb::State> retired_ = std::make_shared<pb::State>();
};

}  // namespace shellcube::controller
