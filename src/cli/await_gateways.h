#pragma once

#include "base/error.h"
#include "cluster/cluster.h"
#include "cluster/config.h"

namespace shellcube::cli {

// Returns once every live gateway shows the tables, users and grants committed so far. One that is
// down or silent gets a warning, and catches up by itself.
Status AwaitGateways(const cluster::Config& config, cluster::Cluster& cluster);

}  // namespace shellcube::cli
