// A copy of a cluster that keeps the original's catalog addresses passes the handshake. Only its
// nodes' addresses show that a command from its folder is not meant for the original.
#pragma once

#include "base/error.h"
#include "cluster/runtime/config.h"
#include "net/rpc.h"
#include "proto/state.pb.h"

namespace shellcube::cluster {

// code::kDenied if the configuration gives every node of the state that it knows another address,
// though one runs at the state's and not at that. Only then does it ask anybody.
// Requires: this is no network thread.
Status CheckNoTwin(const Config& config, net::Network& network, const pb::State& state);

}  // namespace shellcube::cluster
