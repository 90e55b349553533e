#include "cluster/transfer/optimize.h"

#include <spdlog/spdlog.h>
#include <spdlog/stopwatch.h>

#include <algorithm>
#include <mutex>

#include "base/parallel.h"
#include "cluster/transfer/ask_all.h"
#include "cluster/transfer/cuboid_rounds.h"
#include "cluster/transfer/relayout.h"
#include "cube/chooser.h"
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
// Shorter, so that the most useful cuboids serve soon.
constexpr double kFirstRoundBuildNs = kRoundBuildNs / 4;
// Each is half as long as the last, to fit between two removals.
constexpr int kMostLostRounds = 8;
// A choice that counted on cuboids which were given up is made again.
constexpr int kMostChoices = 3;
// One core merges a fragment, and a compaction rewrites it whole.
constexpr std::uint64_t kFragmentBytes = 4 << 20;
constexpr std::size_t kMostFragments = 1024;
constexpr std::chrono::seconds kProbeTimeout{3};

std::uint64_t BytesOf(std::span<const cube::NewCuboid> cuboids) {
  std::uint64_t bytes = 0;
  for (const cube::NewCuboid& one : cuboids) bytes += one.cuboid.bytes();
  return bytes;
}

// Every disk gets a fragment, unless they would be tiny.
std::size_t FragmentsFor(const pb::State& state, std::uint64_t bytes, cube::BuildMemory memory) {
  std::size_t disks = 0;
  for (const pb::Node& node : state.nodes()) disks += node.disks();
  // A smaller fragment isn't worth its files, even to give every disk one.
  constexpr std::uint64_t kTinyBytes = 256 << 10;
  const std::size_t wanted =
      std::clamp<std::size_t>(std::max(bytes / kFragmentBytes, std::min(disks, bytes / kTinyBytes)),
                              1, std::max<std::size_t>(disks, 64));
  constexpr std::uint64_t kRoomToGrow = 4;
  return std::min(std::max(wanted, kRoomToGrow * bytes / memory.most_footprint()), kMostFragments);
}

struct Builders {
  cube::BuildMemory least_memory;
  std::size_t threads = 0;
};

Builders MeasureBuilders(net::Network& network, const pb::State& state) {
  std::uint64_t bytes = cube::BuildMemory().bytes();
  std::size_t threads = 0;
  for (const auto& status : Probe(network, state.nodes(), kProbeTimeout)) {
    if (!status) continue;
    bytes = std::min(bytes, status->build_bytes());
    threads += status->threads();
  }
  return {.least_memory = cube::BuildMemory(bytes), .threads = threads};
}

// Each round is a change of its own, since clean-up and purges wait for a change to end.
class Optimizer {
 public:
  Optimizer(Cluster& cluster, const OptimizeOptions& options, const pb::Shapes& shapes,
            OptimizeProgress& progress)
      : cluster_(cluster), options_(options), shapes_(shapes), progress_(progress) {}

  Result<Optimized> Run() {
    for (int choices = 1;; ++choices) {
      SC_TRY(Begin());
      const pb::Table* table = TableForCuboids(change_->base()->state, id_);
      if (table == nullptr) return Optimized();
      layout_ = table->layout();
      if (std::ranges::any_of(layout_.learned(), &pb::LearnedCuboid::is_pending)) {
        layout_ = SC_TRY(DropPending(*change_, id_));
      }
      const cube::Choice choice = SC_TRY(Choose(*table));
      const std::size_t given_up = progress_.given_up;
      SC_TRY(Build(choice.added));
      if (progress_.given_up > given_up && choices < kMostChoices) continue;
      // The old ones go last, so that no query lacks both an old cuboid and its successor.
      if (!choice.dropped.empty() || !grown_.empty()) {
        SC_TRY(Resume());
        layout_ = SC_TRY(DropAndMerge(cluster_.network(), *change_, id_, choice.dropped, grown_));
        progress_.dropped += choice.dropped.size();
      }
      return Optimized{.layout = layout_, .saved = choice.saved_after};
    }
  }

 private:
  [[nodiscard]] Status CheckRepaired() const {
    if (!options_.needs_repair()) return {};
    return Fail(code::kUnavailable, "cuboids aren't built while some files lack their third copy",
                "See 'shellcube status'.");
  }

  Status Begin() {
    change_.reset();
    change_ = SC_TRY(Change::Begin(cluster_, options_.change));
    return CheckRepaired();
  }

  // Has a change in which the last choice still holds.
  Status Resume() {
    if (change_) return CheckRepaired();
    SC_TRY(Begin());
    const pb::Table* table = TableForCuboids(change_->base()->state, id_);
    if (table != nullptr && table->layout().last_cuboid_id() == layout_.last_cuboid_id()) return {};
    return Fail(code::kConflict, "the table's cuboids have changed since they were chosen");
  }

  Result<cube::Choice> Choose(const pb::Table& table) {
    const spdlog::stopwatch stopwatch;
    const pb::State& state = change_->base()->state;
    builders_ = MeasureBuilders(cluster_.network(), state);
    const cube::ChoiceOptions options{.nodes = static_cast<std::size_t>(state.ring_size()),
                                      .must_pay = options_.urgency == Urgency::kBackground,
                                      .memory = builders_.least_memory};
    Files files(cluster_.network(), state.nodes());
    cube::Choice choice = cube::ChooseCuboids(
        table, shapes_, SC_TRY(SampleRuns(table, files, kSampleRows, kSampledRows)), options);
    spdlog::info("chose {} new cuboids of {} after {:.2f} s", choice.added.size(),
                 table.schema().name(), stopwatch);
    if (options.must_pay && choice.saved_after < choice.saved_before + kLeastGain &&
        !choice.drops_waste) {
      return cube::Choice{.saved_before = choice.saved_before, .saved_after = choice.saved_before};
    }
    planned_bytes_ = BytesOf(choice.added);
    for (const pb::LearnedCuboid& cuboid : layout_.learned()) planned_bytes_ += cuboid.bytes();
    fragments_ = FragmentsFor(state, planned_bytes_, options.memory);
    return choice;
  }

  // A fragment that several rounds add to is merged again, so each keeps to its share of them, as
  // long as every thread has one to merge.
  [[nodiscard]] Round RoundOf(std::span<const cube::NewCuboid> cuboids) const {
    const std::size_t share = 1 + (fragments_ * BytesOf(cuboids) / planned_bytes_);
    return {.cuboids = cuboids,
            .fragments = fragments_,
            .spread = std::max(share, builders_.threads),
            .may_retry = [this] { return CheckRepaired(); }};
  }

  Status Build(std::vector<cube::NewCuboid> rest) {
    double round_ns = kFirstRoundBuildNs;
    for (int lost_rounds = 0; !rest.empty();) {
      std::size_t count = 0;
      double ns = 0;
      while (count < rest.size() && ns < round_ns) ns += rest[count++].build_ns;
      SC_TRY(Resume());
      RoundOutcome round = SC_TRY(
          BuildRound(cluster_.network(), *change_, id_, RoundOf(std::span(rest).first(count))));
      change_.reset();
      layout_ = std::move(round.layout);
      if (round.built + round.given_up == 0) {
        round_ns = ns / 2;
        if (++lost_rounds < kMostLostRounds) continue;
        return Fail(code::kConflict, "facts keep being removed while cuboids are being built");
      }
      lost_rounds = 0;
      round_ns = std::min(2 * round_ns, kRoundBuildNs);
      grown_.merge(round.fragments);
      rest.erase(rest.begin(), rest.begin() + static_cast<std::ptrdiff_t>(count));
      std::erase_if(rest, [&](const cube::NewCuboid& one) {
        return cube::IsOversized(one.cuboid.levels(), layout_);
      });
      progress_.built += round.built;
      progress_.given_up += round.given_up;
      progress_.left = rest.size();
      options_.on_round(progress_);
    }
    return {};
  }

  Cluster& cluster_;
  const OptimizeOptions& options_;
  const pb::Shapes& shapes_;
  OptimizeProgress& progress_;
  const TableId id_ = options_.change.table;
  std::unique_ptr<Change> change_;
  pb::Layout layout_;  // As this last saw it.
  Builders builders_;
  std::uint64_t planned_bytes_ = 0;  // Of all the cuboids, once those that were chosen are built.
  std::size_t fragments_ = 1;
  std::set<std::uint32_t> grown_;
};

}  // namespace

bool NeedsRepair(const pb::Health& health) {
  return std::cmp_greater(health.under_replicated(), health.unavailable_size());
}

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

Result<Optimized> Optimize(Cluster& cluster, const OptimizeOptions& options,
                           const pb::Shapes& shapes, OptimizeProgress& progress) {
  return Optimizer(cluster, options, shapes, progress).Run();
}

}  // namespace shellcube::cluster
