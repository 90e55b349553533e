// Answers the requests of sessions.proto. It has a thread and a connection of its own, so that an
// operator can list and cancel queries while the catalog or the nodes are down.
#pragma once

#include <memory>
#include <thread>

#include "cluster/runtime/daemon.h"
#include "gateway/postgres/purge.h"
#include "gateway/query_log.h"
#include "net/rpc.h"

namespace shellcube::gateway {

// Requires: `network` isn't listening yet, and `daemon` and `log` outlive the thread.
std::jthread ServeSessionDesk(const cluster::Daemon& daemon, net::Network& network,
                              const QueryLog& log, std::shared_ptr<const ErasureProgress> erasures);

}  // namespace shellcube::gateway
