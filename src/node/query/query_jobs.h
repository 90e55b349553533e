// The work that a node does for one request.
#pragma once

#include <functional>
#include <memory>

#include "cluster/gather/dispatcher.h"
#include "node/query/disk_queues.h"
#include "node/query/query_asker.h"
#include "node/query/query_parcels.h"
#include "node/query/query_scheduler.h"
#include "node/query/supplied_shelf.h"
#include "query/merge/shares.h"
#include "query/relation/stages.h"

namespace shellcube::node {

// Each job answers or declines.
struct QueryCall {
  AskerPtr asker;
  const QueryScheduler& scheduler;
  DiskQueues& disks;
  QueryScheduler::Clock::time_point received = QueryScheduler::Clock::now();
};

struct ScanLimits {
  std::size_t lanes = 1;
  std::size_t memory_bytes = 0;  // What a lane's scanner should keep within.
};

// A step for each slice. Requires: there is at least one.
std::shared_ptr<QueryJob> MakeScanJob(QueryCall call, store::Store& store, CachedShards slices,
                                      const ScanLimits& limits);

// What earlier stages have sent to one place.
struct Delivery {
  std::shared_ptr<const query::relation::StagePlan> plan;
  std::vector<cluster::Gathered> gathered;  // From each of its senders.
  pb::ScanReply reply;                      // What they did, and what was learnt of nodes.
};

struct JointScan {
  net::Network* network = nullptr;  // For borrowing.
  JointSlices slices;
  SuppliedSlices supplied;
  std::shared_ptr<Delivery> delivery;  // If set, its plan is run in place of the asker's cuboid.
};
std::shared_ptr<QueryJob> MakeScanJob(QueryCall call, store::Store& store, JointScan joint,
                                      const ScanLimits& limits);

// These have one step.
std::shared_ptr<QueryJob> MakeCubeJob(QueryCall call, std::shared_ptr<CachedShard> fragment,
                                      std::uint32_t group, std::uint64_t facts);
std::shared_ptr<QueryJob> MakeMergeJob(QueryCall call, cluster::Gathered gathered,
                                       pb::ScanReply reply);
// Runs a stage that reads no slices.
std::shared_ptr<QueryJob> MakeStageJob(QueryCall call, Delivery delivery, std::size_t memory_bytes);
// Gives `plan` the asker's cuboid on a query thread, and declines if that fails.
std::shared_ptr<QueryJob> MakePlanJob(AskerPtr asker,
                                      std::move_only_function<Status(pb::Cuboid)> plan);

}  // namespace shellcube::node
