#include "cluster/witness/bystanders.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <condition_variable>
#include <format>
#include <limits>
#include <memory>
#include <mutex>
#include <random>
#include <ranges>
#include <utility>

#include "base/random_id.h"
#include "cluster/commit/bootstrap.h"
#include "cluster/commit/records.h"
#include "cluster/transfer/ask_all.h"
#include "cluster/transfer/peers.h"
#include "cluster/witness/quorum.h"
#include "cluster/witness/witness_client.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;

// Longer than a commit waits for the answers, so that a slow node still gets the root.
constexpr auto kAnnouncementTimeout = 10s;
// Every node is waited for, so one that is silent costs all of this.
constexpr auto kAskingTimeout = 2s;
// A thousand nodes may be starting, and a witness has no time to connect to them all.
constexpr std::size_t kMostAskedAtOnce = 2 * Canvass::kMostNeeded;

// No reader asks a node that isn't a witness.
void TellOfFork(net::Network& network, const pb::Root& root, const pb::Fork& fork) {
  pb::WitnessRequest request;
  *request.mutable_fork() = fork;
  for (const pb::Node& node : root.contacts()) {
    network.Send<pb::WitnessReply>(net::NodeAt(node.address(), node.id()), request, {},
                                   kAnnouncementTimeout, [](const auto&) {});
  }
}

}  // namespace

std::vector<Result<pb::WitnessReply>> AskForRoots(net::Network& network,
                                                  std::span<const pb::Node> nodes,
                                                  const pb::WitnessRequest& request) {
  return AskAll<pb::WitnessReply>(network, nodes, kAskingTimeout,
                                  [&](const pb::Node&) { return request; });
}

Status CheckSpare(net::Network& network, const pb::Node& node) {
  const auto own = AskForRoots(network, {&node, 1}).front();
  if (!own || !own->caught_up()) return {};
  const pb::Root& root = own->root();
  const std::vector<pb::Node> contacts(root.contacts().begin(), root.contacts().end());
  const auto replies = AskForRoots(network, contacts);
  for (const auto* witnesses : {&root.witnesses(), &root.outgoing_witnesses()}) {
    if (!std::ranges::contains(*witnesses, node.id())) continue;
    std::vector<std::string> missing;
    for (const auto& [other, reply] : std::views::zip(contacts, replies)) {
      if (std::ranges::contains(*witnesses, other.id()) && !(reply && reply->caught_up())) {
        missing.push_back(other.name());
      }
    }
    if (witnesses->size() - 1 - std::ssize(missing) >= ReadQuorum(witnesses->size())) continue;
    return Fail(code::kUnavailable,
                std::format("without {}, queries would stop until {} are back", node.name(),
                            absl::StrJoin(missing, ", ")),
                "Start those first, or wait until other nodes have taken their place.");
  }
  return {};
}

Status CheckPublishable(net::Network& network, const pb::Root& root,
                        std::chrono::milliseconds patience) {
  pb::WitnessRequest request;
  request.set_known_version(std::numeric_limits<std::uint64_t>::max());  // It needs no root back.
  Peers peers(network, root.contacts());
  Replies<pb::WitnessReply> replies(peers);
  std::vector<std::uint32_t> missing = WitnessesOf(root);
  for (const std::uint32_t node : missing) replies.Send(node, request, {}, patience);
  const auto is_ready = [&](std::uint32_t node) { return !std::ranges::contains(missing, node); };
  while (const auto arrival = replies.Next()) {
    const auto& reply = arrival->reply;
    if (!reply || !reply->message.caught_up() || reply->message.cannot_sync()) continue;
    std::erase(missing, arrival->node);
    if (HasWriteQuorum(root, is_ready)) return {};
  }
  const auto name = [&](std::string* text, std::uint32_t node) {
    *text += peers.Find(node)->name();
  };
  return Fail(code::kUnavailable,
              std::format("a commit goes to three nodes or more, and needs the witnesses {}, which "
                          "are down, catching up, awaiting a recovery or without a working disk",
                          absl::StrJoin(missing, ", ", name)),
              std::format("Start them: {} of the {} must answer.",
                          WriteQuorum(root.witnesses_size()), root.witnesses_size()));
}

Status Announce(net::Network& network, const Snapshot& snapshot,
                std::chrono::milliseconds patience) {
  struct Tally {
    std::mutex mutex;
    std::condition_variable changed;
    int open = 0;
    int synced = 0;
    bool is_superseded = false;
    bool has_told_of_fork = false;
    pb::Root root;
  };
  const auto& ring = snapshot.state.ring();
  const auto tally = std::make_shared<Tally>();
  tally->open = ring.size();
  tally->root = snapshot.root;
  pb::WitnessRequest request;
  *request.mutable_root() = snapshot.root;
  request.mutable_root()->set_published(true);
  request.set_known_version(snapshot.root.version());
  request.set_known_id(IdOf(snapshot.root));
  for (const pb::Node& node : snapshot.state.nodes()) {
    network.Send<pb::WitnessReply>(
        net::NodeAt(node.address(), node.id()), request, {}, kAnnouncementTimeout,
        [&network, tally, counts = std::ranges::contains(ring, node.id())](const auto& reply) {
          const pb::Root& root = tally->root;
          std::unique_lock lock(tally->mutex);
          if (reply && reply->message.has_fork() && !std::exchange(tally->has_told_of_fork, true)) {
            lock.unlock();
            TellOfFork(network, root, reply->message.fork());
            lock.lock();
          }
          if (!counts) return;
          --tally->open;
          if (reply && reply->message.version() >= root.version()) {
            ++tally->synced;
            tally->is_superseded |= reply->message.has_root() &&
                                    reply->message.root().incarnation() != root.incarnation();
          }
          tally->changed.notify_one();
        });
  }
  std::unique_lock lock(tally->mutex);
  tally->changed.wait_for(lock, patience, [&] {
    return tally->open == 0 || tally->synced >= WriteQuorum(ring.size());
  });
  // A recovery that heard fewer than three of these witnesses can't keep them from publishing.
  if (!tally->is_superseded) return {};
  return Fail(code::kConflict, "a recovery began while the change was being published",
              "See 'shellcube status', and run the same command again.");
}

Status CheckNoFork(net::Network& network, std::span<const pb::Node> nodes) {
  for (const auto& reply : AskForRoots(network, nodes)) {
    if (reply && reply->has_fork()) return std::unexpected(Explain(reply->fork()));
  }
  return {};
}

Canvass::Canvass(const Config& config, net::Network& network)
    : network_(network), configured_(NodesOf(config)) {}

void Canvass::ChooseNodes(const pb::Root& root) {
  if (nodes_version_ == root.version()) return;
  const Result<pb::State> state = ReadState(network_, root);
  nodes_version_ = state ? root.version() : 0;
  nodes_ = state ? std::vector(state->nodes().begin(), state->nodes().end()) : configured_;
  const std::vector<std::uint32_t> witnesses = WitnessesOf(root);
  std::erase_if(nodes_, [&](const pb::Node& node) {
    return std::ranges::contains(witnesses, node.id()) ||
           (state && !std::ranges::contains(state->ring(), node.id()));
  });
}

Result<pb::Root> Canvass::Continue(const pb::Root& root) {
  ChooseNodes(root);
  const auto is_heard = [&](const pb::Node& node) { return heard_.contains(node.id()); };
  std::vector<pb::Node> asked;
  std::ranges::sample(nodes_ | std::views::filter(std::not_fn(is_heard)), std::back_inserter(asked),
                      kMostAskedAtOnce, std::minstd_rand(RandomId()));
  pb::WitnessRequest request;
  request.set_known_version(root.version());
  for (const auto& [node, reply] : std::views::zip(asked, AskForRoots(network_, asked, request))) {
    if (!reply || reply->version() == 0) continue;
    if (!reply->unread()) heard_.insert(node.id());
    if (reply->root().version() > highest_.version()) highest_ = reply->root();
  }
  if (highest_.version() > root.version()) return highest_;

  const auto heard = std::ranges::count_if(nodes_, is_heard);
  const auto others = std::ssize(nodes_);
  const auto needed = std::min({(others + 1) / 2, others - kMostFaults, kMostNeeded});
  if (heard >= needed) return root;
  return Fail(code::kUnavailable,
              std::format("only {} nodes answer, and {} must confirm the epoch", heard, needed));
}

}  // namespace shellcube::cluster
