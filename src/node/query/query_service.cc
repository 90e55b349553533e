#include "node/query/query_service.h"

#include <algorithm>

#include "base/memory_shares.h"
#include "cluster/runtime/metrics.h"
#include "node/memory_watch.h"
#include "node/query/whole_request.h"
#include "proto/node.pb.h"
#include "query/merge/shares.h"

namespace shellcube::node {
namespace {

using namespace std::chrono_literals;
using net::Role;
using Clock = QueryScheduler::Clock;

// Longer waits are the coordinator's, which can say what is missing.
constexpr auto kBranchPatience = 300ms;
constexpr auto kPiecePatience = 2s;  // Giving up wastes every node's work.
// Long enough for a silent node to be replaced.
constexpr auto kPiecesWait = 5s;
// An analyst's pause between two questions under one policy, or with one list.
constexpr auto kKeepChunks = 10min;
// While a disk hangs, a step that takes so long is taken to be waiting for it.
constexpr auto kStuckStep = 10s;

// A load's files arrive several at a time, however small the node.
constexpr std::uint64_t kLeastReceivingBytes = std::uint64_t{128} << 20;

Clock::time_point ArrivalOf(const pb::ScanRequest& request) {
  return Clock::now() - std::chrono::microseconds(std::min<std::uint64_t>(request.age_us(), 1e9));
}

Owner OwnerOf(const pb::ScanRequest& request) {
  return {.user = request.user(),
          .session = request.session(),
          .statement = request.statement(),
          .is_heavy = request.is_heavy()};
}

QueryScheduler::Ticket TicketToScan(const pb::ScanRequest& request, std::size_t slices) {
  return {.owner = OwnerOf(request),
          .steps = slices,
          .parcels = static_cast<std::size_t>(request.parcels_size() / 2),
          .arrival = ArrivalOf(request),
          .spread = request.spread()};
}

// The nodes under a branch that didn't know their parcels.
struct Unprepared {
  std::mutex mutex;
  pb::ScanReply reply;
};

}  // namespace

QueryService::QueryService(net::Network& network, pb::ChunkSource self, store::Store& store,
                           int threads, std::uint64_t memory_bytes)
    : network_(network),
      store_(store),
      threads_(static_cast<std::size_t>(threads)),
      query_memory_bytes_(memory_bytes / 4),
      parcels_(std::make_shared<ParcelCache>(store, memory::Limit() / 2, MostOpenFiles(), threads)),
      warmer_(std::make_shared<Workers>("warm", 1, Priority::kBackground)),
      shelf_(memory_bytes / 8),
      broadcast_(network, std::move(self), memory_bytes / 32),
      dispatcher_(network, broadcast_, memory_bytes / 4),
      supplied_(network, threads_, memory_bytes / 8),
      disks_(store),
      scheduler_({.threads = threads_}) {
  network.LimitReceiving(std::max(memory_bytes / 4, kLeastReceivingBytes));
  store.OnDrop([parcels = parcels_](const Digest& file) { parcels->OnDrop(file); });
  store.OnPut([parcels = parcels_, weak = std::weak_ptr(warmer_)](const auto& key, auto file) {
    const auto warmer = weak.lock();
    if (!warmer || key.kind() != pb::SHARD_KIND_SLICE) return;
    warmer->Post([parcels, key, file] { parcels->Warm(key, file); });
  });
  network.Handle<pb::ProbeRequest>(
      {Role::kGateway, Role::kNode},
      [](const auto&, const auto& call) { call->Respond(pb::Done()); });
  network.Handle<pb::PrepareRequest>({Role::kGateway},
                                     [this](const auto& request, const auto& call) {
                                       parcels_->Prepare(request);
                                       call->Respond(pb::Done());
                                     });
  network.Handle<pb::ScanRequest>({Role::kGateway, Role::kNode}, [this](pb::ScanRequest request,
                                                                        const auto& call) {
    ReceiveWhole(broadcast_, std::move(request), call, std::bind_front(&QueryService::Serve, this));
  });
  metrics::BeforeScrape([this] {
    const QueryScheduler::Census jobs = scheduler_.TakeCensus();
    metrics::Gauge("node_query_queue_parcels", "Parcels queued or being scanned")
        .Set(static_cast<double>(jobs.parcels));
    metrics::Gauge("node_query_memory_bytes", "Memory held by running queries")
        .Set(static_cast<double>(jobs.memory_bytes));
    metrics::Gauge("node_heavy_queries", "Requests that give way to the others")
        .Set(static_cast<double>(jobs.heavy_jobs));
    metrics::Gauge("node_query_pieces_bytes", "Pieces of large answers that wait to be asked for")
        .Set(static_cast<double>(shelf_.bytes()));
    metrics::Gauge("node_supplied_bytes", "Memory that holds rows of saved cohorts")
        .Set(static_cast<double>(supplied_.bytes()));
    metrics::Gauge("node_request_chunk_bytes", "Memory that holds parts of long requests")
        .Set(static_cast<double>(broadcast_.kept_bytes()));
    metrics::Gauge("node_short_of_memory", "1 while the machine can't cache all its nodes' files")
        .Set(IsShortOfMemory() ? 1 : 0);
  });
  MemoryShares::OfProcess().SetGiveWay([this](std::uint64_t bytes) {
    std::packaged_task<void()> task([this, bytes] { GiveWay(bytes); });
    std::future<void> given = task.get_future();
    emptier_.Post(std::move(task));
    return given;
  });
  Housekeep();
}

QueryService::~QueryService() {
  MemoryShares::OfProcess().SetGiveWay(nullptr);
  supplied_.Stop();  // Its threads submit jobs, which use it.
  disks_.Stop();     // Its threads resume them.
}

void QueryService::ForgetErased(std::uint64_t erasure_version) {
  supplied_.ForgetBefore(erasure_version);
  if (erasure_version_.exchange(erasure_version) != erasure_version)
    broadcast_.ForgetUnusedSince(Clock::time_point::max());
}

void QueryService::GiveWay(std::uint64_t bytes) {
  if (!MemoryShares::IsShort(bytes)) return;
  broadcast_.ForgetUnusedSince(Clock::time_point::max());
  parcels_->CloseWhile([&](const CachedShard&) { return MemoryShares::IsShort(bytes); });
}

void QueryService::Serve(pb::ScanRequest request, const cluster::Payload& cuboid,
                         const CallPtr& call) {
  static auto& branches =
      metrics::Counter("node_query_branches_total", "Branches of merge trees gathered here");
  static auto& ages = metrics::Counter("node_query_age_seconds_total",
                                       "The ages with which requests came. The oldest go first");
  ages.Increment(static_cast<double>(request.age_us()) / 1e6);
  if (!MemoryShares::MayHold(cuboid.message_bytes())) {
    return call->Fail(MemoryShares::Crowded());
  }
  if ((request.has_piece() || request.has_share()) && !gate_.Admit(call)) return;
  if (request.has_piece()) return ServePiece(std::move(request), cuboid, call);
  if (request.has_share()) return ServeShare(std::move(request), cuboid, call);
  const AskerPtr asker = AskerOf(call, cuboid, request.most_reply_bytes());
  if (!request.has_branch()) {
    call->AllowLinger(net::Linger(request.linger_us()));
    return Scan(request, asker);
  }
  branches.Increment();
  cluster::Routes routes = cluster::BranchRoutes(request.branch());
  request.clear_branch();
  Gather(std::move(routes), std::move(request), asker);
}

void QueryService::ServePiece(pb::ScanRequest request, const cluster::Payload& cuboid,
                              const CallPtr& call) {
  const AskerPtr asker = shelf_.Take(request.piece(), cuboid, call);
  if (!asker) return;
  pb::Piece piece = std::move(*request.mutable_piece());
  request.clear_piece();
  if (!piece.has_branch()) {
    if (!request.ring().empty()) return ServeStage(std::move(request), std::move(piece), asker);
    *request.mutable_parcels() = piece.parcel();
    return Scan(request, asker);
  }
  google::protobuf::RepeatedPtrField<pb::Branch> branch;
  branch.Add()->Swap(piece.mutable_branch());
  piece.clear_branch();
  piece.mutable_cuts()->RemoveLast();
  cluster::Routes routes = cluster::PieceRoutes(piece, branch);
  routes.common.mutable_ring()->Swap(request.mutable_ring());
  Gather(std::move(routes), std::move(request), asker);
}

void QueryService::ServeShare(pb::ScanRequest request, const cluster::Payload& cuboid,
                              const CallPtr& call) {
  static auto& shares =
      metrics::Counter("node_query_shares_total", "Shares of large answers finished here");
  shares.Increment();
  const AskerPtr asker = AskerOf(call, cuboid, 0);
  pb::Share share = std::move(*request.mutable_share());
  request.clear_share();
  if (!request.ring().empty()) return ServeStage(std::move(request), share.piece(), asker);
  const QueryScheduler::Ticket ticket = TicketOf(request, /*goes_first=*/true);
  auto gather = [this, call, share = std::move(share),
                 request = std::move(request)](pb::Cuboid whole) mutable -> Status {
    pb::Piece& piece = *share.mutable_piece();
    query::SharePlan plan = SC_TRY(query::PlanShare(
        std::move(whole), query::ShareKeys(piece.keys().begin(), piece.keys().end())));
    const Work::Outside sharing;
    piece.mutable_keys()->Assign(plan.keys.begin(), plan.keys.end());
    Gather(cluster::PieceRoutes(piece, share.branches()), std::move(request),
           AskerOf(call, std::move(plan.lowered)));
    return {};
  };
  Submit(MakePlanJob(asker, std::move(gather)), ticket, *asker);
}

void QueryService::Scan(const pb::ScanRequest& request, const AskerPtr& asker) {
  CachedShards shards;
  JointSlices joints;
  for (int i = 0; i + 1 < request.parcels_size(); i += 2) {
    if (parcels_->Find({.high = request.parcels(i), .low = request.parcels(i + 1)}, shards,
                       joints)) {
      continue;
    }
    pb::ScanReply reply;
    reply.set_outcome(pb::ScanReply::UNPREPARED);
    return asker->Decline(reply);
  }
  if (shards.empty() && !joints.empty()) return ScanJoints(request, std::move(joints), asker);
  if (shards.empty() || !joints.empty() || (request.has_cube_group() && shards.size() > 1)) {
    return asker->Decline(Fail(code::kProtocol, "a scan names the wrong number of shards"));
  }
  const QueryCall query{.asker = asker, .scheduler = scheduler_, .disks = disks_};
  if (request.has_cube_group()) {
    // It costs less than the step that it may have to wait for, so it goes first.
    return Submit(MakeCubeJob(query, shards.front(), request.cube_group(), request.cube_facts()),
                  TicketOf(request, /*goes_first=*/true), *asker);
  }
  const QueryScheduler::Ticket ticket = TicketToScan(request, shards.size());
  Submit(MakeScanJob(query, store_, std::move(shards),
                     {.lanes = threads_, .memory_bytes = query_memory_bytes_}),
         ticket, *asker);
}

// No query thread waits for a gateway.
void QueryService::ScanJoints(const pb::ScanRequest& request, JointSlices joints,
                              const AskerPtr& asker, std::shared_ptr<Delivery> delivery) {
  std::vector<SliceId> ids;
  for (const auto& joint : joints) ids.push_back(SliceId{joint->description.id()});
  const QueryScheduler::Ticket ticket = TicketToScan(request, joints.size());
  auto scan = [this, joints = std::move(joints), asker, ticket,
               delivery = std::move(delivery)](Result<SuppliedSlices> supplied) {
    if (!supplied) return asker->Decline(std::unexpected(supplied.error()));
    Submit(MakeScanJob({.asker = asker, .scheduler = scheduler_, .disks = disks_}, store_,
                       {.network = &network_,
                        .slices = joints,
                        .supplied = *std::move(supplied),
                        .delivery = delivery},
                       {.lanes = threads_, .memory_bytes = query_memory_bytes_}),
           ticket, *asker);
  };
  supplied_.Collect(request.supplier(), ids, asker->cancelled(), std::move(scan));
}

std::function<void()> QueryService::Collect(cluster::Routes from, pb::ScanRequest request,
                                            cluster::Payload cuboid,
                                            std::function<void(Collected)> done) {
  const auto routes = std::make_shared<const cluster::Routes>(std::move(from));
  const auto unprepared = std::make_shared<Unprepared>();
  const bool is_branch = routes->kind == cluster::Gather::Kind::kParcels;
  cluster::Errand errand{.routes = routes,
                         .request = std::move(request),
                         .cuboid = std::move(cuboid),
                         .patience = is_branch ? kBranchPatience : kPiecePatience,
                         .is_relayed = true,
                         .is_branch = is_branch,
                         .on_unprepared = [unprepared](NodeId node) {
                           const std::scoped_lock lock(unprepared->mutex);
                           unprepared->reply.add_unprepared_nodes(std::to_underlying(node));
                         }};
  auto report = [this, is_branch, unprepared,
                 done = std::move(done)](Result<cluster::Gathered> gathered) {
    if (!gathered && !gathered.error().Is(code::kUnavailable)) {
      return done(Collected(std::unexpect, std::unexpect, gathered.error()));
    }
    std::unique_lock lock(unprepared->mutex);
    pb::ScanReply reply = unprepared->reply;
    lock.unlock();
    // Only a gateway asks for a branch. A node would have to dial strangers to check a rumour.
    if (is_branch) {
      for (const NodeId node : dispatcher_.Rumours())
        reply.add_silent_nodes(std::to_underlying(node));
    }
    if (gathered) return done(std::pair(*std::move(gathered), std::move(reply)));
    reply.set_outcome(pb::ScanReply::STUCK);
    done(Collected(std::unexpect, std::move(reply)));
  };
  return dispatcher_.Start(std::move(errand), std::move(report));
}

void QueryService::Gather(cluster::Routes from, pb::ScanRequest request, const AskerPtr& asker) {
  // The query will have queued once already, for its scans.
  auto merge = [this, asker, ticket = TicketOf(request, /*goes_first=*/true)](Collected collected) {
    if (!collected) return asker->Decline(collected.error());
    Submit(MakeMergeJob({.asker = asker, .scheduler = scheduler_, .disks = disks_},
                        std::move(collected->first), std::move(collected->second)),
           ticket, *asker);
  };
  asker->OnCancel(Collect(std::move(from), std::move(request), asker->cuboid(), std::move(merge)));
}

QueryScheduler::Ticket QueryService::TicketOf(const pb::ScanRequest& request, bool goes_first) {
  return {.owner = OwnerOf(request), .arrival = ArrivalOf(request), .goes_first = goes_first};
}

void QueryService::Submit(std::shared_ptr<QueryJob> job, const QueryScheduler::Ticket& ticket,
                          Asker& asker) {
  static auto& requests = metrics::Counter("node_query_requests_total", "Query requests queued");
  static auto& refusals =
      metrics::Counter("node_query_refusals_total", "Query requests that found the queue full");
  if (scheduler_.Submit(std::move(job), ticket)) return requests.Increment();
  refusals.Increment();
  asker.Decline(Fail(code::kOverloaded, "a node's query queue is full", "Try again later."));
}

void QueryService::Housekeep() {
  gate_.Review(store_.HasHungDisk() && scheduler_.TakeCensus().longest_step > kStuckStep);
  parcels_->Sweep();
  supplied_.Sweep();
  broadcast_.ForgetUnusedSince(Clock::now() - kKeepChunks);
  shelf_.DropOlderThan(Clock::now() - kPiecesWait);
  network_.After(2s, [this] { Housekeep(); });
}

}  // namespace shellcube::node
