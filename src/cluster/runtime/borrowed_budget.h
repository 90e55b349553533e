// Lets a process that shares a machine with nodes give way to their queries.
#pragma once

#include <functional>
#include <thread>

#include "cluster/transfer/peers.h"
#include "net/rpc.h"

namespace shellcube::cluster {

// Until it is destroyed, the thread has this process draw on the background budget (base/pace.h)
// of the nodes on this machine. If none of `nodes` is here, nothing rests.
// While `is_hurried`, it has them hurry. Requires: `network` outlives it.
std::jthread BorrowBudget(
    net::Network& network, Nodes nodes, std::function<bool()> is_hurried = [] { return false; });

}  // namespace shellcube::cluster
