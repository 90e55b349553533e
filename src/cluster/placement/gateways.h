// Which gateways a change of rights or a purge must reach. A host's cluster.toml may be too old to
// list them all, so each enrols in the state before it first serves.
#pragma once

#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/cluster.h"

namespace shellcube::cluster {

// Those of the configuration, and the other enrolled ones, which have only a name and an address.
std::vector<Member> GatewaysOf(const Config& config, const pb::State& state);

// Commits nothing if `latest` lists it at its address. Succeeds if it is listed at any, since one
// that is sought at an old address only counts as silent.
Status EnrolGateway(Cluster& cluster, const pb::State& latest, const Member& gateway);

// It can be repeated. A gateway that still runs enrols again.
Status ForgetGateway(Cluster& cluster, const std::string& name);

}  // namespace shellcube::cluster
