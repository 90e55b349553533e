#include "gateway/coordinator.h"

#include <algorithm>
#include <format>

#include "cluster/metrics.h"
#include "query/finish.h"
#include "query/solve.h"
#include "query/split.h"

namespace shellcube::gateway {
namespace {

using namespace std::chrono_literals;

// How long a query waits for data that no node can give.
constexpr auto kPatience = 10s;
constexpr auto kFirstPatience = 1s;  // Before it looks for the same facts elsewhere.
constexpr auto kCubePatience = 50ms;

constexpr std::size_t kMaxRunningScans = 256;
constexpr auto kAdmissionPatience = 60s;

// With no more scans than this, cores are idle, so latency matters more than CPU.
constexpr std::size_t kFewScans = 2;

// With this many, a statement will queue on the nodes anyway. It may as well spend a little of that
// time waiting to share a round of the witnesses.
constexpr std::size_t kCrowd = 32;
constexpr int kLatenciesPerPinDelay = 16;
constexpr std::chrono::microseconds kLongestPinDelay = 5ms;

// Partial answers larger than this, all together, are better merged by the tree.
constexpr std::uint64_t kMostFlatBytes = std::uint64_t{128} << 20;

constexpr std::uint64_t kMaxCacheBytes = std::uint64_t{1} << 30;

bool IsUnavailable(const Result<cluster::Gathered>& gathered) {
  return !gathered && gathered.error().Is(code::kUnavailable);
}

cluster::Errand ErrandFor(const pb::Cuboid& cuboid) {
  cluster::Errand errand{.cuboid = Bytes::Own(cuboid.SerializeAsString())};
  if (cuboid.has_row_limit()) errand.enough_rows = cuboid.row_limit();
  return errand;
}

std::string DescribeParcel(const pb::State& state, const pb::Parcel& parcel) {
  const std::string first = cluster::Describe(state, parcel.shards(0).key());
  if (parcel.shards_size() == 1) return first;
  return std::format("{} (with {} more on the same nodes)", first, parcel.shards_size() - 1);
}

void DescribeBatches(const pb::State& state, pb::DescribeReply& reply) {
  for (const pb::Table& table : state.tables()) {
    for (const pb::Batch& batch : table.batch_log()) {
      pb::DescribeReply::Batch& row = *reply.add_batches();
      row.set_table(table.schema().name());
      row.set_name(batch.name());
      row.set_epoch(batch.epoch());
      row.set_rows(batch.rows());
      row.set_committed_unix_ms(batch.committed_unix_s() * 1000);
      row.set_retracted(batch.retracted_epoch() != 0);
    }
  }
}

}  // namespace

struct Coordinator::Query {
  ViewPtr pinned;  // The newest layout of its epoch that it knows.
  ViewPtr view;    // That one, perhaps with more holders.
  const TableView* table;
  Waiter& waiter;
  pb::RunReply& reply;
  QueryLog::Entry& entry;
  std::vector<std::shared_ptr<const void>> memory;  // Reserved until the answer is encoded.
};

Coordinator::Coordinator(cluster::Cluster& cluster, const Options& options)
    : threads_(options.threads),
      always_tree_(options.always_tree),
      fan_out_(options.threads),
      views_(cluster, options.dictionary_folder, options.tree_from_nodes, kPatience),
      dispatcher_(cluster.network(), options.memory_bytes / 4 * 3),
      admission_(kMaxRunningScans, kAdmissionPatience),
      cache_(std::min(kMaxCacheBytes, options.memory_bytes / 8)) {
  metrics::BeforeScrape([this] {
    const auto set = [](const char* name, const char* help, std::size_t value) {
      metrics::Gauge(name, help).Set(static_cast<double>(value));
    };
    set("queries_scanning", "Queries admitted to the nodes", admission_.running());
    set("queries_waiting", "Queries waiting to be admitted", admission_.waiting());
    set("result_cache_bytes", "Memory held by the result cache", cache_.bytes());
    set("silent_nodes", "Nodes that queries are avoiding", dispatcher_.SilentNodes().size());
  });
}

void Coordinator::Pin(ViewKeeper::Callback done) {
  if (admission_.running() < kCrowd) return views_.Acquire(std::move(done));
  const auto delay = std::chrono::duration_cast<std::chrono::microseconds>(
      dispatcher_.typical_latency() / kLatenciesPerPinDelay);
  views_.AcquireInCompany(std::min(delay, kLongestPinDelay), std::move(done));
}

Result<Bytes> Coordinator::Run(const ViewPtr& view, pb::RunRequest request, Waiter& waiter,
                               pb::RunReply& reply) {
  const std::uint64_t epoch = view->state().epoch();
  const TableView* table = view->FindTable(request.table());
  if (table == nullptr) {
    return Fail(code::kNotFound, std::format("the table does not exist at epoch {}", epoch));
  }
  QueryLog::Entry entry(log_, request.backend_pid(), table->table->schema().name(), epoch);
  Query query{.pinned = view,
              .view = view,
              .table = table,
              .waiter = waiter,
              .reply = reply,
              .entry = entry};
  if (request.plan_only()) return Compute(query, request);

  Result<Bytes> answer;
  if (request.use_result_cache()) {
    // Every layout of an epoch gives the same answer.
    request.clear_version();
    request.clear_backend_pid();
    reply.set_path(pb::QUERY_PATH_RESULT_CACHE);
    answer = cache_.Get(epoch, request.SerializeAsString(), waiter,
                        [&] { return Compute(query, request); });
  } else {
    answer = Compute(query, request);
  }
  entry.Record(reply, answer.transform([](const Bytes&) {}));
  return answer;
}

Result<Bytes> Coordinator::Compute(Query& query, pb::RunRequest& request) {
  pb::RunReply& reply = query.reply;
  const query::Lowered lowered = SC_TRY(query::Lower(std::move(*request.mutable_cuboid())));
  const auto route =
      request.avoid_cubes() ? std::nullopt : cube::Route(*query.table->table, lowered.cuboid);
  reply.set_path(route ? pb::QUERY_PATH_CUBE : pb::QUERY_PATH_ASSEMBLY);
  reply.set_shards(route ? 1 : query.table->slices.shards);
  if (request.plan_only()) return Bytes();

  reply.set_plan_us(query.entry.Enter("gathering"));
  Result<query::Answer> answer = Fail(code::kUnavailable, {});
  if (route) {
    answer = AskCube(query, *route, lowered.cuboid).and_then([&](query::Partial cells) {
      return query::Finish(lowered, std::move(cells));
    });
  }
  if (!answer && answer.error().Is(code::kUnavailable)) {
    reply.set_path(pb::QUERY_PATH_ASSEMBLY);
    reply.set_shards(query.table->slices.shards);
    answer = query::Solve(lowered, query.table->table->layout(), [&](const pb::Cuboid& cuboid) {
      return request.avoid_cubes() ? Scan(query, cuboid) : ScanWhatCubesLack(query, cuboid);
    });
  }
  Bytes encoded = Bytes::Own(query::Encode(SC_TRY(std::move(answer))));
  reply.set_finish_us(reply.finish_us() + query.entry.Enter("replying"));
  return encoded;
}

Result<query::Partial> Coordinator::AskCube(Query& query, const cube::CubeRoute& route,
                                            const pb::Cuboid& cuboid) {
  const Source& fragment = query.table->cubes.at(route.fragment);
  cluster::Errand errand = ErrandFor(cuboid);
  errand.routes = fragment.flat;
  errand.patience = kCubePatience;
  errand.request.set_cube_group(route.group);
  return Merge(query, cuboid, Gather(query, fragment, std::move(errand)));
}

Result<query::Partial> Coordinator::Scan(Query& query, const pb::Cuboid& cuboid) {
  return Merge(query, cuboid, Assemble(query, ErrandFor(cuboid)));
}

// Cells can't count entities, but they can spare the scan that does from reading any measure.
Result<query::Partial> Coordinator::ScanWhatCubesLack(Query& query, const pb::Cuboid& cuboid) {
  const auto split = query::SplitOffEntities(cuboid);
  const auto route = split ? cube::Route(*query.table->table, split->others) : std::nullopt;
  if (!route) return Scan(query, cuboid);
  Result<query::Partial> others = AskCube(query, *route, split->others);
  if (!others) return others.error().Is(code::kUnavailable) ? Scan(query, cuboid) : others;
  return query::Rejoin(cuboid, SC_TRY(Scan(query, split->entities)), *std::move(others));
}

Result<cluster::Gathered> Coordinator::Assemble(Query& query, cluster::Errand errand) {
  pb::RunReply& reply = query.reply;
  reply.set_finish_us(reply.finish_us() + query.entry.Enter("waiting for admission"));
  const Admission::Place place = SC_TRY(admission_.Enter(query.waiter));
  reply.set_admission_us(reply.admission_us() + query.entry.Enter("gathering"));
  errand.request.set_spread(admission_.running() <= kFewScans);
  errand.patience = kFirstPatience;

  if (query.table->slices.tree) {
    auto gathered = GatherWidely(query, errand);
    if (gathered) fan_out_.OnScan(std::chrono::microseconds(gathered->work.queue_us()));
    if (!IsUnavailable(gathered)) return gathered;
  }
  // Only a flat gather knows which slices are missing.
  std::optional<Source> singles;
  for (auto waited = 0s;; errand.patience += kFirstPatience) {
    const Source& source = singles ? *singles : query.table->slices;
    errand.routes = source.flat;
    auto gathered = Gather(query, source, errand);
    waited += std::chrono::duration_cast<std::chrono::seconds>(errand.patience);
    if (!IsUnavailable(gathered) || waited >= kPatience) return gathered;
    FollowRepairs(query);
    // Each holder of a parcel may have lost a different slice of it.
    singles = OneByOne(query.view->state(), query.table->slices);
    reply.set_gather_us(reply.gather_us() + query.entry.Enter("waiting for a replica"));
  }
}

// For a table that has a merge tree.
Result<cluster::Gathered> Coordinator::GatherWidely(Query& query, cluster::Errand errand) {
  static auto& flat = metrics::Counter("query_flat_gathers_total", "Scans that skipped the tree");
  const Source& source = query.table->slices;
  if (!always_tree_ && fan_out_.PrefersFlat(source.parcels.size(), admission_.running())) {
    flat.Increment();
    const auto started = std::chrono::steady_clock::now();
    cluster::Errand small = errand;
    small.routes = source.flat;
    small.request.set_most_merge_bytes(kMostFlatBytes);
    auto gathered = Gather(query, source, std::move(small));
    if (gathered || !gathered.error().Is(code::kOutOfMemory)) return gathered;
    errand.request.set_age_us((std::chrono::steady_clock::now() - started) / 1us);
  }
  errand.routes = source.tree;
  return Gather(query, source, std::move(errand));
}

Result<cluster::Gathered> Coordinator::Gather(Query& query, const Source& source,
                                              cluster::Errand errand) {
  // The errand may be remembered by the network for longer than its version should stay pinned.
  errand.on_unprepared = [weak = std::weak_ptr(query.view)](NodeId node) {
    if (const ViewPtr view = weak.lock()) view->Remind(node);
  };
  if (errand.routes == source.flat) {
    errand.describe = [weak = std::weak_ptr(query.view), &source](std::uint32_t part) {
      const ViewPtr view = weak.lock();
      return view ? DescribeParcel(view->state(), source.parcels[part].parcel) : "";
    };
  }
  const auto slot = std::make_shared<Waiter::Slot<cluster::Gathered>>(query.waiter);
  const auto cancel = dispatcher_.Start(std::move(errand),
                                        [slot](auto gathered) { slot->Fill(std::move(gathered)); });
  auto gathered = query.waiter.Take(*slot);
  if (!gathered) cancel();
  return gathered;
}

Result<query::Partial> Coordinator::Merge(Query& query, const pb::Cuboid& cuboid,
                                          Result<cluster::Gathered> gathered) {
  query.reply.set_gather_us(query.reply.gather_us() + query.entry.Enter("merging"));
  if (!gathered) return std::unexpected(gathered.error());
  cluster::AddWork(*query.reply.mutable_work(), gathered->work);
  query.memory = std::move(gathered->memory);
  // The cores are shared among the queries that are running.
  const std::size_t sharers = ++merging_ + admission_.running();
  auto merged = gathered->Merge(cuboid, std::max<std::size_t>(threads_ / sharers, 1));
  --merging_;
  return merged;
}

// Repair or a move may have put the epoch's facts on other nodes since it was pinned.
void Coordinator::FollowRepairs(Query& query) {
  const std::uint32_t id = query.table->table->id();
  const ViewPtr newest = views_.Current();
  if (newest == query.pinned || newest->FindTable(id) == nullptr) return;
  if (newest->state().epoch() == query.pinned->state().epoch()) query.pinned = newest;
  query.view = newest == query.pinned ? newest : query.pinned->WithHoldersFrom(*newest);
  query.table = query.view->FindTable(id);
}

Result<pb::DescribeReply> Coordinator::Describe(pb::DescribeRequest::Subject subject,
                                                Waiter& waiter) {
  pb::DescribeReply reply;
  if (subject == pb::DescribeRequest::QUERIES) {
    log_.Describe(reply);
    return reply;
  }
  const auto slot = std::make_shared<Waiter::Slot<ViewPtr>>(waiter);
  Pin([slot](Result<ViewPtr> view) { slot->Fill(std::move(view)); });
  const ViewPtr view = SC_TRY(waiter.Take(*slot));
  if (subject == pb::DescribeRequest::NODES) DescribeNodes(view->state(), reply);
  if (subject == pb::DescribeRequest::BATCHES) DescribeBatches(view->state(), reply);
  return reply;
}

void Coordinator::DescribeNodes(const pb::State& state, pb::DescribeReply& reply) const {
  absl::flat_hash_map<std::uint32_t, pb::DescribeReply::Node> totals;
  for (const pb::Table& table : state.tables()) {
    for (const pb::Shard& shard : table.shards()) {
      for (const std::uint32_t home : shard.homes()) {
        totals[home].set_shards(totals[home].shards() + 1);
      }
      for (const pb::File& file : shard.files()) {
        for (const auto id : file.holders())
          totals[id].set_bytes(totals[id].bytes() + file.bytes());
      }
    }
  }
  const std::vector<NodeId> silent = dispatcher_.SilentNodes();
  for (const pb::Node& node : state.nodes()) {
    const NodeId id{node.id()};
    pb::DescribeReply::Node& row = *reply.add_nodes() = totals[node.id()];
    row.set_name(node.name());
    row.set_address(node.address());
    row.set_state(std::ranges::contains(state.ring(), node.id()) ? "up" : "down");
    if (node.draining()) row.set_state("draining");
    if (std::ranges::contains(silent, id)) row.set_state("down");
    row.set_requests_in_flight(dispatcher_.ParcelsInFlight(id));
  }
}

}  // namespace shellcube::gateway
