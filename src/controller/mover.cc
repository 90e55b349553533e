#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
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
// No copy starts later, and what has been made is committed at most the grace after that. Until
// then a rescued shard's last holder must scan it for every query. Lanes stand idle in the grace.
constexpr Millis kRoundTime = 6s;
constexpr Millis kRoundGrace = 500ms;
constexpr std::uint64_t kRoundBytesPerNode = kRepairBytesPerMs * kRoundTime.count();
constexpr std::size_t kLanesAtOnce = 256;
constexpr int kMostFailures = 3;  // For one receiver in one lane.

// The nodes that are taking copies, with their rounds' deadlines. Thread-safety: any thread.
class Receivers {
 public:
  using Place = std::multimap<std::uint32_t, Clock::time_point>::iterator;

  // Waits for the node's copies of earlier rounds. Nothing if they outlast this one too.
  std::optional<Place> Enter(std::uint32_t node, Clock::time_point deadline) {
    std::unique_lock lock(mutex_);
    if (!left_.wait_until(lock, deadline, [&] { return IsFreeLocked(node, deadline); }))
      return std::nullopt;
    return deadlines_.emplace(node, deadline);
  }

  [[nodiscard]] bool IsFree(std::uint32_t node, Clock::time_point deadline) {
    const std::scoped_lock lock(mutex_);
    return IsFreeLocked(node, deadline);
  }

  void Leave(Place place) {
    const std::scoped_lock lock(mutex_);
    deadlines_.erase(place);
    left_.notify_all();
  }

 private:
  [[nodiscard]] bool IsFreeLocked(std::uint32_t node, Clock::time_point deadline) const {
    const auto first = deadlines_.lower_bound(node);
    return first == deadlines_.end() || first->first != node || first->second == deadline;
  }

  std::mutex mutex_;
  std::condition_variable left_;
  std::multimap<std::uint32_t, Clock::time_point> deadlines_;
};

// Copies that run in the background, so that a slow one can outlast its round.
class Round {
 public:
  // `change` is null for refills. The versions that name their files keep those from clean-up.
  Round(net::Network& network, const pb::State& state, Survey& survey, Receivers& receivers,
        std::shared_ptr<cluster::Change> change, std::vector<Lane> lanes, std::stop_token stop)
      : files_(network, state.nodes()),
        survey_(survey),
        receivers_(receivers),
        change_(change ? change->id() : 0),
        stop_(std::move(stop)),
        lanes_(std::move(lanes)),
        thread_([this, change = std::move(change)](const std::stop_token& gone) mutable {
          // A later round takes over what a late copy brought, and until then this change keeps it.
          if (!RunLanes() && change) cluster::Sleep(gone, 2 * kRoundTime);
          change.reset();
          is_over_ = true;
        }) {}

  // The copies that were made in time. It waits on for the first, or a disk on which even a repeat
  // is late would never become a holder.
  std::vector<Copy> Await() {
    std::unique_lock lock(mutex_);
    changed_.wait_until(lock, deadline_ + kRoundGrace, [this] { return has_ended_; });
    changed_.wait(lock, [this] { return has_ended_ || !made_.empty(); });
    is_late_ = !has_ended_;
    return made_;
  }

  [[nodiscard]] bool is_over() const { return is_over_; }

 private:
  // Returns whether they ended in time.
  bool RunLanes() {
    std::ignore = ParallelFor(lanes_.size(), kLanesAtOnce, [this](std::size_t i) -> Status {
      RunLane(lanes_[i]);
      return {};
    });
    const std::scoped_lock lock(mutex_);
    has_ended_ = true;
    changed_.notify_all();
    return !is_late_;
  }

  void RunLane(Lane lane) {
    std::ranges::stable_partition(
        lane, [this](const Copy& copy) { return receivers_.IsFree(copy.to, deadline_); });
    std::map<std::uint32_t, int> failures;
    for (const Copy& copy : lane) {
      if (Clock::now() > deadline_ || stop_.stop_requested()) break;
      if (failures[copy.to] >= kMostFailures) continue;
      const auto place = receivers_.Enter(copy.to, deadline_);
      if (!place) break;
      const auto began = Clock::now();
      const Status copied = Make(copy);
      receivers_.Leave(*place);
      if (!copied) {
        spdlog::warn("a copy to node {} failed: {}", copy.to, copied.error().cause);
        const bool refused = copied.error().Is(code::kDiskFull) || copied.error().Is(code::kIo);
        survey_.OnFailedCopy(copy.to, refused);
        failures[copy.to] += refused ? kMostFailures : 1;
        continue;
      }
      const Millis due(copy.file.bytes() / (copy.is_repair ? kRepairBytesPerMs : kMoveBytesPerMs));
      cluster::Sleep(stop_, due - std::chrono::duration_cast<Millis>(Clock::now() - began));
    }
  }

  Status Make(const Copy& copy) {
    static auto& copied_bytes =
        metrics::Counter("copied_bytes_total", "Bytes copied for repair and rebalancing");
    Status copied = (files_.*(copy.is_rescue ? &cluster::Files::Rescue : &cluster::Files::Copy))(
        change_, copy.shard, copy.file, NodeId{copy.to});
    const std::scoped_lock lock(mutex_);
    if (!copied || is_late_) return copied;
    copied_bytes.Increment(static_cast<double>(copy.file.bytes()));
    made_.push_back(copy);
    changed_.notify_all();
    return {};
  }

  cluster::Files files_;
  Survey& survey_;
  Receivers& receivers_;
  const std::uint64_t change_;
  const std::stop_token stop_;
  const std::vector<Lane> lanes_;
  const Clock::time_point deadline_ = Clock::now() + kRoundTime;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Copy> made_;
  bool has_ended_ = false;
  bool is_late_ = false;
  std::atomic<bool> is_over_ = false;
  std::jthread thread_;
};

// It waits for the late copies when it is destroyed.
class Copier {
 public:
  Copier(net::Network& network, Survey& survey) : network_(network), survey_(survey) {}

  // Returns the copies that were made. A node that is still taking a late one goes on when that
  // ends.
  std::vector<Copy> Run(std::vector<Copy> plan, const pb::State& state,
                        const std::shared_ptr<cluster::Change>& change,
                        const std::stop_token& stop) {
    rounds_.remove_if(std::mem_fn(&Round::is_over));
    const auto run = [&](std::vector<Copy> copies) {
      std::vector<Lane> lanes = IntoLanes(std::move(copies), state, survey_.liveness());
      if (lanes.empty()) return std::vector<Copy>();
      return rounds_
          .emplace_back(network_, state, survey_, receivers_, change, std::move(lanes), stop)
          .Await();
    };
    // Those that were held back go ahead if no other can be made.
    std::vector<Copy> held_back = HoldBackForRescues(plan);
    std::vector<Copy> made = run(std::move(plan));
    return made.empty() ? run(std::move(held_back)) : made;
  }

 private:
  net::Network& network_;
  Survey& survey_;
  Receivers receivers_;
  std::list<Round> rounds_;
};

bool HasWork(pb::State state, const Liveness& liveness) {
  return !PlanCopies(state, liveness, 1).empty() || CompleteMoves(state, liveness);
}

}  // namespace

Duty Mover(cluster::Cluster& cluster, Office& office, Survey& survey) {
  const auto copier = std::make_shared<Copier>(cluster.network(), survey);
  return [&, copier](const View& view, const std::stop_token& stop) -> Result<bool> {
    if (!HasWork(view.snapshot->state, survey.liveness())) return false;
    cluster::ChangeOptions options = Office::OptionsFor(view, "repair or move of files");
    options.moves_files = true;
    const std::shared_ptr change = SC_TRY(cluster::Change::Begin(cluster, std::move(options)));
    const pb::State& base = change->base()->state;
    const std::vector<Copy> copied =
        copier->Run(PlanCopies(base, survey.liveness(), kRoundBytesPerNode), base, change, stop);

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
  return !Copier(network, survey)
              .Run(PlanRefills(state, survey.liveness()), state, nullptr, stop)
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
