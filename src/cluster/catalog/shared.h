// The tables and views that analysts share with their groups: see docs/groups.md.
#pragma once

#include "cluster/catalog/shared_rows.h"
#include "cluster/catalog/users.h"
#include "proto/gateway.pb.h"

namespace shellcube::cluster {

// Carries out an analyst's request, if the analyst may make it, and gives the serial that has it.
Result<std::uint64_t> Share(Cluster& cluster, const pb::SharingRequest& request);

// Deletes their rows from the state's shared tables, and has the earlier versions purged. Says
// whether there were any. Requires: it is called by a Mutation.
Result<bool> ForgetWithdrawn(pb::State& state, const Withdrawn& withdrawn);

// Commits that, for everybody on the state's lists. `withdrawn` keeps the lists between calls.
Status ForgetWithdrawn(Cluster& cluster, Withdrawn& withdrawn);

}  // namespace shellcube::cluster
