// The operator's way to go on without witnesses that are needed.
#pragma once

#include <span>
#include <string>

#include "base/error.h"
#include "cluster/cluster.h"

namespace shellcube::cli {

// As `shellcube recover --accept-loss`, and drains `lost`. Refused if one of them answers.
Status AbandonWitnesses(cluster::Cluster& cluster, const cluster::Config& config,
                        std::span<const std::string> lost);

}  // namespace shellcube::cli
