// Passes a build's recalls to the feeders of a batch: those in this process, and the other parts.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <thread>
#include <vector>

#include "cluster/transfer/build.h"
#include "load/commit/part_server.h"

namespace shellcube::load {

// Thread-safety: one thread.
class Recalls {
 public:
  // Requires: `server` outlives it, or is null if there are no other parts.
  explicit Recalls(PartServer* server) : server_(server) {}

  void AddOwn(std::uint64_t feed, std::unique_ptr<cluster::Feeder> feeder) {
    own_[feed] = std::move(feeder);
  }

  // As cluster::Recaller.
  cluster::IsMet Pass(std::vector<pb::Recall> recalls);

 private:
  PartServer* server_;
  std::map<std::uint64_t, std::unique_ptr<cluster::Feeder>> own_;
  std::vector<std::jthread> resending_;  // Stopped before the feeders go.
};

}  // namespace shellcube::load
