#pragma once

#include <functional>

#include "base/error.h"
#include "cluster/cluster.h"
#include "cluster/runtime/config.h"

namespace shellcube::cli {

// Calls `work` with a handle on the cluster, as its administrator.
Status WithCluster(const cluster::Config& config,
                   const std::function<Status(cluster::Cluster&)>& work, int threads = 1);

}  // namespace shellcube::cli
