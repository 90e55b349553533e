#include "cluster/transfer/scout.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <span>
#include <tuple>

#include "proto/node.pb.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;

// Short, since a node that misses it is only passed over.
constexpr auto kProbeTimeout = 1s;
// More than the two nodes that may fail by chance, so one round of probes can tell a lost rack.
constexpr std::size_t kLeastSilentInRack = 3;
// Rounds double until about so many are silent. It is then likelier that the asker is cut off or
// overloaded, and it mustn't go on to dial the whole cluster.
constexpr std::size_t kMostProbes = 64;

auto RankOf(const Candidate& one) { return std::tuple(one.drawbacks, one.turn, one.needs_probe); }

// Returns how many nodes are silent.
std::size_t NoteSilence(const Peers& peers, std::span<Candidate> candidates) {
  absl::flat_hash_set<std::uint32_t> silent;
  absl::flat_hash_map<std::string_view, std::size_t> by_rack;
  for (const pb::Node& node : peers.nodes()) {
    if (!peers.Suspect(node.id())) continue;
    silent.insert(node.id());
    if (!RackOf(node).empty()) ++by_rack[RackOf(node)];
  }
  if (silent.empty()) return 0;
  for (Candidate& one : candidates) {
    Drawbacks& found = one.drawbacks;
    found.is_silent |= silent.contains(one.node->id());
    // A home is judged only by itself, or its files would have to move later.
    const bool is_sound_home = !found.is_no_home && !found.is_silent && !found.is_slow;
    found.is_in_silent_rack = !is_sound_home && by_rack[RackOf(*one.node)] >= kLeastSilentInRack;
    one.needs_probe &= !found.is_silent;
  }
  return silent.size();
}

// Until the best of them is known.
void Probe(Peers& peers, std::span<Candidate> candidates, std::uint64_t bytes) {
  Replies<pb::NodeStatus> replies(peers);
  for (const Candidate& one : candidates)
    replies.Send(one.node->id(), pb::NodeStatusRequest(), {}, kProbeTimeout);
  const auto has_room = [&](const pb::DiskStatus& disk) {
    return disk.failure().empty() && disk.free_bytes() >= bytes;
  };
  while (const auto arrival = replies.Next()) {
    Candidate& one = candidates[arrival->index];
    one.needs_probe = false;
    one.drawbacks.is_silent = !arrival->reply;
    one.drawbacks.has_no_room =
        arrival->reply && std::ranges::none_of(arrival->reply->message.disks(), has_room);
    if (!std::ranges::min_element(candidates, {}, RankOf)->needs_probe) return;
  }
}

}  // namespace

// First contacts are slow when hundreds of machines all make them at once.
std::chrono::milliseconds SilenceAmong(int nodes) {
  return std::min(3000ms + 30ms * nodes, 20000ms);
}

const pb::Node* BestCandidate(Peers& peers, std::vector<Candidate> candidates,
                              std::uint64_t bytes) {
  if (candidates.empty()) return nullptr;
  for (std::size_t probes = kLeastSilentInRack;; probes *= 2) {
    const std::size_t silent = NoteSilence(peers, candidates);
    const auto best = std::ranges::min_element(candidates, {}, RankOf);
    if (!best->needs_probe || std::max(probes, silent) > kMostProbes) return best->node;
    std::ranges::stable_sort(candidates, {}, RankOf);
    const auto first = std::span(candidates).first(std::min(probes, candidates.size()));
    Probe(peers, {first.begin(), std::ranges::find(first, false, &Candidate::needs_probe)}, bytes);
  }
}

std::vector<Link> BrokenAmong(Peers& peers, const std::vector<Link>& links) {
  const std::chrono::milliseconds silence = SilenceAmong(peers.nodes().size());
  std::map<std::uint32_t, pb::ReachRequest> requests;
  for (const auto& [from, to] : links) *requests[from].add_nodes() = *peers.Find(to);
  Replies<pb::Reach> replies(peers);
  for (auto& [from, request] : requests) {
    request.set_timeout_ms(silence.count() / 2);
    replies.Send(from, request, {}, silence);
  }
  std::vector<Link> broken;
  while (const auto arrival = replies.Next()) {
    if (!arrival->reply) continue;
    for (const std::uint32_t to : arrival->reply->message.silent())
      broken.emplace_back(arrival->node, to);
  }
  return broken;
}

}  // namespace shellcube::cluster
