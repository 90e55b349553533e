// An operator's orders about nodes. The controller does the moving, and Cluster::Health shows it.
// Each can be repeated.
#pragma once

#include <span>
#include <string>

#include "base/error.h"
#include "cluster/cluster.h"

namespace shellcube::cluster {

// Each gets its share of the shards once it answers. For a node that is already a member, this
// updates its address and labels, and ends any draining.
Status AddNodes(Cluster& cluster, std::span<const Member> nodes);

// Starts to empty the nodes. Refused if fewer than three would be left.
Status DrainNodes(Cluster& cluster, std::span<const std::string> names);

// Makes the cluster forget a node that has been drained, whether or not it is alive. While it still
// holds a file or is a witness, this fails with code::kUnavailable and says what is left.
Status RemoveNode(Cluster& cluster, const std::string& name);

// The last resort, when so many witnesses are lost for good that the rest can't confirm the epoch:
// drains `lost`, and chooses new witnesses. Were one of `lost` to run again, a query could go back
// an epoch. Refused if one of them answers.
Status AbandonWitnesses(Cluster& cluster, std::span<const std::string> lost);

}  // namespace shellcube::cluster
