#include "controller/reshape.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <map>
#include <ranges>
#include <set>
#include <vector>

#include "base/file_digest.h"
#include "cluster/placement/placement.h"
#include "cluster/snapshot.h"
#include "cluster/transfer/files.h"
#include "cluster/witness/quorum.h"
#include "controller/copy_plan.h"

namespace shellcube::controller {
namespace {

// Among fewer, new homes spread the copying about as widely as stand-ins would.
constexpr int kLeastNodesToAwait = 16;

// Puts each node that is still a home back after the neighbours that it had.
void Reseat(pb::State& state, const std::vector<std::uint32_t>& nodes) {
  auto& ring = *state.mutable_ring();
  absl::flat_hash_map<std::uint32_t, std::uint32_t> previous;
  for (const pb::Shard& shard : cluster::ShardsOf(state)) {
    if (shard.homes_size() > 1) previous.try_emplace(shard.homes(1), shard.homes(0));
  }
  for (const std::uint32_t node : nodes) {
    auto before = previous.find(node);
    for (auto left = previous.size(); left > 0 && before != previous.end(); --left) {
      if (std::ranges::contains(ring, node)) break;
      if (const auto place = std::ranges::find(ring, before->second) - ring.begin();
          place < ring.size()) {
        ring.Add(node);
        std::rotate(ring.begin() + place + 1, ring.end() - 1, ring.end());
      }
      before = previous.find(before->second);
    }
  }
}

// The nodes that belong in the ring.
std::set<std::uint32_t> FitNodes(const pb::State& state, const Liveness& liveness) {
  const std::set<std::uint32_t> before(state.ring().begin(), state.ring().end());
  std::set<std::uint32_t> after;
  for (const pb::Node& node : state.nodes()) {
    const Sighting& seen = liveness[node.id()];
    const bool fit = before.contains(node.id()) ? !seen.IsLost() : seen.alive && seen.HasDisk();
    if (fit && !node.draining()) after.insert(node.id());
  }
  for (const std::uint32_t node : before) {
    if (after.size() < cluster::kCopies && liveness[node].alive) after.insert(node);
  }
  return after.size() < cluster::kCopies ? before : after;
}

// Even shares suit queries, so sizes count only from when some node is half full.
bool NoteSizes(pb::State& state, const Liveness& liveness) {
  std::map<std::pair<std::string, std::uint64_t>, std::uint32_t> owners;  // By host and device.
  std::map<pb::Node*, std::uint32_t> sizes;
  bool do_sizes_count = false;
  for (pb::Node& node : *state.mutable_nodes()) {
    const Sighting& seen = liveness[node.id()];
    do_sizes_count |= node.size_gib() != 0;
    if (!seen.alive || !seen.HasDisk() || seen.status.state() != pb::NodeStatus::UP) continue;
    if (seen.status.staged_bytes() > 0) continue;  // They take room, and aren't among its files.
    const std::string host = node.address().substr(0, node.address().rfind(':'));
    std::uint64_t stored = 0;
    std::uint64_t free = 0;
    for (const pb::DiskStatus& disk : seen.status.disks()) {
      if (!disk.failure().empty()) continue;
      const auto [owner, is_new] = owners.try_emplace({host, disk.device()}, node.id());
      if (owner->second != node.id()) return false;  // They share their free space.
      stored += disk.bytes();
      free += is_new ? disk.free_bytes() : 0;
    }
    if (const std::uint64_t gib = (stored + free) >> 30; gib > 0) {
      sizes[&node] = gib;
      do_sizes_count |= stored > free;
    }
  }
  if (!do_sizes_count || sizes.empty()) return false;

  const auto differ = cluster::SizesDiffer;
  auto sorted = sizes | std::views::values | std::ranges::to<std::vector>();
  std::ranges::sort(sorted);
  const std::uint32_t usual = sorted[sorted.size() / 2];
  bool changed = false;
  for (pb::Node& node : *state.mutable_nodes()) {
    const auto size = sizes.find(&node);
    const bool is_seen = size != sizes.end();
    if (node.size_gib() != 0 && !(is_seen && differ(node.size_gib(), size->second))) continue;
    const bool is_usual = node.size_gib() == 0 && !(is_seen && differ(usual, size->second));
    node.set_size_gib(is_usual ? usual : size->second);
    changed = true;
  }
  if (changed) cluster::SeatBySize(state);
  return changed;
}

// Slices of two sizes would be shared out as if they were alike.
bool IsSplitting(const pb::Table& table) {
  std::set<int> depths;
  for (const pb::Shard& shard : table.shards()) {
    if (shard.key().kind() == pb::SHARD_KIND_SLICE) depths.insert(std::bit_width(shard.key().id()));
  }
  return depths.size() > 1;
}

bool HasHomeOutsideRing(const pb::State& state) {
  const std::set<std::uint32_t> ring(state.ring().begin(), state.ring().end());
  return std::ranges::any_of(cluster::ShardsOf(state), [&](const pb::Shard& shard) {
    return std::ranges::any_of(shard.homes(), [&](auto home) { return !ring.contains(home); });
  });
}

// A lost node stays a home while it is awaited, so that nothing must move if it returns. No wait
// ends during a repair, since new homes would start the copying again.
std::vector<std::uint32_t> AwaitedNodes(const pb::State& state, const Liveness& liveness) {
  const bool is_repairing = HasHomeOutsideRing(state) && IsRepairingForAwaited(state, liveness);
  std::vector<std::uint32_t> awaited;
  for (const pb::Node& node : state.nodes()) {
    const Sighting& seen = liveness[node.id()];
    const bool has_time = is_repairing || seen.silent < kMassGrace;
    if (!seen.alive && has_time && !node.draining()) awaited.push_back(node.id());
  }
  return awaited;
}

// The awaited have their seats meanwhile. Otherwise nodes on each side of a gap would be parted for
// sharing a rack, and their shards would move.
bool ReshapeRingAndHomes(pb::State& state, const Liveness& liveness) {
  const std::set<std::uint32_t> before(state.ring().begin(), state.ring().end());
  const std::set<std::uint32_t> fit = FitNodes(state, liveness);
  const auto awaited = fit.size() >= kLeastNodesToAwait ? AwaitedNodes(state, liveness)
                                                        : std::vector<std::uint32_t>();
  for (const std::uint32_t node : fit) {
    if (!before.contains(node) && !std::ranges::contains(state.filling(), node))
      state.add_filling(node);
  }
  std::set<std::uint32_t> seated = fit;
  Reseat(state, {fit.begin(), fit.end()});
  Reseat(state, awaited);
  for (const std::uint32_t node : awaited) {
    if (std::ranges::contains(state.ring(), node)) seated.insert(node);
  }
  bool changed = fit != before;
  const bool must_move = changed || HasHomeOutsideRing(state);
  if (must_move) cluster::ArrangeRing(state, std::vector(seated.begin(), seated.end()));
  changed |= NoteSizes(state, liveness);
  if (must_move || std::ranges::none_of(state.tables(), IsSplitting))
    changed |= cluster::AssignHomes(state);
  auto& ring = *state.mutable_ring();
  ring.erase(
      std::remove_if(ring.begin(), ring.end(), [&](auto node) { return !fit.contains(node); }),
      ring.end());
  return changed;
}

bool ReshapeWitnesses(pb::State& state, const Liveness& liveness) {
  if (!state.outgoing_witnesses().empty()) {
    state.clear_outgoing_witnesses();
    return true;
  }
  pb::State present;
  *present.mutable_nodes() = state.nodes();
  *present.mutable_witnesses() = state.witnesses();
  for (const std::uint32_t node : state.ring()) {
    if (!liveness[node].IsLostWithRack()) present.add_ring(node);
  }
  const std::vector<std::uint32_t> chosen = cluster::ChooseWitnesses(present);
  const auto ready = [&](std::uint32_t node) {
    return liveness[node].CanStore() && liveness[node].status.state() == pb::NodeStatus::UP;
  };
  // Until the step is complete, queries need a quorum of the new witnesses too.
  if (std::ranges::equal(chosen, state.witnesses()) || chosen.size() < cluster::kCopies ||
      !std::ranges::all_of(chosen,
                           [&](std::uint32_t node) {
                             return ready(node) || std::ranges::contains(state.witnesses(), node);
                           }) ||
      std::ranges::count_if(chosen, ready) <
          cluster::WriteQuorum(static_cast<int>(chosen.size()))) {
    return false;
  }
  *state.mutable_outgoing_witnesses() = state.witnesses();
  state.mutable_witnesses()->Assign(chosen.begin(), chosen.end());
  return true;
}

}  // namespace

bool Reshape(pb::State& state, const Liveness& liveness) {
  const bool changed = ReshapeRingAndHomes(state, liveness);
  return ReshapeWitnesses(state, liveness) || changed;
}

bool StateNeedsStoring(const pb::Root& root, const pb::State& state, const Liveness& liveness) {
  const auto can_store = [&](std::uint32_t node) { return liveness[node].CanStore(); };
  return std::ranges::count_if(state.ring(), can_store) >= cluster::kCopies &&
         std::ranges::any_of(root.state().holders(), [&](std::uint32_t node) {
           return !std::ranges::contains(state.ring(), node) ||
                  liveness[node].missing.contains(DigestOf(root.state()));
         });
}

}  // namespace shellcube::controller
