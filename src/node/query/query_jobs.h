// The work that a node does for one request.
#pragma once

#include <functional>
#include <memory>
#include <variant>

#include "cluster/gather/dispatcher.h"
#include "node/query/disk_queues.h"
#include "node/query/query_asker.h"
#include "node/query/query_parcels.h"
#include "node/query/query_scheduler.h"
#include "node/query/supplied_shelf.h"
#include "query/merge/shares.h"
#include "query/relation/exchange.h"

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

struct JointScan {
  net::Network* network = nullptr;  // For borrowing.
  JointSlices slices;
  SuppliedSlices supplied;
};
std::shared_ptr<QueryJob> MakeScanJob(QueryCall call, store::Store& store, JointScan joint,
                                      const ScanLimits& limits);

// These have one step.
std::shared_ptr<QueryJob> MakeCubeJob(QueryCall call, std::shared_ptr<CachedShard> fragment,
                                      std::uint32_t group, std::uint64_t facts);
std::shared_ptr<QueryJob> MakeMergeJob(QueryCall call, cluster::Gathered gathered,
                                       pb::ScanReply reply);
// Runs the steps after an exchange on the gathered rows.
std::shared_ptr<QueryJob> MakeExchangeJob(QueryCall call,
                                          std::shared_ptr<const query::relation::ExchangePlan> plan,
                                          cluster::Gathered gathered, pb::ScanReply reply,
                                          std::size_t memory_bytes);
using AnySharePlan = std::variant<query::SharePlan, query::relation::ExchangePlan>;
// Calls `next` on a query thread, unless the asker's cuboid can't be planned with these keys.
std::shared_ptr<QueryJob> MakeSharePlanJob(AskerPtr asker, query::ShareKeys keys,
                                           std::move_only_function<void(AnySharePlan)> next);

}  // namespace shellcube::node
