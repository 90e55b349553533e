#include "cluster/transfer/optimize.h"

#include <spdlog/spdlog.h>
#include <spdlog/stopwatch.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "cluster/commit/records.h"
#include "cluster/erasure/marks.h"
#include "cluster/transfer/ask_all.h"
#include "cluster/transfer/cuboid_rounds.h"
#include "cluster/transfer/relayout.h"
#include "cluster/waiting.h"
#include "cube/chooser.h"
#include "schema/column_changes.h"

namespace shellcube::cluster {
namespace {

// Enough to see all but the rarest members, and from enough entities.
constexpr std::size_t kSampleRows = 1 << 16;
constexpr std::size_t kSampledRows = 1 << 19;
// Of the log's scanning. Less isn't worth a change of layout, and is within a choice's noise.
constexpr double kLeastGain = 0.02;
// For each fact. The first round is short, so that the most useful cuboids serve soon. Later ones
// are long, since each waits for its slowest node. The longest takes a node with 3.75 million facts
// about 15 s, when it has no queries. A command that somebody waits for goes twice as far.
constexpr double kFirstRoundBuildNs = 250;
constexpr double kRoundGrowth = 4;
constexpr double kRoundBuildNs = 4000;
constexpr double kUrgentRoundBuildNs = 8000;
constexpr int kMostLostRounds = 8;
// A choice that counted on cuboids which were given up is made again.
constexpr int kMostChoices = 3;
// One core merges a fragment, and a compaction rewrites it whole.
constexpr std::uint64_t kFragmentBytes = 4 << 20;
constexpr std::size_t kMostFragments = 1024;
constexpr std::chrono::seconds kProbeTimeout{3};
// Longer than a night takes on a busy cluster. A purge may be waiting for the round meanwhile.
constexpr std::chrono::minutes kLongestLoad{15};
constexpr std::chrono::seconds kBetweenLooks{1};

std::uint64_t BytesOf(std::span<const cube::NewCuboid> cuboids) {
  std::uint64_t bytes = 0;
  for (const cube::NewCuboid& one : cuboids) bytes += one.cuboid.bytes();
  return bytes;
}

// Every disk and every thread gets a fragment, unless they would be tiny.
std::size_t FragmentsFor(const pb::State& state, std::uint64_t bytes, cube::BuildMemory memory,
                         std::size_t threads) {
  std::size_t disks = 0;
  for (const pb::Node& node : state.nodes()) disks += node.disks();
  const std::size_t places = std::max(disks, threads);
  // A smaller fragment isn't worth its files, even to give every disk one.
  constexpr std::uint64_t kTinyBytes = 256 << 10;
  const std::size_t wanted = std::clamp<std::size_t>(
      std::max(bytes / kFragmentBytes, std::min(places, bytes / kTinyBytes)), 1,
      std::max<std::size_t>(places, 64));
  constexpr std::uint64_t kRoomToGrow = 4;
  return std::min(std::max(wanted, kRoomToGrow * bytes / memory.most_footprint()), kMostFragments);
}

// The sample is from whole slices, and misses only entities with few facts.
std::uint32_t EstimateEntities(const pb::Table& table, const fragment::Facts& sample) {
  const auto slices = static_cast<double>(std::ranges::count_if(table.shards(), IsFilledSlice));
  const double sampled = std::ceil(slices * kSampledRows / static_cast<double>(RowsOf(table)));
  const auto seen = static_cast<double>(std::ranges::to<std::set>(sample.entities).size());
  return static_cast<std::uint32_t>(std::min<double>(seen * std::max(slices / sampled, 1.0),
                                                     std::numeric_limits<std::uint32_t>::max()));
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

// All the cuboids of one kind, once those that were chosen are built.
struct Planned {
  std::uint64_t bytes = 0;
  std::size_t fragments = 1;
};

// Each round is a change of its own, since clean-up and purges wait for a change to end.
class Optimizer {
 public:
  Optimizer(Cluster& cluster, const OptimizeOptions& options, const pb::Shapes& shapes,
            OptimizeProgress& progress)
      : cluster_(cluster), options_(options), shapes_(shapes), progress_(progress) {}

  Result<Optimized> Run() {
    for (int choices = 1;; ++choices) {
      SC_TRY(Begin());
      if (TableForCuboids(change_->base()->state, id_) == nullptr) return Optimized();
      for (const cube::Kind kind : cube::kKinds) SC_TRY(GiveBatches(kind));
      const pb::Table* table = TableForCuboids(change_->base()->state, id_);
      if (table == nullptr) return Optimized();
      layout_ = table->layout();
      dropped_columns_ = schema::DroppedColumns(table->schema()).size();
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

  // A load may be giving the cuboids its batch, and a round that commits meanwhile would waste
  // that. This waits for only one, so steady loads can't starve it.
  [[nodiscard]] Status AwaitLoad() const {
    if (options_.urgency != Urgency::kBackground) return {};
    const auto deadline = std::chrono::steady_clock::now() + kLongestLoad;
    for (std::optional<std::uint64_t> awaited; std::chrono::steady_clock::now() < deadline;) {
      const auto changes = SC_TRY(ChangesIn(SC_TRY(cluster_.catalog().List(kChangesPrefix))));
      const auto load = std::ranges::find_if(changes, [&](const OpenChange& change) {
        return TableId{change.record.table()} == id_ &&
               change.record.lock() == pb::TABLE_LOCK_APPEND;
      });
      if (load == changes.end() || awaited.value_or(load->id()) != load->id()) break;
      if (!std::exchange(awaited, load->id()))
        spdlog::info("new cuboids wait for the {}", load->record.purpose());
      if (!Sleep(options_.change.stop, kBetweenLooks))
        return Fail(code::kCancelled, "it is stopping");
    }
    return {};
  }

  Status Begin() {
    change_.reset();
    SC_TRY(AwaitLoad());
    change_ = SC_TRY(Change::Begin(cluster_, options_.change));
    return CheckRepaired();
  }

  // Has a change in which the last choice still holds.
  Status Resume() {
    SC_TRY(change_ ? CheckRepaired() : Begin());
    const pb::Table* table = TableForCuboids(change_->base()->state, id_);
    if (table != nullptr && table->layout().last_cuboid_id() == layout_.last_cuboid_id() &&
        schema::DroppedColumns(table->schema()).size() == dropped_columns_) {
      return {};
    }
    return Fail(code::kConflict, "the table has changed since its cuboids were chosen");
  }

  // Requires a change, and leaves one.
  Status GiveBatches(cube::Kind kind) {
    const pb::Table* table = TableForCuboids(change_->base()->state, id_);
    if (table == nullptr || !cube::LagOf(table->layout(), kind)) return {};
    SC_TRY(CatchUp(cluster_.network(), *change_, id_, kind));
    return Begin();
  }

  Result<cube::Choice> Choose(const pb::Table& table) {
    const spdlog::stopwatch stopwatch;
    const pb::State& state = change_->base()->state;
    builders_ = MeasureBuilders(cluster_.network(), state);
    const cube::ChoiceOptions options{.nodes = static_cast<std::size_t>(state.ring_size()),
                                      .threads = builders_.threads,
                                      .must_pay = options_.urgency == Urgency::kBackground,
                                      .memory = builders_.least_memory};
    Files files(cluster_.network(), state.nodes());
    const fragment::Facts sample = SC_TRY(SampleRuns(table, files, kSampleRows, kSampledRows));
    entities_ = EstimateEntities(table, sample);
    cube::Choice choice = cube::ChooseCuboids(table, shapes_, sample, options);
    spdlog::info("chose {} new cuboids of {} after {:.2f} s", choice.added.size(),
                 table.schema().name(), stopwatch);
    if (options.must_pay && choice.saved_after < choice.saved_before + kLeastGain &&
        !choice.drops_waste) {
      return cube::Choice{.saved_before = choice.saved_before, .saved_after = choice.saved_before};
    }
    planned_.clear();
    for (const cube::NewCuboid& one : choice.added)
      planned_[cube::KindOf(one.cuboid)].bytes += one.cuboid.bytes();
    for (const pb::LearnedCuboid& cuboid : layout_.learned())
      planned_[cube::KindOf(cuboid)].bytes += cuboid.bytes();
    for (auto& [kind, planned] : planned_)
      planned.fragments = FragmentsFor(state, planned.bytes, options.memory, options.threads);
    return choice;
  }

  // A fragment that several rounds add to is merged again, so each keeps to its share of them, as
  // long as every thread has one to merge.
  [[nodiscard]] Round RoundOf(std::span<const cube::NewCuboid> cuboids) const {
    const Planned& planned = planned_.at(cube::KindOf(cuboids.front().cuboid));
    const std::size_t share = 1 + (planned.fragments * BytesOf(cuboids) / planned.bytes);
    return {.cuboids = cuboids,
            .fragments = planned.fragments,
            .spread = std::max(share, builders_.threads),
            .entities = entities_,
            .may_retry = [this] { return CheckRepaired(); },
            .before_commit = [this] { return AwaitLoad(); }};
  }

  Status Build(std::vector<cube::NewCuboid> rest) {
    const double most_ns =
        options_.urgency == Urgency::kBackground ? kRoundBuildNs : kUrgentRoundBuildNs;
    double round_ns = kFirstRoundBuildNs;
    for (int lost_rounds = 0; !rest.empty();) {
      const cube::Kind kind = cube::KindOf(rest.front().cuboid);
      double ns = round_ns;
      std::vector<cube::NewCuboid> now;
      std::vector<cube::NewCuboid> later;
      for (const cube::NewCuboid& one : rest) {
        const bool is_due = ns > 0 && cube::KindOf(one.cuboid) == kind;
        (is_due ? now : later).push_back(one);
        ns -= is_due ? one.build_ns : 0;
      }
      SC_TRY(Resume());
      if (lost_rounds > 0) {
        SC_TRY(GiveBatches(kind));
        SC_TRY(Resume());
      }
      const spdlog::stopwatch stopwatch;
      RoundOutcome round = SC_TRY(BuildRound(cluster_.network(), *change_, id_, RoundOf(now)));
      spdlog::info("a round of {} cuboids took {:.2f} s", now.size(), stopwatch);
      change_.reset();
      layout_ = std::move(round.layout);
      if (round.is_lost) {
        spdlog::info("a round of {} cuboids was lost to a removal or a load", now.size());
        if (++lost_rounds < kMostLostRounds) continue;
        return Fail(code::kConflict,
                    "facts keep being purged or loaded while cuboids are being built");
      }
      lost_rounds = 0;
      round_ns = std::min(kRoundGrowth * round_ns, most_ns);
      grown_.merge(round.fragments);
      rest = std::move(later);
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
  pb::Layout layout_;                // As this last saw it.
  std::size_t dropped_columns_ = 0;  // At the last choice.
  Builders builders_;
  std::uint32_t entities_ = 0;
  std::map<cube::Kind, Planned> planned_;
  std::set<std::uint32_t> grown_;
};

}  // namespace

bool NeedsRepair(const pb::Health& health) {
  return std::cmp_greater(health.under_replicated(), health.unavailable_size());
}

Result<Optimized> Optimize(Cluster& cluster, const OptimizeOptions& options,
                           const pb::Shapes& shapes, OptimizeProgress& progress) {
  return Optimizer(cluster, options, shapes, progress).Run();
}

}  // namespace shellcube::cluster
