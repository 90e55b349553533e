// Decides which nodes are in the ring, where shards belong, and who the witnesses are. No I/O.
#pragma once

#include "controller/liveness.h"
#include "proto/state.pb.h"

namespace shellcube::controller {

// Takes lost and draining nodes out of the ring, puts new and returning ones in, gives shards their
// homes, and takes the next step in replacing witnesses. Returns whether `state` changed.
// Requires: the version being edited is published, as Change::Commit makes sure.
bool Reshape(pb::State& state, const Liveness& liveness);

// Whether the state's own file has lost a holder. Any commit mends that, by storing a new one.
bool StateNeedsStoring(const pb::Root& root, const pb::State& state, const Liveness& liveness);

}  // namespace shellcube::controller
