// The two binary trees down which chunks pass from an origin to the nodes. One has the nodes in the
// order of their ids, and the other in the reverse order. Each takes half of the chunks, and a node
// is a leaf in at least one, so the origin and every node send about one copy.
//
// A chunk is only ever awaited from one direction of ids, so trees of different nodes or origins
// never make nodes wait for each other in a circle.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "proto/broadcast.pb.h"

namespace shellcube::cluster {

// A gateway, unless it has a node's id.
pb::ChunkSource SourceAt(std::string_view address, std::optional<NodeId> node = {});

// Thread-safety: const, from any thread.
class ChunkTrees {
 public:
  using Relay = std::pair<NodeId, std::string>;  // With its address.

  ChunkTrees(std::vector<Relay> relays, pb::ChunkSource origin);

  // A node that isn't a relay asks those that it would if it were.
  [[nodiscard]] pb::ChunkSources SourcesFor(NodeId node) const;

 private:
  std::vector<Relay> relays_;  // By id.
  pb::ChunkSource origin_;
};

// Those that the chunk is asked of, in order. The last is the origin.
std::vector<pb::ChunkSource> PathOf(const pb::ChunkName& name, const pb::ChunkSources& sources);

}  // namespace shellcube::cluster
