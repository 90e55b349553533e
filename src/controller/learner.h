// The duties that keep each table's learned cuboids in step with its queries and its batches.
#pragma once

#include "cluster/runtime/config.h"
#include "controller/duty.h"

namespace shellcube::controller {

// It starts no round while `health` shows a need for repair. Requires: `cluster` outlives the duty.
Duty Learner(cluster::Cluster& cluster, const cluster::Config& config,
             std::function<pb::Health()> health);

// Gives them the batches that they lack. Cuboids of people that must read the whole table for that
// wait until no load or repair is under way.
Duty CuboidKeeper(cluster::Cluster& cluster, Office& office, std::function<pb::Health()> health);

}  // namespace shellcube::controller
