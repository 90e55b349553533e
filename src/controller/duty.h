// The work of the controller that leads. Each duty has a thread, so that none delays another.
#pragma once

#include <functional>
#include <stop_token>

#include "base/error.h"
#include "cluster/cluster.h"
#include "controller/gateway_purges.h"
#include "controller/office.h"
#include "controller/pinned.h"
#include "controller/purge_report.h"
#include "controller/survey.h"

namespace shellcube::controller {

// One round of work. True means that there may be more to
// do at once. After a failure the next round starts afresh.
using Duty = std::function<Result<bool>(const View&, const std::stop_token&)>;

// Publishes what a dead writer committed, and keeps the ring, the homes and the witnesses.
Duty Steward(cluster::Cluster& cluster, Office& office, Survey& survey);
// Copies files to their homes, and then drops the spare copies.
Duty Mover(cluster::Cluster& cluster, Office& office, Survey& survey);
// The one duty of a controller that can't reach the catalog: gives nodes back the files that they
// have lost. That needs no commit.
Duty Refiller(cluster::Cluster& cluster, Survey& survey);
// Splits slices, compacts shards, and lays out anew a table that has outgrown its layout.
Duty Compactor(cluster::Cluster& cluster, Office& office, Survey& survey, PurgeReport& report);
// Deletes the files that no version in use names, repairs those that only pinned versions name, and
// records when an erasure has been purged. One thread does all three, so no copy outlasts a purge.
Duty Cleaner(cluster::Cluster& cluster, const cluster::Config& config, Survey& survey,
             PinnedVersions& pins, GatewayPurges& gateways, PurgeReport& report);

// One round of PlanRefills' copies. Returns whether it made any.
bool Refill(net::Network& network, const pb::State& state, Survey& survey,
            const std::stop_token& stop);

}  // namespace shellcube::controller
