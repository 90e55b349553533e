#include "cluster/witness/recovery_plan.h"

#include <algorithm>
#include <format>
#include <ranges>
#include <utility>

#include "cluster/commit/bootstrap.h"
#include "cluster/commit/records.h"
#include "cluster/placement/twins.h"
#include "cluster/witness/bystanders.h"
#include "cluster/witness/witness_client.h"

namespace shellcube::cluster {
namespace {

// Long enough for a witness that has just started to catch up, if it can.
constexpr std::chrono::seconds kPatience{3};

using Census = std::map<std::string, pb::WitnessReply>;  // By the node's name.

void CallRoll(const Census& replies, RecoveryPlan& plan) {
  const pb::Root& root = plan.base->root;
  for (const pb::Node& node : root.contacts()) {
    if (!std::ranges::contains(WitnessesOf(root), node.id())) continue;
    const auto found = replies.find(node.name());
    if (found == replies.end()) {
      plan.silent.push_back(node.name());
    } else if (found->second.unread()) {
      plan.unread.push_back(node.name());
    } else if (found->second.version() == 0) {
      plan.empty.push_back(node.name());
    }
  }
  const auto votes = [&](std::uint32_t id) {
    const auto node = std::ranges::find(plan.answering, id, &pb::Node::id);
    return node != plan.answering.end() && replies.at(node->name()).caught_up();
  };
  plan.is_needed = !plan.is_confirmed || !HasWriteQuorum(root, votes);
}

void NoteStrangers(std::span<const pb::Node> nodes, RecoveryPlan& plan) {
  for (const pb::Node& node : nodes) {
    const auto clashes = [&](const pb::Node& other) {
      return other.id() == node.id() || other.name() == node.name();
    };
    if (std::ranges::none_of(plan.base->state.nodes(), clashes) &&
        std::ranges::none_of(plan.strangers, clashes)) {
      plan.strangers.push_back(node);
    }
  }
}

// The configuration may be older than the cluster, so every node that is heard of is asked too.
class Poll {
 public:
  explicit Poll(net::Network& network) : network_(network) {}

  // Returns whether any of them had yet to be asked.
  template <class Nodes>
  bool Ask(const Nodes& nodes) {
    std::vector<pb::Node> fresh;
    for (const pb::Node& node : nodes) {
      if (!replies.contains(node.name()) && asked_.emplace(node.name(), node.address()).second) {
        fresh.push_back(node);
      }
    }
    if (fresh.empty()) return false;
    std::vector<pb::Node> named;
    for (const auto& [node, reply] : std::views::zip(fresh, AskForRoots(network_, fresh))) {
      if (!reply || !replies.emplace(node.name(), *reply).second) continue;
      answering.push_back(node);
      std::ranges::copy(reply->root().contacts(), std::back_inserter(named));
    }
    Ask(named);
    return true;
  }

  Census replies;
  std::vector<pb::Node> answering;

 private:
  net::Network& network_;
  std::set<std::pair<std::string, std::string>> asked_;  // Names and addresses.
};

void NoteHistory(const pb::Root& root, RecoveryPlan& plan) {
  if (root.version() == 0) return;
  AddHead(plan.heard, HeadOf(root));
  for (const pb::Head& head : root.superseded()) AddHead(plan.heard, head);
  plan.witness_sets.emplace(root.witnesses().begin(), root.witnesses().end());
  plan.last_epoch = std::max(plan.last_epoch, root.epoch());
}

// Sorts the roots, and keeps one of each version.
RecoveryPlan Survey(const Poll& poll, std::vector<pb::Root>& roots) {
  std::ranges::sort(roots, Outranks);
  roots.erase(std::ranges::unique(roots, SameVersion).begin(), roots.end());
  RecoveryPlan plan{.answering = poll.answering};
  for (const pb::Node& node : plan.answering) {
    const pb::WitnessReply& reply = poll.replies.at(node.name());
    plan.stamps[node.id()] = reply.stamp();
    for (const pb::Head& head : reply.fork().heads()) {
      AddHead(plan.heard, head);
      if (std::ranges::any_of(roots, [&](const pb::Root& root) { return Settles(root, head); }))
        continue;
      (head.is_pending() ? plan.was_interrupted : plan.has_histories) = true;
    }
  }
  for (const pb::Root& root : roots) {
    NoteHistory(root, plan);
    if (IsPending(root)) continue;
    plan.committed_epoch = std::max(plan.committed_epoch, root.epoch());
    plan.has_histories |= std::ranges::any_of(
        roots, [&](const pb::Root& other) { return !IsPending(other) && Diverge(root, other); });
  }
  return plan;
}

Result<std::optional<Snapshot>> Choose(net::Network& network, const Census& replies,
                                       const RecoveryPlan& plan, const RecoveryChoice& choice) {
  if (!choice.node.empty()) {
    if (!replies.contains(choice.node)) {
      return Fail(code::kUnavailable, std::format("no node named {} answers", choice.node),
                  "Start it.");
    }
    const pb::Root& root = replies.at(choice.node).root();
    pb::State state = SC_TRY(ReadState(network, root));
    return Snapshot{root, std::move(state)};
  }
  if (choice.state.empty()) {
    if (plan.has_rivals()) return std::nullopt;
    return plan.rivals.front().snapshot;
  }
  for (const Rival& rival : plan.rivals) {
    if (NameOf(rival.snapshot.state) == choice.state) return rival.snapshot;
  }
  return Fail(code::kNotFound,
              std::format("the cluster can't go on from a state '{}'", choice.state),
              "'shellcube recover' lists those that it can go on from now.");
}

void NoteSilentHolders(const Census& replies, std::span<const pb::Root> roots, RecoveryPlan& plan) {
  for (const pb::Root& root : roots) {
    if (root.version() <= plan.base->root.version()) continue;
    for (const pb::Node& node : root.contacts()) {
      if (std::ranges::contains(root.state().holders(), node.id()) &&
          !replies.contains(node.name())) {
        plan.silent_holders.insert(node.name());
      }
    }
  }
}

}  // namespace

Result<RecoveryPlan> PlanRecovery(Cluster& cluster, const Config& config,
                                  const RecoveryChoice& choice) {
  std::vector<pb::Root> roots;
  if (const auto stored = ReadRoot(cluster.catalog())) roots.push_back(stored->root);
  Result<RootPtr> confirmed = cluster.witnesses().Run(Inquiry::Kind::kRead, kPatience);

  Poll poll(cluster.network());
  poll.Ask(NodesOf(config));
  for (const pb::Root& root : roots) poll.Ask(root.contacts());
  poll.Ask(cluster.witnesses().Highest()->contacts());
  RecoveryPlan plan;
  for (bool has_asked = true; std::exchange(has_asked, false);) {
    // Each silent node has been waited for, and commits may have gone on meanwhile.
    if (confirmed) confirmed = cluster.witnesses().Run(Inquiry::Kind::kRead, kPatience);
    if (confirmed) roots.push_back(**confirmed);
    for (const auto& reply : std::views::values(poll.replies)) roots.push_back(reply.root());
    plan = Survey(poll, roots);
    plan.rivals = FindRivals(cluster.network(), poll.answering, roots, plan.has_histories);
    for (const Rival& rival : plan.rivals) has_asked |= poll.Ask(rival.snapshot.state.nodes());
  }
  if (plan.rivals.empty()) {
    return Fail(code::kUnavailable, "no version is left whose state can be read",
                "Start the nodes that are down, or restore a backup into a new cluster.");
  }
  for (const Rival& rival : plan.rivals) {
    SC_TRY(CheckNoTwin(config, cluster.network(), rival.snapshot.state));
    NoteHistory(rival.snapshot.root, plan);
  }
  plan.base = SC_TRY(Choose(cluster.network(), poll.replies, plan, choice));
  if (!plan.base) return plan;

  // The witnesses would go on to a later root, though nobody can read it.
  plan.is_confirmed = confirmed && Includes(plan.base->root, **confirmed) && !plan.has_histories &&
                      !plan.was_interrupted && roots.front().version() <= plan.base->root.version();
  CallRoll(poll.replies, plan);
  NoteSilentHolders(poll.replies, roots, plan);
  if (!plan.is_confirmed) {
    NoteStrangers(poll.answering, plan);
    NoteStrangers(NodesOf(config), plan);
  }
  return plan;
}

}  // namespace shellcube::cluster
