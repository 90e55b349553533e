#include <spdlog/spdlog.h>

#include <map>
#include <ranges>
#include <tuple>
#include <vector>

#include "base/parallel.h"
#include "cluster/files.h"
#include "cluster/metrics.h"
#include "cluster/waiting.h"
#include "controller/copy_plan.h"
#include "controller/duty.h"

namespace shellcube::controller {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A node takes one file at a time, at no more than these rates, so that queries keep its disks.
constexpr std::uint64_t kRepairBytesPerMs = 200'000;
constexpr std::uint64_t kMoveBytesPerMs = 50'000;
constexpr auto kRoundTime = 4s;  // No copy starts later, so a slow node doesn't hold back the rest.
constexpr std::uint64_t kRoundBytesPerNode = kRepairBytesPerMs * Millis(kRoundTime).count();
constexpr std::size_t kNodesAtOnce = 128;
constexpr int kMostFailures = 3;  // For one node in one round.

// Makes one node's copies, and leaves in `copies` those that succeeded.
void CopyToNode(cluster::Files& files, std::uint64_t change, Survey& survey,
                std::vector<Copy>& copies, Clock::time_point deadline,
                const std::stop_token& stop) {
  static auto& copied_bytes =
      metrics::Counter("copied_bytes_total", "Bytes copied for repair and rebalancing");
  std::vector<Copy> done;
  int failures = 0;
  for (Copy& copy : copies) {
    const auto began = Clock::now();
    if (began > deadline || stop.stop_requested()) break;
    const Status copied = files.Copy(change, copy.shard, copy.file, NodeId{copy.to});
    if (!copied) {
      spdlog::warn("a copy to node {} failed: {}", copy.to, copied.error().cause);
      const bool refused = copied.error().Is(code::kDiskFull) || copied.error().Is(code::kIo);
      if (refused) survey.OnRefusal(copy.to);
      if (refused || ++failures == kMostFailures) break;
      continue;
    }
    copied_bytes.Increment(static_cast<double>(copy.file.bytes()));
    const Millis due(copy.file.bytes() / (copy.is_repair ? kRepairBytesPerMs : kMoveBytesPerMs));
    cluster::Sleep(stop, due - std::chrono::duration_cast<Millis>(Clock::now() - began));
    done.push_back(std::move(copy));
  }
  copies = std::move(done);
}

std::vector<Copy> MakeCopies(net::Network& network, std::uint64_t change, const pb::State& state,
                             std::vector<Copy> plan, Survey& survey, const std::stop_token& stop) {
  std::map<std::uint32_t, std::size_t> places;
  std::vector<std::vector<Copy>> by_node;  // The most urgent first.
  for (Copy& copy : plan) {
    const auto [place, is_new] = places.try_emplace(copy.to, by_node.size());
    if (is_new) by_node.emplace_back();
    by_node[place->second].push_back(std::move(copy));
  }
  cluster::Files files(network, state.nodes());
  const auto deadline = Clock::now() + kRoundTime;
  std::ignore = ParallelFor(by_node.size(), kNodesAtOnce, [&](std::size_t i) -> Status {
    CopyToNode(files, change, survey, by_node[i], deadline, stop);
    return {};
  });
  return by_node | std::views::join | std::ranges::to<std::vector>();
}

bool HasWork(pb::State state, const Liveness& liveness) {
  return !PlanCopies(state, liveness, 1).empty() || DropSpareHolders(state, liveness);
}

}  // namespace

Duty Mover(cluster::Cluster& cluster, Office& office, Survey& survey) {
  return [&](const View& view, const std::stop_token& stop) -> Result<bool> {
    if (!HasWork(view.snapshot->state, survey.liveness())) return false;
    cluster::ChangeOptions options = Office::OptionsFor(view, "repair or move of files");
    options.moves_files = true;
    const auto change = SC_TRY(cluster::Change::Begin(cluster, std::move(options)));
    const pb::State& base = change->base()->state;
    const std::vector<Copy> copied =
        MakeCopies(cluster.network(), change->id(), base,
                   PlanCopies(base, survey.liveness(), kRoundBytesPerNode), survey, stop);

    const Liveness liveness = survey.liveness();
    const cluster::SnapshotPtr done = SC_TRY(change->Commit([&](pb::State& state) {
      const bool dropped = DropSpareHolders(state, liveness);
      return RecordCopies(state, copied) || dropped ? cluster::Effect::kNewLayout
                                                    : cluster::Effect::kNone;
    }));
    spdlog::info("copied {} files, as of version {}", copied.size(), done->root.version());
    office.Observe(done);
    survey.Audit(*done);
    return !copied.empty();
  };
}

bool Refill(net::Network& network, const pb::State& state, Survey& survey,
            const std::stop_token& stop) {
  constexpr std::uint64_t kNoChange = 0;  // The versions that name a file keep it from clean-up.
  return !MakeCopies(network, kNoChange, state, PlanRefills(state, survey.liveness()), survey, stop)
              .empty();
}

Duty Refiller(cluster::Cluster& cluster, Survey& survey) {
  return [&](const View& view, const std::stop_token& stop) -> Result<bool> {
    if (!Refill(cluster.network(), view.snapshot->state, survey, stop)) return false;
    survey.Audit(*view.snapshot);
    return true;
  };
}

}  // namespace shellcube::controller
