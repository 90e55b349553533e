// The report behind `shellcube status`. No I/O.
#pragma once

#include "cluster/snapshot.h"
#include "controller/liveness.h"
#include "proto/control.pb.h"

namespace shellcube::controller {

// All but what only the catalog knows.
pb::Health HealthOf(const cluster::Snapshot& snapshot, const Liveness& liveness);

// Counts as under-replicated each shard of RetiredFiles that has a copy to be made.
void CountRetired(const pb::State& retired, const Liveness& liveness, pb::Health& health);

}  // namespace shellcube::controller
