#include "cluster/transfer/build_tasks.h"

#include <algorithm>
#include <chrono>
#include <span>
#include <utility>

#include "base/pace.h"
#include "cluster/transfer/stager.h"
#include "proto/node.pb.h"

namespace shellcube::cluster {
namespace {

// Meant never to pass: a build takes as long as its work, and probes find a failed node.
constexpr std::chrono::hours kBuildTimeout{12};
// Well within the 3 s for which a node stays hurried.
constexpr std::chrono::seconds kHurryEvery{1};
// A node is then half as slow again for queries, which is within what machines differ by.
constexpr double kMostHurriedShare = 1.0 / 3;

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
  }

  Result<BuildOutcome> Run() {
    std::vector<std::size_t> all;
    for (const pb::BuildTask& task : tasks_) {
      all.push_back(all.size());
      first_shard_.push_back(outcome_.shards.size());
      outcome_.shards.resize(outcome_.shards.size() + task.targets_size());
    }
    SC_TRY(Dispatch(all, Fail(code::kUnavailable, "no node has all the staged data").error()));
    for (auto next_hurry = std::chrono::steady_clock::now() + kHurryEvery; replies_.open() > 0;) {
      if (const auto now = std::chrono::steady_clock::now(); now >= next_hurry) {
        Hurry();
        next_hurry = now + kHurryEvery;
      }
      auto arrival = replies_.Next(kHurryEvery);
      if (!arrival) continue;
      const auto [node, tasks] = std::exchange(sent_[arrival->index], {});
      SC_TRY(arrival->reply ? Record(node, tasks, arrival->reply->message)
                            : Dispatch(tasks, AsPassing(arrival->reply.error())));
    }
    return std::move(outcome_);
  }

 private:
  void Hurry() {
    pb::HurryRequest request;
    request.set_least_share(HurriedShare(peers_.nodes().size(), peers_.busy_nodes()));
    if (request.least_share() <= kLeastBackgroundShare) return;
    for (const auto& [node, tasks] : sent_) {
      if (tasks.empty()) continue;
      peers_.Send<pb::Done>(node, request, {}, kBuildTimeout, [](const auto&) {});
    }
  }

  Status Dispatch(std::span<const std::size_t> tasks, const Error& why) {
    std::map<std::uint32_t, std::vector<std::size_t>> by_node;
    for (const std::size_t task : tasks) {
      const auto& builders = tasks_[task].targets(0).builders();
      if (tries_[task] == builders.size()) return std::unexpected(why);
      by_node[builders[tries_[task]++]].push_back(task);
    }
    for (auto& [node, its_tasks] : by_node) {
      common_.clear_tasks();
      for (const std::size_t task : its_tasks) *common_.add_tasks() = tasks_[task];
      if (districts_ != nullptr) {
        *common_.mutable_plan()->mutable_cubes() = districts_->targets(districts_->Of(node));
      }
      replies_.Send(node, common_, {}, kBuildTimeout);
      sent_.emplace_back(node, std::move(its_tasks));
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
  std::vector<int> tries_;
  std::vector<std::size_t> first_shard_;
  // The node and the tasks of each request, until it has ended.
  std::vector<std::pair<std::uint32_t, std::vector<std::size_t>>> sent_;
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
