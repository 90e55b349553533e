// Every node keeps the latest published root, though only the witnesses' answers count in a read.
// The others' copies are a second line of defence, for a mass restart in which more witnesses have
// old disks than the quorums allow for. docs/internals/epochs.md has the reasoning.
#pragma once

#include <chrono>
#include <cstdint>
#include <set>
#include <span>
#include <vector>

#include "base/error.h"
#include "cluster/runtime/config.h"
#include "cluster/snapshot.h"
#include "net/rpc.h"
#include "proto/control.pb.h"

namespace shellcube::cluster {

// Each node's answer, in order, within two seconds. Requires: this is no network thread.
std::vector<Result<pb::WitnessReply>> AskForRoots(net::Network& network,
                                                  std::span<const pb::Node> nodes,
                                                  const pb::WitnessRequest& request = {});

// code::kUnavailable if the node has a vote, and could not catch up again after a restart, since
// too few other witnesses are up. Requires: this is no network thread.
Status CheckSpare(net::Network& network, const pb::Node& node);

// code::kUnavailable unless a write quorum of the root's witnesses answer, and could sync it. It
// waits for no more of them than that. Requires: this is no network thread.
Status CheckPublishable(net::Network& network, const pb::Root& root,
                        std::chrono::milliseconds patience);

// Tells every node that the root is published. Returns once a write quorum of the ring have synced
// that, or all have answered, or after `patience`. Fails if their answers show that a recovery may
// give the version up. Requires: it is published, and this is no network thread.
Status Announce(net::Network& network, const Snapshot& snapshot,
                std::chrono::milliseconds patience);

// code::kUnavailable if one of them knows of a fork. Requires: this is no network thread.
Status CheckNoFork(net::Network& network, std::span<const pb::Node> nodes);

// A restarted witness's search of the other nodes for a later root than the witnesses' disks have.
// Thread-safety: one owner at a time, never a network thread.
class Canvass {
 public:
  static constexpr std::ptrdiff_t kMostNeeded = 32;

  // The configuration's nodes stand in for the ring of a version whose state can't be read.
  Canvass(const Config& config, net::Network& network);

  // Asks more nodes, and gives the highest root that any has had, or `root`. Fails with
  // code::kUnavailable, unless it has found a later one, until it has heard from half of the ring's
  // other nodes, or from all but two, or from kMostNeeded. Empty and unread disks don't count.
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
