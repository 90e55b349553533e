// The report behind `shellcube status`. No I/O.
#pragma once

#include "cluster/snapshot.h"
#include "controller/liveness.h"
#include "proto/control.pb.h"

namespace shellcube::controller {

// All but what only the catalog knows.
pb::Health HealthOf(const cluster::Snapshot& snapshot, const Liveness& liveness);

}  // namespace shellcube::controller
