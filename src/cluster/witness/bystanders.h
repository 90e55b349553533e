// Every node keeps the latest published root, though only the witnesses' answers count in a read.
// The others' copies matter after a mass restart, when the witnesses and the catalog may all have
// come back on old disks and agree with each other. docs/epochs.md has the reasoning.
#pragma once

#include <chrono>
#include <cstdint>
#include <set>
#include <vector>

#include "base/error.h"
#include "cluster/runtime/config.h"
#include "cluster/snapshot.h"
#include "net/rpc.h"

namespace shellcube::cluster {

// Sends every node the root. Returns once all but two of the ring have synced it, or all have
// answered, or after `patience`. Requires: the root is published, and this is no network thread.
void Announce(net::Network& network, const Snapshot& snapshot, std::chrono::milliseconds patience);

// A restarted witness's search of the other nodes for a later root than the witnesses' disks have.
// Thread-safety: one owner at a time, never a network thread.
class Canvass {
 public:
  static constexpr std::size_t kMostNeeded = 32;

  // The configuration's nodes stand in for the ring of a version whose state can't be read.
  Canvass(const Config& config, net::Network& network);

  // Asks more nodes, and gives the highest root that any has had, or `root`. Fails with
  // code::kUnavailable, unless it has found a later one, until it has heard from half of the nodes
  // in the ring of `root`, or from kMostNeeded.
  Result<pb::Root> Continue(const pb::Root& root);

 private:
  void ChooseNodes(const pb::Root& root);

  net::Network& network_;
  std::vector<pb::Node> configured_;
  std::vector<pb::Node> nodes_;
  std::uint64_t nodes_version_ = 0;  // Of the state that `nodes_` came from.
  std::set<std::uint32_t> heard_;
  pb::Root highest_;
};

}  // namespace shellcube::cluster
