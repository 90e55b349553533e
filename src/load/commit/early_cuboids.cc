#include "load/commit/early_cuboids.h"

#include <spdlog/spdlog.h>
#include <spdlog/stopwatch.h>

#include <algorithm>
#include <vector>

#include "base/test_point.h"
#include "cluster/transfer/ask_all.h"
#include "cluster/transfer/cuboid_rounds.h"
#include "cluster/transfer/peers.h"

namespace shellcube::load {
namespace {

// For each of the nodes' threads. Counting people takes as long after a smaller batch, which is
// loaded in seconds and should stay so.
constexpr std::uint64_t kLeastRows = 16'384;
// Statements then want over half of a node's time. With less, dearer ones would hardly queue.
constexpr double kBusyShare = 0.3;
// One node in so many. The others may be idle only since queries are waiting for those.
constexpr std::ptrdiff_t kNodesPerBusy = 4;
constexpr std::chrono::seconds kProbeTimeout{1};
// Counting people reads the whole table.
constexpr std::chrono::seconds kLongestWait = std::chrono::minutes(5);
// A night has ten minutes for everything. The rest is for the last few nodes, and the merges.
constexpr std::chrono::seconds kLongestLoad{510};
// A busy cluster would hardly end either kind in less.
constexpr std::chrono::seconds kLeastForKind{90};

using Clock = std::chrono::steady_clock;
using Edits = std::vector<cluster::CuboidEdit>;

bool ShouldWait(net::Network& network, const cluster::Nodes& nodes, std::uint64_t rows) {
  if (!FailPoint("load.lets_cuboids_lag")) return true;
  if (rows < kLeastRows) return false;
  std::size_t threads = 0;
  for (const auto& status : cluster::Probe(network, nodes, kProbeTimeout))
    threads += status ? status->threads() : 0;
  std::vector<double> shares;
  for (const auto& grant : cluster::AskAll<pb::BudgetGrant>(
           network, nodes, kProbeTimeout, [](const pb::Node&) { return pb::BudgetRequest(); })) {
    if (grant) shares.push_back(grant->share());
  }
  return WaitsForCuboids(rows, threads, shares);
}

// The edits are to be made in order. Those before a failure are good.
Status BuildEdits(cluster::Cluster& cluster, cluster::Change& change, TableId id,
                  const cluster::Mutation& load, Clock::time_point deadline, Edits& edits) {
  // Earlier batches may have been added to the cuboids since the change began.
  pb::State state = SC_TRY(cluster.Latest())->state;
  SC_TRY(load(state));
  // People come first, since theirs don't answer at all while they lag.
  for (const cube::Kind kind : {cube::Kind::kPeople, cube::Kind::kTotals}) {
    const pb::Table* table = cluster::TableForCuboids(state, id);
    if (table == nullptr || !cube::LagOf(table->layout(), kind)) continue;
    // Totals that a removal has emptied take ten times as long as a night does.
    if (kind == cube::Kind::kTotals && cluster::MustStartAgain(*table, kind)) continue;
    if (Clock::now() + kLeastForKind > deadline)
      return Fail(code::kCancelled, "the load has too little time left");
    const spdlog::stopwatch stopwatch;
    auto edit =
        SC_TRY(cluster::CatchUpWithin(cluster.network(), change, state, id, kind, deadline));
    SC_TRY(edit(state));  // It may give up cuboids, which the next must expect.
    edits.push_back(std::move(edit));
    spdlog::info("cuboids gained the batch in {:.2f} s", stopwatch);
  }
  HoldPoint("load.cuboids_built");
  return {};
}

}  // namespace

bool WaitsForCuboids(std::uint64_t rows, std::size_t threads, std::span<const double> shares) {
  const auto busy = std::ranges::count_if(shares, [](double share) { return share < kBusyShare; });
  return rows >= kLeastRows * threads && busy > 0 && kNodesPerBusy * busy >= std::ssize(shares);
}

Status CommitWithCuboids(cluster::Cluster& cluster, cluster::Change& change, TableId id,
                         std::uint64_t rows, std::chrono::duration<double> spent,
                         const cluster::Mutation& load) {
  const pb::State& base = change.base()->state;
  const pb::Table* table = cluster::TableForCuboids(base, id);
  Edits edits;
  if (table != nullptr && !table->layout().learned().empty() &&
      ShouldWait(cluster.network(), base.nodes(), rows)) {
    const auto left = kLongestLoad - std::chrono::ceil<std::chrono::seconds>(spent);
    const Clock::time_point deadline = Clock::now() + std::min(kLongestWait, left);
    if (const Status built = BuildEdits(cluster, change, id, load, deadline, edits); !built)
      spdlog::info("cuboids will catch up after the commit, since {}", built.error().cause);
  }
  SC_TRY(change.Commit([&](pb::State& state) -> Result<cluster::Effect> {
    const cluster::Effect effect = SC_TRY(load(state));
    for (cluster::CuboidEdit& edit : edits) SC_TRY(edit(state));
    return effect;
  }));
  return {};
}

}  // namespace shellcube::load
