// An operator's order to go on without witnesses that are needed. It is the one step that can give
// up an acknowledged change. It needs three nodes, and the catalog unless three witnesses answer.
#pragma once

#include <span>
#include <string>

#include "base/error.h"
#include "cluster/cluster.h"
#include "cluster/witness/recovery_plan.h"

namespace shellcube::cluster {

// Publishes the base's facts as the first epoch of a new incarnation, with the nodes `lost`
// draining, and with witnesses of which a write quorum answer. code::kConflict if the cluster has
// committed since the plan. If it fails or is interrupted, the cluster may wait until another has
// been planned and carried out. Requires: the plan has a base.
Result<pb::Root> Recover(Cluster& cluster, const RecoveryPlan& plan,
                         std::span<const std::string> lost);

}  // namespace shellcube::cluster
