// The files that only old, pinned versions still need. No I/O.
#pragma once

#include <span>

#include "cluster/snapshot.h"

namespace shellcube::controller {

// Lists them as a state, never to be committed, so that PlanRefills can repair them. Each is in a
// shard whose homes are its heirs (cluster/placement/heirs.h), and those count among its holders.
pb::State RetiredFiles(const pb::State& latest, std::span<const cluster::Snapshot> pinned);

}  // namespace shellcube::controller
