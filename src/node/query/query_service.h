// A node's side of queries: it scans slices, answers from cube fragments, and merges a branch of
// the merge tree or a share of a large answer. docs/internals/queries.md describes the whole path.
#pragma once

#include <cstdint>
#include <memory>

#include "cluster/gather/dispatcher.h"
#include "net/rpc.h"
#include "node/query/disk_queues.h"
#include "node/query/exchange_gate.h"
#include "node/query/query_parcels.h"
#include "node/query/query_scheduler.h"
#include "node/query/query_shelf.h"
#include "node/query/supplied_shelf.h"
#include "node/workers.h"
#include "query/relation/exchange.h"
#include "store/store.h"

namespace shellcube::node {

class QueryService {
 public:
  // Registers its handlers, and listeners with the store, and limits what the network may be
  // receiving.
  // Requires: `network` isn't listening yet, and stops before this goes.
  QueryService(net::Network& network, store::Store& store, int threads, std::uint64_t memory_bytes);
  ~QueryService();

  // Above 0 while any query is queued or running.
  [[nodiscard]] std::size_t backlog() const { return scheduler_.backlog(); }

  // Drops the supplied rows that it has kept from before that version.
  void ForgetErased(std::uint64_t erasure_version) { supplied_.ForgetBefore(erasure_version); }

 private:
  void Serve(pb::ScanRequest request, const std::shared_ptr<net::Call>& call);
  void ServePiece(pb::ScanRequest request, const std::shared_ptr<net::Call>& call);
  void ServeShare(pb::ScanRequest request, const std::shared_ptr<net::Call>& call);
  void Scan(const pb::ScanRequest& request, const AskerPtr& asker);
  void ScanJoints(const pb::ScanRequest& request, JointSlices joints, const AskerPtr& asker);
  // `request` has only what is passed on.
  // With `exchange`, it gathers that plan's rows, and runs its later steps.
  void Gather(cluster::Routes from, pb::ScanRequest request, const AskerPtr& asker,
              const std::shared_ptr<const query::relation::ExchangePlan>& exchange = nullptr);
  void Submit(std::shared_ptr<QueryJob> job, const QueryScheduler::Ticket& ticket, Asker& asker);
  void GiveWay(std::uint64_t bytes);
  void Housekeep();

  net::Network& network_;
  store::Store& store_;
  const std::size_t threads_;
  const std::uint64_t query_memory_bytes_;
  const std::shared_ptr<ParcelCache> parcels_;
  const std::shared_ptr<Workers> warmer_;
  Workers emptier_{"give-way", 1, Priority::kNormal};
  ExchangeGate gate_;
  PieceShelf shelf_;
  cluster::Dispatcher dispatcher_;
  SuppliedShelf supplied_;
  DiskQueues disks_;
  QueryScheduler scheduler_;
};

}  // namespace shellcube::node
