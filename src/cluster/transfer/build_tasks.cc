#include "cluster/transfer/build_tasks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <functional>
#include <list>
#include <optional>
#include <ranges>
#include <span>
#include <thread>
#include <utility>

#include "cluster/placement/builders.h"
#include "cluster/transfer/last_few.h"
#include "cluster/transfer/phase_log.h"
#include "cluster/transfer/stager.h"
#include "proto/hurry.pb.h"
#include "proto/node.pb.h"

namespace shellcube::cluster {
namespace {

using Clock = std::chrono::steady_clock;

// Meant never to pass: a build takes as long as its work, and probes find a failed node.
constexpr std::chrono::hours kBuildTimeout{12};
// A request is late after this many times the median, and this much more. Builders of one load have
// alike shares, and machines differ by about that much.
constexpr int kTimesUsual = 2;
constexpr std::chrono::seconds kLeastLateness{1};
constexpr std::chrono::milliseconds kLookEvery{200};
// A shorter build times the disks' syncs and the first contacts, more than the builders.
constexpr std::chrono::seconds kLeastTimed{3};
// Past a deadline, for the last few. Ending sooner would waste the work of all the others.
constexpr std::chrono::minutes kGraceOfLast{1};

// A fault of one builder's host says nothing of the work, which is worth trying on another.
Error AsPassing(const Error& error) {
  if (!error.Is(code::kDenied) && !error.Is(code::kIo) && !error.Is(code::kCorrupt)) return error;
  return Fail(code::kUnavailable, error.cause, error.remedy).error();
}

class TaskRunner {
 public:
  TaskRunner(Peers& peers, pb::BuildRequest common, std::vector<pb::BuildTask> tasks,
             const CubeDistricts* districts, Supply supply)
      : peers_(peers),
        districts_(districts),
        supply_(std::move(supply)),
        common_(std::move(common)),
        tasks_(std::move(tasks)),
        replies_(peers),
        tries_(tasks_.size()) {
    common_.mutable_plan()->clear_slices();
    learned_.Swap(common_.mutable_plan()->mutable_layout()->mutable_learned());
    for (const pb::BuildTask& task : tasks_) {
      const auto& planned = task.targets(0).builders();
      builders_.emplace_back(planned.begin(), planned.end());
      if (districts_ != nullptr && !planned.empty())
        feeders_[districts_->Of(planned[0])].insert(planned[0]);
    }
  }

  Result<BuildOutcome> Run(Clock::time_point deadline) {
    std::vector<std::size_t> all;
    for (const pb::BuildTask& task : tasks_) {
      all.push_back(all.size());
      first_shard_.push_back(outcome_.shards.size());
      outcome_.shards.resize(outcome_.shards.size() + task.targets_size());
    }
    SC_TRY(Dispatch(all, Fail(code::kUnavailable, "no node has all the staged data").error()));
    const std::size_t first_requests = sent_.size();
    while (open_ > 0 || !unsupplied_.empty()) {
      const bool are_few_left = AreLastFew(open_, first_requests);
      if (are_few_left) HurryOpen();
      if (Clock::now() - (are_few_left ? kGraceOfLast : Clock::duration()) > deadline) {
        LogEnds();
        return Fail(code::kCancelled, "the build took too long");
      }
      if (2 * times_.size() > first_requests) HedgeLate();
      if (replies_.open() == 0) {
        std::this_thread::sleep_for(kLookEvery);
      } else if (auto arrival = replies_.Next(kLookEvery)) {
        SC_TRY(OnReply(arrival->index, std::move(arrival->reply)));
      }
      SendSupplied();
    }
    LogEnds();
    if (districts_ != nullptr) NotePaces(first_requests);
    return std::move(outcome_);
  }

 private:
  // A builder's pieces of cubes are one feed for all its tasks. So either a late request counts, or
  // all the hedges that share out its tasks do.
  struct Sent {
    std::uint32_t node = 0;
    std::vector<std::size_t> tasks;
    Clock::time_point at = Clock::now();
    std::optional<Clock::duration> took;  // Until it succeeded, or lost to its hedges.
    bool is_open = true;
    std::optional<std::size_t> hedge_of;  // Places in `sent_`.
    std::vector<std::size_t> hedges;
    bool was_hedged = false;
    std::optional<pb::BuildResponse> response;  // Of a hedge, until the others have theirs.
  };

  using TasksByBuilder = std::map<std::uint32_t, std::vector<std::size_t>>;

  // Requests that wait for the feeds to send their builders' rows.
  struct Unsupplied {
    TasksByBuilder tasks;
    std::optional<std::size_t> hedge_of;
    IsMet is_met;
  };

  void Tell(std::uint32_t node, const auto& request) {
    peers_.Send<pb::Done>(node, request, {}, kBuildTimeout, [](const auto&) {});
  }

  void HurryOpen() {
    if (Clock::now() < next_hurry_) return;
    next_hurry_ = Clock::now() + kHurryEvery;
    for (const Sent& sent : sent_) {
      if (sent.is_open) Tell(sent.node, pb::HurryRequest());
    }
  }

  void LogEnds() const {
    if (sent_.empty()) return;
    std::map<std::uint32_t, PhaseEnd> by_node;
    for (const Sent& sent : sent_) {
      if (!sent.took && !sent.is_open) continue;
      PhaseEnd& end = by_node[sent.node];
      const Clock::time_point until = sent.took ? sent.at + *sent.took : Clock::now();
      end.name = peers_.Find(sent.node)->name();
      end.after = std::max<std::chrono::duration<double>>(end.after, until - sent_.front().at);
      end.work += sent.tasks.size();
      end.is_open |= sent.is_open;
    }
    const char* step = std::ranges::any_of(tasks_, &pb::BuildTask::staged_rows) ? "build" : "scan";
    if (tasks_.front().targets(0).key().kind() == pb::SHARD_KIND_CUBE) step = "merge";
    LogPhase(step, by_node | std::views::values | std::ranges::to<std::vector>());
  }

  // The nodes keep their own, since the next build may be another process's.
  void NotePaces(std::size_t first_requests) {
    if (times_.empty() || times_[times_.size() / 2] < kLeastTimed) return;
    std::map<std::uint32_t, double> seconds;
    for (const Sent& sent : sent_ | std::views::take(first_requests)) {
      int slices = 0;
      for (const std::size_t task : sent.tasks) slices += tasks_[task].targets_size();
      if (sent.took)
        seconds[sent.node] = std::chrono::duration<double>(*sent.took).count() / slices;
    }
    if (seconds.empty()) return;
    for (const auto [node, pace] : PacesAfter(peers_.nodes(), seconds)) {
      pb::NotePaceRequest request;
      request.set_build_pace(pace);
      if (!peers_.Suspect(node)) Tell(node, request);
    }
  }

  [[nodiscard]] bool HasNextBuilder(std::size_t task) const {
    return tries_[task] < builders_[task].size();
  }

  // Once a task's reserves have failed too, those that were only slow get it again, with no hurry.
  void ReturnToSlowBuilders(std::size_t task) {
    const auto& planned = tasks_[task].targets(0).builders();
    if (planned.size() < 2 || std::cmp_not_equal(tries_[task], planned.size())) return;
    for (const std::uint32_t node : planned) {
      if (!peers_.WasOnlySlow(node)) continue;
      peers_.BearWith(node);
      builders_[task].push_back(node);
    }
  }

  Status Dispatch(std::span<const std::size_t> tasks, const Error& why) {
    for (const std::size_t task : tasks) ReturnToSlowBuilders(task);
    if (!std::ranges::all_of(tasks, std::bind_front(&TaskRunner::HasNextBuilder, this))) {
      return std::unexpected(why);
    }
    SendToNext(tasks);
    for (const std::size_t task : tasks) ++tries_[task];
    return {};
  }

  void SendToNext(std::span<const std::size_t> tasks, std::optional<std::size_t> hedge_of = {}) {
    TasksByBuilder ready;
    TasksByBuilder lacking;
    std::vector<pb::Recall> recalls;
    for (const std::size_t task : tasks) {
      const std::uint32_t node = builders_[task][tries_[task]];
      const std::size_t before = recalls.size();
      if (supply_.recall)
        std::ranges::move(supply_.recalls_for(task, node), std::back_inserter(recalls));
      // A request's hedges count only together, so none may end before all have been sent.
      (recalls.size() > before || hedge_of ? lacking : ready)[node].push_back(task);
    }
    Send(std::move(ready));
    if (recalls.empty()) return Send(std::move(lacking), hedge_of);
    unsupplied_.push_back({.tasks = std::move(lacking),
                           .hedge_of = hedge_of,
                           .is_met = supply_.recall(std::move(recalls))});
  }

  void SendSupplied() {
    std::erase_if(unsupplied_, [this](Unsupplied& waiting) {
      if (waiting.hedge_of && !sent_[*waiting.hedge_of].is_open) return true;
      if (!waiting.is_met()) return false;
      Send(std::move(waiting.tasks), waiting.hedge_of);
      return true;
    });
  }

  void Send(TasksByBuilder tasks, std::optional<std::size_t> hedge_of = {}) {
    for (auto& [node, its_tasks] : tasks) {
      common_.clear_tasks();
      for (const std::size_t task : its_tasks) *common_.add_tasks() = tasks_[task];
      pb::BuildPlan& plan = *common_.mutable_plan();
      if (districts_ != nullptr) {
        *plan.mutable_cubes() = districts_->targets(districts_->Of(node));
        if (plan.has_pool())
          plan.mutable_pool()->set_feeders(feeders_[districts_->Of(node)].size());
      }
      ListCuboids();
      replies_.Send(node, common_, {}, kBuildTimeout);
      if (hedge_of) sent_[*hedge_of].hedges.push_back(sent_.size());
      sent_.push_back({.node = node, .tasks = std::move(its_tasks), .hedge_of = hedge_of});
      ++open_;
    }
  }

  // A request has only the cuboids that it builds or feeds, since hundreds of nodes each get one.
  void ListCuboids() {
    std::set<std::uint32_t> fragments;
    for (const pb::BuildTarget& cube : common_.plan().cubes()) fragments.insert(cube.key().id());
    for (const pb::BuildTask& task : common_.tasks()) {
      if (const pb::ShardKey& key = task.targets(0).key(); key.kind() == pb::SHARD_KIND_CUBE)
        fragments.insert(key.id());
    }
    auto& listed = *common_.mutable_plan()->mutable_layout()->mutable_learned();
    listed.Clear();
    for (const pb::LearnedCuboid& cuboid : learned_) {
      if (fragments.contains(cuboid.fragment())) *listed.Add() = cuboid;
    }
  }

  // Only a load's own rows are worth a second builder's time and disk. Rewrites may be large, and
  // fragments of cubes are too unlike for lateness to mean anything.
  void HedgeLate() {
    const auto may_hedge = [this](std::size_t task) {
      return tasks_[task].staged_rows() > 0 &&
             tasks_[task].targets(0).key().kind() == pb::SHARD_KIND_SLICE && HasNextBuilder(task);
    };
    const auto late = Clock::now() - (kTimesUsual * times_[times_.size() / 2]) - kLeastLateness;
    for (std::size_t index = 0, end = sent_.size(); index < end; ++index) {
      Sent& sent = sent_[index];
      if (!sent.is_open || sent.hedge_of || sent.at > late ||
          std::exchange(sent.was_hedged, true) || !std::ranges::all_of(sent.tasks, may_hedge)) {
        continue;
      }
      spdlog::info("{} is late with its build, so others race it", peers_.Find(sent.node)->name());
      SendToNext(sent.tasks, index);
    }
  }

  void Close(std::size_t index) {
    if (!std::exchange(sent_[index].is_open, false)) return;
    --open_;
    replies_.Cancel(index);
  }

  void DropHedges(Sent& late) {
    for (const std::size_t hedge : std::exchange(late.hedges, {})) Close(hedge);
  }

  Status OnReply(std::size_t index, Result<net::Reply<pb::BuildResponse>> reply) {
    Sent& sent = sent_[index];
    if (!sent.is_open) return {};
    Close(index);
    if (!sent.hedge_of) {
      if (!reply)
        return sent.hedges.empty() ? Dispatch(sent.tasks, AsPassing(reply.error())) : Status();
      DropHedges(sent);
      sent.took = times_.emplace_back(Clock::now() - sent.at);
      return Record(sent.node, sent.tasks, reply->message);
    }
    Sent& late = sent_[*sent.hedge_of];
    if (!reply) {
      DropHedges(late);
      return late.is_open ? Status() : Dispatch(late.tasks, AsPassing(reply.error()));
    }
    sent.response = std::move(reply->message);
    if (std::ranges::any_of(late.hedges, [this](std::size_t one) { return sent_[one].is_open; })) {
      return {};
    }
    if (late.is_open) late.took = Clock::now() - late.at;
    Close(*sent.hedge_of);
    for (const std::size_t one : late.hedges) {
      SC_TRY(Record(sent_[one].node, sent_[one].tasks, *sent_[one].response));
    }
    return {};
  }

  Status Record(std::uint32_t node, std::span<const std::size_t> tasks,
                pb::BuildResponse& response) {
    int next = 0;
    for (const std::size_t task : tasks) {
      for (int target = 0; target < tasks_[task].targets_size(); ++target) {
        if (next == response.shards_size())
          return Fail(code::kProtocol, "a build's reply is short");
        outcome_.shards[first_shard_[task] + target] = std::move(*response.mutable_shards(next++));
      }
    }
    // A value missing here would lose its label.
    if (common_.survey() == pb::BuildRequest::SURVEY_USED_VALUES && !response.has_used()) {
      return Fail(code::kProtocol, "a build's reply doesn't list the values in use");
    }
    for (const pb::LearnedCuboid& size : response.cuboids()) outcome_.sizes[size.id()] = size;
    outcome_.varying.insert(response.varying().begin(), response.varying().end());
    outcome_.used.Add(response.used());
    AddTally(response.dropped(), outcome_.dropped);
    if (response.has_cube_feed()) {
      outcome_.cube_feeds[districts_ == nullptr ? 0 : districts_->Of(node)].push_back(
          response.cube_feed());
    } else if (districts_ != nullptr && !common_.plan().cubes().empty()) {
      outcome_.lacks_cube_feed = true;
    }
    return {};
  }

  Peers& peers_;
  const CubeDistricts* districts_;
  const Supply supply_;
  pb::BuildRequest common_;
  google::protobuf::RepeatedPtrField<pb::LearnedCuboid> learned_;
  std::map<std::size_t, std::set<std::uint32_t>> feeders_;  // By district.
  const std::vector<pb::BuildTask> tasks_;
  Replies<pb::BuildResponse> replies_;
  std::vector<std::vector<std::uint32_t>> builders_;  // Each task's, in the order of trying.
  std::vector<std::size_t> tries_;
  std::vector<std::size_t> first_shard_;
  std::deque<Sent> sent_;
  std::size_t open_ = 0;
  Clock::time_point next_hurry_ = Clock::now() + kHurryEvery;  // A short step needs none.
  std::list<Unsupplied> unsupplied_;
  std::vector<Clock::duration> times_;  // Of the requests that have succeeded, as they did.
  BuildOutcome outcome_;
};

}  // namespace

Result<BuildOutcome> RunTasks(Peers& peers, pb::BuildRequest common,
                              std::vector<pb::BuildTask> tasks, const CubeDistricts* districts,
                              Supply supply, Clock::time_point deadline) {
  return TaskRunner(peers, std::move(common), std::move(tasks), districts, std::move(supply))
      .Run(deadline);
}

}  // namespace shellcube::cluster
