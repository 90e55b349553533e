#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>
#include <vector>

#include "base/parallel.h"
#include "cluster/runtime/metrics.h"
#include "cluster/transfer/files.h"
#include "cluster/waiting.h"
#include "controller/copy_plan.h"
#include "controller/duty.h"

namespace shellcube::controller {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A lane goes at no more than these rates, so that queries keep its node's disks.
constexpr std::uint64_t kRepairBytesPerMs = 200'000;
constexpr std::uint64_t kMoveBytesPerMs = 50'000;
constexpr Millis kRoundTime =
    4s;  // No copy starts later, so a slow node doesn't hold back the rest.
// Until a rescued shard is committed, its last holder must scan it for every query.
constexpr Millis kRescueRoundTime = 1500ms;
constexpr std::uint64_t kRoundBytesPerNode = kRepairBytesPerMs * kRoundTime.count();
constexpr std::size_t kLanesAtOnce = 256;
constexpr int kMostFailures = 3;  // For one receiver in one lane.

// Leaves in `lane` the copies that succeeded.
void RunLane(cluster::Files& files, std::uint64_t change, Survey& survey, Lane& lane,
             Clock::time_point deadline, const std::stop_token& stop) {
  static auto& copied_bytes =
      metrics::Counter("copied_bytes_total", "Bytes copied for repair and rebalancing");
  Lane done;
  std::map<std::uint32_t, int> failures;
  for (Copy& copy : lane) {
    const auto began = Clock::now();
    if (began > deadline || stop.stop_requested()) break;
    if (failures[copy.to] >= kMostFailures) continue;
    const Status copied = files.Copy(change, copy.shard, copy.file, NodeId{copy.to});
    if (!copied) {
      spdlog::warn("a copy to node {} failed: {}", copy.to, copied.error().cause);
      const bool refused = copied.error().Is(code::kDiskFull) || copied.error().Is(code::kIo);
      survey.OnFailedCopy(copy.to, refused);
      failures[copy.to] += refused ? kMostFailures : 1;
      continue;
    }
    copied_bytes.Increment(static_cast<double>(copy.file.bytes()));
    const Millis due(copy.file.bytes() / (copy.is_repair ? kRepairBytesPerMs : kMoveBytesPerMs));
    cluster::Sleep(stop, due - std::chrono::duration_cast<Millis>(Clock::now() - began));
    done.push_back(std::move(copy));
  }
  lane = std::move(done);
}

// Returns the copies that were made.
std::vector<Copy> MakeCopies(net::Network& network, std::uint64_t change, const pb::State& state,
                             const std::vector<Copy>& plan, Survey& survey,
                             const std::stop_token& stop) {
  cluster::Files files(network, state.nodes());
  const auto run = [&](std::vector<Copy> copies, Millis time) {
    std::vector<Lane> lanes = IntoLanes(std::move(copies), state, survey.liveness());
    const auto deadline = Clock::now() + time;
    std::ignore = ParallelFor(lanes.size(), kLanesAtOnce, [&](std::size_t i) -> Status {
      RunLane(files, change, survey, lanes[i], deadline, stop);
      return {};
    });
    return lanes | std::views::join | std::ranges::to<std::vector>();
  };
  // Rescues have a round to themselves, unless none of them can be made.
  std::vector<Copy> rescues;
  std::vector<Copy> others;
  std::ranges::partition_copy(plan, std::back_inserter(rescues), std::back_inserter(others),
                              &Copy::is_rescue);
  std::vector<Copy> rescued = run(std::move(rescues), kRescueRoundTime);
  return rescued.empty() ? run(std::move(others), kRoundTime) : rescued;
}

bool HasWork(pb::State state, const Liveness& liveness) {
  return !PlanCopies(state, liveness, 1).empty() || CompleteMoves(state, liveness);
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
      const bool completed = CompleteMoves(state, liveness);
      return RecordCopies(state, copied) || completed ? cluster::Effect::kNewLayout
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
