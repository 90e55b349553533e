// The work of the controller that leads. Each duty has a thread, so that none delays another.
#pragma once

#include <functional>
#include <stop_token>

#include "base/error.h"
#include "cluster/cluster.h"
#include "controller/office.h"
#include "controller/survey.h"

namespace shellcube::controller {

// One round of work, on a view in which this controller leads. True means that there may be more to
// do at once. After a failure the next round starts afresh.
using Duty = std::function<Result<bool>(const View&, const std::stop_token&)>;

// Publishes what a dead writer committed, and keeps the ring, the homes and the witnesses.
Duty Steward(cluster::Cluster& cluster, Office& office, Survey& survey);
// Copies files to their homes, and then drops the spare copies.
Duty Mover(cluster::Cluster& cluster, Office& office, Survey& survey);
// Compacts shards and splits slices.
Duty Compactor(cluster::Cluster& cluster, Office& office, Survey& survey);
// Deletes the files that no version in use names, and records when an erasure has been purged.
Duty Cleaner(cluster::Cluster& cluster, Survey& survey);

}  // namespace shellcube::controller
