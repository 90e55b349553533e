// Does what analysts and loaders do, to see whether it works. None of it changes the cluster.
#pragma once

#include <vector>

#include "base/error.h"
#include "cluster/cluster.h"
#include "cluster/runtime/config.h"

namespace shellcube::cli {

// Whether the catalog would take a write.
Status TryWriting(cluster::Catalog& catalog);

// Takes a change as far as its commit, then logs in at each gateway and reads each table. Gives
// what failed.
std::vector<Error> TryUsing(const cluster::Config& config);

}  // namespace shellcube::cli
