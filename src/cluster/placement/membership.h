// An operator's orders about nodes. The controller does the moving, and Cluster::Health shows it.
// Each can be repeated.
#pragma once

#include <span>
#include <string>

#include "base/error.h"
#include "cluster/cluster.h"

namespace shellcube::cluster {

// Each gets its share of the shards once it answers. For a node that is already a member, this
// updates its labels, and its address if it `may_move`, and ends any draining. If another node has
// the name or the id of one, it adds none and fails with code::kDuplicate.
Status AddNodes(Cluster& cluster, std::span<const Member> nodes, bool may_move);

// Starts to empty the nodes. Refused if fewer than three would be left.
Status DrainNodes(Cluster& cluster, std::span<const std::string> names);

// Makes the cluster forget a node that has been drained, whether or not it is alive. While it still
// holds a file or is a witness, this fails with code::kUnavailable and says what is left.
Status RemoveNode(Cluster& cluster, const std::string& name);

// What DrainNodes does to the state.
Status MarkDraining(pb::State& state, std::span<const std::string> names);

// The latest version, if it has no use for these draining nodes. Until then, code::kUnavailable.
Result<std::uint64_t> VersionWithout(Cluster& cluster, std::span<const std::string> names);

}  // namespace shellcube::cluster
