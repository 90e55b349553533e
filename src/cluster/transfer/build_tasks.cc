#include "cluster/transfer/build_tasks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <functional>
#include <optional>
#include <ranges>
#include <span>
#include <utility>

#include "base/pace.h"
#include "cluster/placement/builders.h"
#include "cluster/transfer/stager.h"
#include "proto/node.pb.h"

namespace shellcube::cluster {
namespace {

using Clock = std::chrono::steady_clock;

// Meant never to pass: a build takes as long as its work, and probes find a failed node.
constexpr std::chrono::hours kBuildTimeout{12};
// Well within the 3 s for which a node stays hurried.
constexpr std::chrono::seconds kHurryEvery{1};
// A request is late after this many times the median, and this much more. Builders of one load have
// alike shares, and machines differ by about that much.
constexpr int kTimesUsual = 2;
constexpr std::chrono::seconds kLeastLateness{1};
constexpr std::chrono::milliseconds kLookEvery{200};
// A node is then half as slow again for queries, which is within what machines differ by.
constexpr double kMostHurriedShare = 1.0 / 3;
// A shorter build times the disks' syncs and the first contacts, more than the builders.
constexpr std::chrono::seconds kLeastTimed{3};

// A fault of one builder's host says nothing of the work, which is worth trying on another.
Error AsPassing(const Error& error) {
  if (!error.Is(code::kDenied) && !error.Is(code::kIo) && !error.Is(code::kCorrupt)) return error;
  return Fail(code::kUnavailable, error.cause, error.remedy).error();
}

class TaskRunner {
 public:
  TaskRunner(Peers& peers, pb::BuildRequest common, std::vector<pb::BuildTask> tasks,
             const CubeDistricts* districts)
      : peers_(peers),
        districts_(districts),
        common_(std::move(common)),
        tasks_(std::move(tasks)),
        replies_(peers),
        tries_(tasks_.size()) {
    common_.mutable_plan()->clear_slices();
    for (const pb::BuildTask& task : tasks_) {
      const auto& planned = task.targets(0).builders();
      builders_.emplace_back(planned.begin(), planned.end());
    }
  }

  Result<BuildOutcome> Run() {
    std::vector<std::size_t> all;
    for (const pb::BuildTask& task : tasks_) {
      all.push_back(all.size());
      first_shard_.push_back(outcome_.shards.size());
      outcome_.shards.resize(outcome_.shards.size() + task.targets_size());
    }
    SC_TRY(Dispatch(all, Fail(code::kUnavailable, "no node has all the staged data").error()));
    const std::size_t first_requests = sent_.size();
    for (auto next_hurry = Clock::now() + kHurryEvery; open_ > 0;) {
      if (const auto now = Clock::now(); now >= next_hurry) {
        Hurry();
        next_hurry = now + kHurryEvery;
      }
      if (2 * times_.size() > first_requests) HedgeLate();
      if (auto arrival = replies_.Next(kLookEvery)) {
        SC_TRY(OnReply(arrival->index, std::move(arrival->reply)));
      }
    }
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

  void Tell(std::uint32_t node, const auto& request) {
    peers_.Send<pb::Done>(node, request, {}, kBuildTimeout, [](const auto&) {});
  }

  void Hurry() {
    pb::HurryRequest request;
    request.set_least_share(HurriedShare(peers_.nodes().size(), peers_.busy_nodes()));
    if (request.least_share() <= kLeastBackgroundShare) return;
    for (const Sent& sent : sent_) {
      if (sent.is_open) Tell(sent.node, request);
    }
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
    std::map<std::uint32_t, std::vector<std::size_t>> by_node;
    for (const std::size_t task : tasks) {
      by_node[builders_[task][tries_[task]]].push_back(task);
    }
    for (auto& [node, its_tasks] : by_node) {
      common_.clear_tasks();
      for (const std::size_t task : its_tasks) *common_.add_tasks() = tasks_[task];
      if (districts_ != nullptr) {
        *common_.mutable_plan()->mutable_cubes() = districts_->targets(districts_->Of(node));
      }
      replies_.Send(node, common_, {}, kBuildTimeout);
      if (hedge_of) sent_[*hedge_of].hedges.push_back(sent_.size());
      sent_.push_back({.node = node, .tasks = std::move(its_tasks), .hedge_of = hedge_of});
      ++open_;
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
    if (districts_ != nullptr && response.has_cube_feed()) {
      outcome_.cube_feeds[districts_->Of(node)].push_back(response.cube_feed());
    }
    return {};
  }

  Peers& peers_;
  const CubeDistricts* districts_;
  pb::BuildRequest common_;
  const std::vector<pb::BuildTask> tasks_;
  Replies<pb::BuildResponse> replies_;
  std::vector<std::vector<std::uint32_t>> builders_;  // Each task's, in the order of trying.
  std::vector<std::size_t> tries_;
  std::vector<std::size_t> first_shard_;
  std::deque<Sent> sent_;
  std::size_t open_ = 0;
  std::vector<Clock::duration> times_;  // Of the requests that have succeeded, as they did.
  BuildOutcome outcome_;
};

}  // namespace

double HurriedShare(std::size_t nodes, std::size_t busy_nodes) {
  const double for_each =
      static_cast<double>(nodes) / static_cast<double>(std::max<std::size_t>(busy_nodes, 1));
  return std::min(kLeastBackgroundShare * for_each, kMostHurriedShare);
}

Result<BuildOutcome> RunTasks(Peers& peers, pb::BuildRequest common,
                              std::vector<pb::BuildTask> tasks, const CubeDistricts* districts) {
  return TaskRunner(peers, std::move(common), std::move(tasks), districts).Run();
}

}  // namespace shellcube::cluster
