#pragma once

#include <functional>

#include "base/error.h"
#include "cluster/cluster.h"
#include "cluster/runtime/config.h"

namespace shellcube::cli {

// Calls `work` with a handle on the cluster, as its administrator.
Status WithCluster(const cluster::Config& config,
                   const std::function<Status(cluster::Cluster&)>& work, int threads = 1);

// A URL's parameters by which libpq verifies the gateways. They name the cluster's authority if,
// as far as this folder shows, it vouches for them all. Otherwise they ask for SCRAM's channel
// binding, by which a gateway proves that it has the password's verifier.
std::string VerifyingParameters(const cluster::Config& config);

// Chooses the named gateway, or else the first that serves, and sets libpq's environment for it.
Result<cluster::Member> PrepareSqlClient(const cluster::Config& config, const std::string& name,
                                         const std::string& user);

}  // namespace shellcube::cli
