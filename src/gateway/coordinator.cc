#include "gateway/coordinator.h"

#include <algorithm>
#include <format>

#include "cluster/runtime/metrics.h"
#include "cube/learned.h"
#include "gateway/joined_tables.h"
#include "query/cuboid/answer.h"

namespace shellcube::gateway {
namespace {

using namespace std::chrono_literals;

// With this many, a statement will queue on the nodes anyway. It may as well spend a little of that
// time waiting to share a round of the witnesses.
constexpr std::size_t kCrowd = 32;
constexpr int kLatenciesPerPinDelay = 16;
constexpr std::chrono::microseconds kLongestPinDelay = 5ms;

// Every epoch empties the cache, so a large gateway's memory is of more use to its queries.
constexpr std::uint64_t kMaxCacheBytes = std::uint64_t{1} << 30;

// It stays while other tables change.
std::uint64_t LayoutOf(const TableView& table) {
  std::uint64_t sum = 0;
  for (const cluster::PlacedParcel& parcel : table.slices.parcels) sum += parcel.digest.low;
  return sum;
}

}  // namespace

Coordinator::Coordinator(cluster::Cluster& cluster, const Options& options)
    : cluster_(cluster),
      saved_(cluster, options.address),
      options_(options),
      views_(cluster, options.dictionary_folder, options.tree_from_nodes, kPatience),
      shapes_(cluster.network(), views_, options.shapes_file),
      supplies_(cluster.network(), views_,
                {.folder = options.supply_folder,
                 .threads = options.threads,
                 .memory_bytes = options.memory_bytes}),
      broadcast_(cluster.network(), cluster::SourceAt(options.address), /*most_kept_bytes=*/0),
      commons_{.threads = options.threads,
               .always_tree = options.always_tree,
               .address = options.address,
               .views = views_,
               .shapes = shapes_,
               .dispatcher{cluster.network(), broadcast_, options.memory_bytes / 4 * 3}},
      cache_(std::min(kMaxCacheBytes, options.memory_bytes / 8)) {
  metrics::BeforeScrape([this] {
    const auto set = [](const char* name, const char* help, std::size_t value) {
      metrics::Gauge(name, help).Set(static_cast<double>(value));
    };
    set("queries_scanning", "Queries admitted to the nodes", commons_.scans.running());
    set("queries_waiting", "Queries waiting to be admitted", commons_.scans.waiting());
    set("queries_waiting_for_memory", "Queries that others have crowded out", large_.waiting());
    set("result_cache_bytes", "Memory held by the result cache", cache_.bytes());
    set("silent_nodes", "Nodes that queries are avoiding",
        commons_.dispatcher.SilentNodes().size());
  });
}

void Coordinator::Pin(ViewKeeper::Callback done) {
  if (commons_.scans.running() < kCrowd) return views_.Acquire(std::move(done));
  const auto delay = std::chrono::duration_cast<std::chrono::microseconds>(
      commons_.dispatcher.typical_latency() / kLatenciesPerPinDelay);
  views_.AcquireInCompany(std::min(delay, kLongestPinDelay), std::move(done));
}

Result<ViewPtr> Coordinator::Pin(Waiter& waiter) {
  const auto slot = std::make_shared<Waiter::Slot<ViewPtr>>(waiter);
  Pin([slot](Result<ViewPtr> view) { slot->Fill(std::move(view)); });
  return waiter.Take(*slot);
}

Result<Bytes> Coordinator::Run(const ViewPtr& view, pb::RunRequest request, Waiter& waiter,
                               pb::RunReply& reply) {
  const std::uint64_t epoch = view->state().epoch();
  const TableView* table = view->FindTable(request.table());
  if (table == nullptr) {
    return Fail(code::kNotFound, std::format("the table does not exist at epoch {}", epoch));
  }
  QueryLog::Entry entry(log_, request.backend_pid(), table->table->schema().name(), epoch);
  if (!request.cuboid().steps().empty()) {
    table = SC_TRY(PrepareSteps(*view, *table, *request.mutable_cuboid()));
    request.set_avoid_cubes(true);
  }
  const auto execute = [&](const pb::Cuboid& cuboid) {
    pb::RunRequest part = request;
    *part.mutable_cuboid() = cuboid;
    return Execution(commons_, view, *table, waiter, entry, reply).Run(std::move(part));
  };
  if (request.plan_only()) return execute(request.cuboid());
  const Owner owner{.user = request.user(),
                    .session = session_seed_ + request.backend_pid(),
                    .statement = request.statement()};
  const auto compute = [&] {
    const pb::Cuboid whole = std::move(*request.mutable_cuboid());
    return large_.Run(owner, whole, waiter, execute);
  };

  Result<Bytes> answer;
  if (request.use_result_cache() && !request.has_slices() && !view->drafted_on()) {
    // Every layout of an epoch gives the same answer, unless that depends on the order of its rows.
    const pb::Cuboid& cuboid = request.cuboid();
    const bool follows_order =
        !cuboid.steps().empty() || cuboid.has_row_limit() || cuboid.has_sample();
    request.set_version(follows_order ? LayoutOf(*table) : 0);
    request.clear_backend_pid();
    request.clear_user();
    request.clear_statement();
    reply.set_path(pb::QUERY_PATH_RESULT_CACHE);
    answer = cache_.Get(view->present_epoch(),
                        std::format("{:016x}{:016x}{}{}", view->state().lineage(), epoch,
                                    view->StampsOf(table->ids()), request.SerializeAsString()),
                        waiter, compute);
  } else {
    answer = compute();
  }
  // The backend has made the request with those labels, and will read the answer with them.
  if (Status sound = view->VouchForDictionaries(*table); !sound)
    answer = std::unexpected(sound.error());
  entry.Record(reply, answer.transform([](const Bytes&) {}));
  return answer;
}

Result<std::uint64_t> Coordinator::CountFacts(const ViewPtr& view, std::uint32_t table,
                                              Waiter& waiter) {
  pb::RunRequest request;
  request.set_table(table);
  request.set_use_result_cache(true);
  request.mutable_cuboid()->add_aggregates()->set_function(pb::Aggregate::COUNT);
  request.mutable_cuboid()->add_sets()->add_aggregates(0);
  pb::RunReply untold;
  const Bytes encoded = SC_TRY(Run(view, std::move(request), waiter, untold));
  const query::Answer answer = SC_TRY(query::DecodeAnswer(encoded.view));
  const query::AnswerTable& total = answer.tables.front();
  return total.rows == 0 ? 0 : total.aggregates.front().column.values.front();
}

Result<pb::DescribeReply> Coordinator::Describe(pb::DescribeRequest::Subject subject,
                                                Waiter& waiter) {
  pb::DescribeReply reply;
  if (subject == pb::DescribeRequest::QUERIES) {
    log_.Describe(reply);
    return reply;
  }
  const ViewPtr view = SC_TRY(Pin(waiter));
  if (subject == pb::DescribeRequest::NODES) DescribeNodes(view->state(), reply);
  if (subject == pb::DescribeRequest::CUBOIDS) DescribeCuboids(view->state(), reply);
  return reply;
}

// The layout has each cuboid's size as it was built. Since then it has grown as its fragment has.
void Coordinator::DescribeCuboids(const pb::State& state, pb::DescribeReply& reply) {
  for (const pb::Table& table : state.tables()) {
    const auto growths = cube::GrowthOfFragments(table);
    for (const pb::LearnedCuboid& cuboid : table.layout().learned()) {
      pb::DescribeReply::Cuboid& row = *reply.add_cuboids();
      row.set_table(table.id());
      *row.mutable_cuboid() = cube::Grown(cuboid, growths.at(cuboid.fragment()));
      shapes_.With(table.id(),
                   [&](const cube::ShapeLog& log) { row.set_hits(log.hits(cuboid.id())); });
    }
  }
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
  const std::vector<NodeId> silent = commons_.dispatcher.SilentNodes();
  for (const pb::Node& node : state.nodes()) {
    const NodeId id{node.id()};
    pb::DescribeReply::Node& row = *reply.add_nodes() = totals[node.id()];
    row.set_name(node.name());
    row.set_address(node.address());
    row.set_state(std::ranges::contains(state.ring(), node.id()) ? "up" : "down");
    if (node.draining()) row.set_state("draining");
    if (std::ranges::contains(silent, id)) row.set_state("down");
    row.set_requests_in_flight(commons_.dispatcher.ParcelsInFlight(id));
  }
}

}  // namespace shellcube::gateway
