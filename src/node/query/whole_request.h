// Completes a request whose long parts came as recipes.
#pragma once

#include <functional>
#include <memory>

#include "cluster/broadcast/broadcast.h"
#include "proto/query.pb.h"

namespace shellcube::node {

using ServeWhole = std::function<void(pb::ScanRequest, const cluster::Payload& cuboid,
                                      const std::shared_ptr<net::Call>&)>;

// Calls `serve`, on any thread, or else fails the call. The request that it gives has no recipes.
void ReceiveWhole(cluster::Broadcast& broadcast, pb::ScanRequest request,
                  const std::shared_ptr<net::Call>& call, ServeWhole serve);

}  // namespace shellcube::node
