// Reckons whether new files will fit on the nodes' disks.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "cluster/transfer/peers.h"
#include "proto/node.pb.h"

namespace shellcube::cluster {

class Room {
 public:
  // A fifth of the free space is held back, for loads and for files that come out larger.
  static Room Measure(net::Network& network, const Nodes& nodes);

  // Sets aside what a second copy of the shard's files takes on each of its homes, or nothing if it
  // doesn't fit on one of them. A silent home is passed over, as a write would pass it over.
  // With `pieces`, each file is cut into so many, which may go to different disks.
  [[nodiscard]] bool Take(const pb::Shard& shard, std::uint32_t pieces = 1);

  // Offers what was held back too.
  void DropSlack() { has_slack_ = false; }

 private:
  Room(const Nodes& nodes, std::span<const Result<pb::NodeStatus>> statuses);

  bool has_slack_ = true;
  std::vector<std::uint64_t> free_bytes_;                     // Of each file system.
  std::map<std::uint32_t, std::vector<std::size_t>> places_;  // Each node's, into the above.
};

}  // namespace shellcube::cluster
