// Lets a process that shares a machine with nodes give way to their queries.
#pragma once

#include <thread>

#include "cluster/transfer/peers.h"
#include "net/rpc.h"

namespace shellcube::cluster {

// Until it is destroyed, the thread keeps this process's background share (base/pace.h) in step
// with how busy the nodes on this machine are. If none of `nodes` is here, the share stays at 1.
// Requires: `network` outlives it.
std::jthread WatchQueries(net::Network& network, Nodes nodes);

}  // namespace shellcube::cluster
