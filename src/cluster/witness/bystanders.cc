#include "cluster/witness/bystanders.h"

#include <algorithm>
#include <condition_variable>
#include <format>
#include <memory>
#include <mutex>
#include <random>
#include <ranges>

#include "base/random_id.h"
#include "cluster/catalog/bootstrap.h"
#include "cluster/catalog/records.h"
#include "cluster/transfer/ask_all.h"
#include "cluster/transfer/files.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;

constexpr auto kAnnouncementTimeout = 10s;
constexpr auto kCanvassTimeout = 2s;
// A thousand nodes may be starting, and a witness has no time to connect to them all.
constexpr std::size_t kMostAskedAtOnce = 2 * Canvass::kMostNeeded;

}  // namespace

void Announce(net::Network& network, const Snapshot& snapshot, std::chrono::milliseconds patience) {
  struct Tally {
    std::mutex mutex;
    std::condition_variable changed;
    int open = 0;
    int synced = 0;
  };
  const auto& ring = snapshot.state.ring();
  const auto tally = std::make_shared<Tally>();
  tally->open = ring.size();
  pb::WitnessRequest request;
  *request.mutable_root() = snapshot.root;
  request.set_known_version(snapshot.root.version());
  for (const pb::Node& node : snapshot.state.nodes()) {
    network.Send<pb::WitnessReply>(node.address(), request, {}, kAnnouncementTimeout,
                                   [tally, counts = std::ranges::contains(ring, node.id()),
                                    version = snapshot.root.version()](const auto& reply) {
                                     if (!counts) return;
                                     const std::scoped_lock lock(tally->mutex);
                                     --tally->open;
                                     if (reply && reply->message.version() >= version)
                                       ++tally->synced;
                                     tally->changed.notify_one();
                                   });
  }
  std::unique_lock lock(tally->mutex);
  tally->changed.wait_for(lock, patience, [&] {
    return tally->open == 0 || tally->synced + (kCopies - 1) >= ring.size();
  });
}

Canvass::Canvass(const Config& config, net::Network& network) : network_(network) {
  std::ranges::transform(config.WithRole(net::Role::kNode), std::back_inserter(configured_),
                         NodeOf);
}

void Canvass::ChooseNodes(const pb::Root& root) {
  if (nodes_version_ == root.version()) return;
  const Result<pb::State> state = ReadState(network_, root);
  nodes_version_ = state ? root.version() : 0;
  nodes_ = state ? std::vector<pb::Node>() : configured_;
  if (!state) return;
  std::ranges::copy_if(state->nodes(), std::back_inserter(nodes_), [&](const pb::Node& node) {
    return std::ranges::contains(state->ring(), node.id());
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
  const auto replies = AskAll<pb::WitnessReply>(network_, asked, kCanvassTimeout,
                                                [&](const pb::Node&) { return request; });
  for (const auto& [node, reply] : std::views::zip(asked, replies)) {
    if (!reply) continue;
    heard_.insert(node.id());
    if (reply->root().version() > highest_.version()) highest_ = reply->root();
  }
  if (highest_.version() > root.version()) return highest_;

  const std::size_t heard = std::ranges::count_if(nodes_, is_heard);
  const std::size_t needed = std::min((nodes_.size() + 1) / 2, kMostNeeded);
  if (heard >= needed) return root;
  return Fail(code::kUnavailable,
              std::format("only {} nodes answer, and {} must confirm the epoch", heard, needed));
}

}  // namespace shellcube::cluster
