#include "cluster/transfer/optimize.h"

#include <spdlog/spdlog.h>
#include <spdlog/stopwatch.h>

#include <algorithm>
#include <mutex>

#include "base/parallel.h"
#include "cluster/placement/placement.h"
#include "cluster/transfer/build.h"
#include "cluster/transfer/relayout.h"
#include "cluster/transfer/room.h"
#include "cube/chooser.h"
#include "cube/learned.h"
#include "cube/shape_log.h"

namespace shellcube::cluster {
namespace {

// Long, since the choice is made without the log of a gateway that misses it.
constexpr std::chrono::seconds kGatewayPatience{10};
// Enough to see all but the rarest members, and from enough entities.
constexpr std::size_t kSampleRows = 1 << 16;
constexpr std::size_t kSampledRows = 1 << 19;
// Of the log's scanning. Less isn't worth a change of layout, and is within a choice's noise.
constexpr double kLeastGain = 0.02;
// For each fact. It takes a node with 3.75 million facts about 4 s, when it has no queries.
constexpr double kRoundBuildNs = 1000;
// One core merges a fragment, and a compaction rewrites it whole.
constexpr std::uint64_t kFragmentBytes = 4 << 20;
constexpr std::size_t kMostFragments = 1024;

const pb::Table* TableIn(const pb::State& state, TableId id) {
  const auto found = std::ranges::find(state.tables(), std::to_underlying(id), &pb::Table::id);
  return found == state.tables().end() || found->has_erasing() ? nullptr : &*found;
}

// Every disk gets a fragment, unless they would be tiny.
std::size_t FragmentsFor(const pb::State& state, const pb::Layout& layout,
                         const cube::Choice& choice) {
  std::uint64_t bytes = 0;
  for (const pb::LearnedCuboid& cuboid : layout.learned()) bytes += cuboid.bytes();
  for (const cube::NewCuboid& added : choice.added) bytes += added.cuboid.bytes();
  std::size_t disks = 0;
  for (const pb::Node& node : state.nodes()) disks += node.disks();
  // A smaller fragment isn't worth its files, even to give every disk one.
  constexpr std::uint64_t kTinyBytes = 256 << 10;
  return std::clamp<std::size_t>(
      std::max(bytes / kFragmentBytes, std::min(disks, bytes / kTinyBytes)), 1,
      std::clamp<std::size_t>(disks, 64, kMostFragments));
}

// Cuboids must never take the room that the next batch needs.
Status CheckRoom(net::Network& network, const pb::State& state, const pb::Table& planned,
                 const std::set<std::uint32_t>& fragments) {
  constexpr std::uint64_t kTimesTheirBytes = 4;  // For pieces, old files, and some to spare.
  std::map<std::uint32_t, std::uint64_t> bytes;
  for (const auto& cuboid : planned.layout().learned()) bytes[cuboid.fragment()] += cuboid.bytes();
  Room room = Room::Measure(network, state.nodes());
  for (pb::Shard shard : planned.shards()) {
    if (!cube::IsLearned(shard.key()) || !fragments.contains(shard.key().id())) continue;
    shard.clear_files();
    shard.add_files()->set_bytes(kTimesTheirBytes * bytes[shard.key().id()]);
    if (!room.Take(shard)) {
      return Fail(code::kDiskFull, "the disks are too full for new cuboids",
                  "Free some space, or add nodes.");
    }
  }
  return {};
}

// Commits one round, if the table still has the layout that was `expected`. Returns the new one.
Result<pb::Layout> Apply(net::Network& network, Change& change, TableId id,
                         const pb::Layout& expected, std::span<const cube::NewCuboid> added,
                         std::span<const std::uint32_t> dropped, std::size_t fragments) {
  const pb::State& base = change.base()->state;
  const pb::Table* old = TableIn(base, id);
  if (old == nullptr || old->layout().SerializeAsString() != expected.SerializeAsString()) {
    return Fail(code::kConflict, "the table's layout changed while its cuboids were being chosen");
  }
  pb::Table planned = *old;
  pb::Layout& layout = *planned.mutable_layout();
  layout.clear_learned();
  std::set<std::uint32_t> changed;
  for (const pb::LearnedCuboid& cuboid : old->layout().learned()) {
    if (std::ranges::contains(dropped, cuboid.id())) {
      changed.insert(cuboid.fragment());
    } else {
      *layout.add_learned() = cuboid;
    }
  }
  const std::uint32_t first_new = layout.last_cuboid_id() + 1;
  cube::AddCuboids(added, fragments, layout);
  for (const pb::LearnedCuboid& cuboid : layout.learned()) {
    if (cuboid.id() >= first_new) changed.insert(cuboid.fragment());
  }
  PlaceCubeFragments(base, planned);

  if (!added.empty()) SC_TRY(CheckRoom(network, base, planned, changed));
  CuboidWork work{.fragments = changed, .first_cuboid = first_new, .facts = RowsOf(planned)};
  if (!added.empty()) work.slices.assign(old->shards().begin(), old->shards().end());
  BuiltCuboids built = SC_TRY(BuildCuboids(network, change.id(), base.nodes(), planned, work));
  // A changed fragment now holds exactly those that were built.
  for (const pb::LearnedCuboid& cuboid : std::exchange(*layout.mutable_learned(), {})) {
    const auto size = built.sizes.find(cuboid.id());
    if (size == built.sizes.end() && changed.contains(cuboid.fragment())) continue;
    pb::LearnedCuboid& kept = *layout.add_learned() = cuboid;
    if (size != built.sizes.end()) kept.MergeFrom(size->second);
  }
  const std::set<std::uint32_t> filled = cube::LearnedFragments(layout);
  std::erase_if(built.shards,
                [&](const pb::Shard& shard) { return !filled.contains(shard.key().id()); });
  SC_TRY(change.Commit([&](pb::State& state) -> Result<Effect> {
    pb::Table* table = FindTable(state, id);
    if (table == nullptr) return Effect::kNone;
    *table->mutable_layout() = layout;
    PlaceCubeFragments(state, *table);
    ReplaceFiles(*table, built.shards);
    return Effect::kNewLayout;
  }));
  return layout;
}

}  // namespace

CollectedShapes CollectShapes(const Config& config, net::Network& network, TableId table) {
  const std::vector<Member> gateways = config.WithRole(net::Role::kGateway);
  pb::ShapesRequest request;
  request.set_table(std::to_underlying(table));
  CollectedShapes collected;
  cube::ShapeLog log;
  std::mutex mutex;
  std::ignore = ParallelFor(gateways.size(), gateways.size(), [&](std::size_t index) {
    const auto reply = network.Ask<pb::Shapes>({gateways[index].Address(), net::Role::kGateway},
                                               request, {}, kGatewayPatience);
    const std::scoped_lock lock(mutex);
    reply ? log.Add(reply->message) : collected.silent_gateways.push_back(gateways[index].name);
    return Status();
  });
  collected.shapes = log.ToMessage();
  return collected;
}

Result<Optimized> Optimize(Cluster& cluster, const ChangeOptions& options, const pb::Shapes& shapes,
                           Urgency urgency) {
  const spdlog::stopwatch stopwatch;
  const bool is_background = urgency == Urgency::kBackground;
  // Most choices in the background come to nothing, so they make no load wait.
  std::unique_ptr<Change> change =
      is_background ? nullptr : SC_TRY(Change::Begin(cluster, options));
  SnapshotPtr seen = is_background ? SC_TRY(cluster.Latest()) : change->base();
  const pb::Table* table = TableIn(seen->state, options.table);
  if (table == nullptr || RowsOf(*table) == 0) return Optimized();
  Files files(cluster.network(), seen->state.nodes());
  const cube::Choice choice = cube::ChooseCuboids(
      *table, shapes, SC_TRY(SampleRuns(*table, files, kSampleRows, kSampledRows)),
      {.nodes = static_cast<std::size_t>(seen->state.ring_size()), .must_pay = is_background});
  spdlog::info("chose {} new cuboids of {} after {:.2f} s", choice.added.size(),
               table->schema().name(), stopwatch);
  Optimized done{.layout = table->layout(), .saved = choice.saved_before};
  if ((choice.added.empty() && choice.dropped.empty()) ||
      (is_background && choice.saved_after < choice.saved_before + kLeastGain &&
       !choice.drops_waste)) {
    return done;
  }
  const std::size_t fragments = FragmentsFor(seen->state, done.layout, choice);
  seen.reset();

  // The old ones go last, so that no query lacks both an old cuboid and its successor.
  std::span<const cube::NewCuboid> rest = choice.added;
  do {
    std::size_t count = 0;
    for (double ns = 0; count < rest.size() && (!is_background || ns < kRoundBuildNs);) {
      ns += rest[count++].build_ns;
    }
    const auto dropped =
        std::span(choice.dropped).first(count == rest.size() ? choice.dropped.size() : 0);
    if (!change) change = SC_TRY(Change::Begin(cluster, options));
    done.layout = SC_TRY(Apply(cluster.network(), *change, options.table, done.layout,
                               rest.first(count), dropped, fragments));
    change.reset();
    rest = rest.subspan(count);
  } while (!rest.empty());
  spdlog::info("built them after {:.2f} s", stopwatch);
  done.added = choice.added.size();
  done.dropped = choice.dropped.size();
  done.saved = choice.saved_after;
  return done;
}

}  // namespace shellcube::cluster
