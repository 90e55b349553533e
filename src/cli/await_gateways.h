// Keeping a command in step with the gateways. A subject is named as in a pb::Subjects.
#pragma once

#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/cluster.h"
#include "cluster/runtime/config.h"

namespace shellcube::cli {

// Fails if a live gateway has an object, made in SQL, with the name of one of these new subjects.
Status CheckNamesAreFree(const cluster::Config& config, cluster::Cluster& cluster,
                         const std::vector<std::string>& subjects);

// Returns once every live gateway shows the subjects as they are committed. One that is down or
// silent gets a warning, and catches up by itself.
Status AwaitGateways(const cluster::Config& config, cluster::Cluster& cluster,
                     const std::vector<std::string>& subjects);

// Copies the users to the nodes, and then does the same.
Status AwaitUsers(const cluster::Config& config, cluster::Cluster& cluster,
                  const std::vector<std::string>& subjects);

}  // namespace shellcube::cli
