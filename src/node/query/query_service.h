// A node's side of queries: it scans slices, answers from cube fragments, and merges a branch of
// the merge tree or a share of a large answer. docs/internals/queries.md describes the whole path.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "cluster/gather/dispatcher.h"
#include "net/rpc.h"
#include "node/query/disk_queues.h"
#include "node/query/exchange_gate.h"
#include "node/query/query_jobs.h"
#include "node/query/query_parcels.h"
#include "node/query/query_scheduler.h"
#include "node/query/query_shelf.h"
#include "node/query/supplied_shelf.h"
#include "node/workers.h"
#include "store/store.h"

namespace shellcube::node {

class QueryService {
 public:
  // Registers its handlers, and listeners with the store, and limits what the network may be
  // receiving.
  // Requires: `network` isn't listening yet, and stops before this goes.
  QueryService(net::Network& network, pb::ChunkSource self, store::Store& store, int threads,
               std::uint64_t memory_bytes);
  ~QueryService();

  // Above 0 while any query is queued or running.
  [[nodiscard]] std::size_t backlog() const { return scheduler_.backlog(); }

  // Drops the supplied rows, and the parts of requests, that it has kept from before that version.
  void ForgetErased(std::uint64_t erasure_version);

 private:
  using CallPtr = std::shared_ptr<net::Call>;

  void Serve(pb::ScanRequest request, const cluster::Payload& cuboid, const CallPtr& call);
  void ServePiece(pb::ScanRequest request, const cluster::Payload& cuboid, const CallPtr& call);
  void ServeShare(pb::ScanRequest request, const cluster::Payload& cuboid, const CallPtr& call);
  void Scan(const pb::ScanRequest& request, const AskerPtr& asker);
  void ScanJoints(const pb::ScanRequest& request, JointSlices joints, const AskerPtr& asker,
                  std::shared_ptr<Delivery> delivery = nullptr);
  // `request` has only what is passed on. `done` gets what was learnt of the nodes too, or else
  // what to decline with. The result cancels.
  using Collected =
      std::expected<std::pair<cluster::Gathered, pb::ScanReply>, Result<pb::ScanReply>>;
  std::function<void()> Collect(cluster::Routes from, pb::ScanRequest request,
                                cluster::Payload cuboid, std::function<void(Collected)> done);
  // Collects and merges.
  void Gather(cluster::Routes from, pb::ScanRequest request, const AskerPtr& asker);

  // query_stages.cc
  struct Stage;
  void ServeStage(pb::ScanRequest request, pb::Piece place, const AskerPtr& asker);
  void PlanPass(const std::shared_ptr<Stage>& stage);
  void CollectRows(const std::shared_ptr<Stage>& stage, Delivery delivery);
  void RunPass(const std::shared_ptr<Stage>& stage, Delivery delivery);

  static QueryScheduler::Ticket TicketOf(const pb::ScanRequest& request, bool goes_first);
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
  cluster::Broadcast broadcast_;
  std::atomic<std::uint64_t> erasure_version_ = 0;
  cluster::Dispatcher dispatcher_;
  SuppliedShelf supplied_;
  DiskQueues disks_;
  QueryScheduler scheduler_;
};

}  // namespace shellcube::node
