// The duty that keeps each table's learned cuboids in step with its queries.
#pragma once

#include "cluster/runtime/config.h"
#include "controller/duty.h"

namespace shellcube::controller {

// It starts no round while `health` shows a need for repair. Requires: `cluster` outlives the duty.
Duty Learner(cluster::Cluster& cluster, const cluster::Config& config,
             std::function<pb::Health()> health);

}  // namespace shellcube::controller
