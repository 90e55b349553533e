// After a restore, derived tables may be of another time or history than the facts.
#pragma once

#include "base/error.h"
#include "cluster/transfer/files.h"
#include "proto/state.pb.h"

namespace shellcube::backup {

// Takes from each of them those who have left every table, or else all of its sources. With
// `spares_restored`, only from those that the cluster's analysts have made or changed.
// Requires: it is called by a Mutation.
Status EraseFromDerived(cluster::Files& files, bool spares_restored, pb::State& state);

}  // namespace shellcube::backup
