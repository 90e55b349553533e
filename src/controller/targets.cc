#include "controller/targets.h"

#include <algorithm>
#include <set>

#include "base/file_digest.h"
#include "cluster/placement/nearness.h"
#include "cluster/snapshot.h"
#include "cluster/transfer/files.h"

namespace shellcube::controller {
namespace {

// Each stand-in of a parcel makes another parcel, which every scan must route. So the more nodes
// are away, and the more receive anyway, the less a parcel is scattered.
constexpr int kMostStandInParcels = 128;
// A stand-in receives what two holders send.
constexpr int kBurdenOfSending = 1;
constexpr int kBurdenOfReceiving = 2;

}  // namespace

bool Serves(std::uint32_t node, const pb::File& file, const Liveness& liveness) {
  return std::ranges::contains(file.holders(), node) && liveness[node].MayServe(DigestOf(file));
}

bool ServesAll(std::uint32_t node, const pb::Shard& shard, const Liveness& liveness) {
  return std::ranges::all_of(shard.files(),
                             [&](const pb::File& file) { return Serves(node, file, liveness); });
}

Targets::Targets(const pb::State& state, const Liveness& liveness)
    : state_(state), liveness_(liveness) {
  for (const pb::Node& node : state.nodes()) nodes_[node.id()] = &node;
  for (int place = 0; place < state.ring_size(); ++place) places_[state.ring(place)] = place;
  const auto is_away = [this](std::uint32_t node) { return IsAway(node); };
  const auto away = static_cast<int>(std::ranges::count_if(state.nodes(), is_away, &pb::Node::id));
  ways_ = std::max(kMostStandInParcels / (cluster::kCopies * std::max(away, 1)), 1);
  if (away == 0) return;
  std::set<Nodes> short_of_homes;
  for (const pb::Shard& shard : cluster::ShardsOf(state)) {
    if (std::ranges::any_of(shard.homes(), is_away))
      short_of_homes.emplace(shard.homes().begin(), shard.homes().end());
  }
  for (const Nodes& homes : short_of_homes) {
    for (const std::uint32_t home : homes) burdens_[home] += kBurdenOfSending * ways_;
  }
}

Targets::Nodes Targets::Of(const pb::Shard& shard) {
  Nodes targets;
  const auto replace = [&](std::uint32_t home, bool only_apart) {
    Nodes others = targets;
    for (const std::uint32_t other : shard.homes()) {
      const bool is_beside = other != home && (liveness_[other].alive || !IsAway(other));
      if (is_beside && !std::ranges::contains(others, other)) others.push_back(other);
    }
    const auto node = StandIn(shard, home, others);
    if (node && (!only_apart || IsApart(*node, others))) {
      targets.push_back(*node);
    } else if (liveness_[home].CanStore()) {
      targets.push_back(home);
    }
  };
  Nodes away;
  std::size_t in_grace = 0;
  for (const std::uint32_t home : shard.homes()) {
    const Sighting& seen = liveness_[home];
    if (seen.TakesCopies() || (seen.alive && ServesAll(home, shard, liveness_))) {
      targets.push_back(home);
    } else if (seen.alive) {
      replace(home, /*only_apart=*/false);
    } else if (IsAway(home)) {
      away.push_back(home);
    } else if (seen.silent < kGrace) {
      ++in_grace;
    }
  }
  const bool is_at_risk = targets.size() + in_grace < 2;
  for (const std::uint32_t home : away) {
    // A rack that is too large to leave the ring soon may be restarting. If no rack is left that
    // lacks the shard, a third copy would be little safer than two, and the disks half as full
    // again.
    const Sighting& seen = liveness_[home];
    if (is_at_risk || !seen.is_rack_silent || seen.silent >= kRackGrace)
      replace(home, /*only_apart=*/places_.contains(home) && targets.size() + in_grace >= 2);
  }
  return targets;
}

bool Targets::IsAway(std::uint32_t node) const {
  return !places_.contains(node) || liveness_[node].IsLostWithRack();
}

bool Targets::IsApart(std::uint32_t node, const Nodes& others) const {
  cluster::Nearness nearness;
  for (const std::uint32_t other : others) {
    if (nodes_.contains(other)) nearness.Add(*nodes_.at(node), *nodes_.at(other));
  }
  return nearness == cluster::Nearness();
}

// The node that has most of the shard already, or else the one enlisted for it. The table plays no
// part, so a family's slices stay together.
std::optional<std::uint32_t> Targets::StandIn(const pb::Shard& shard, std::uint32_t home,
                                              const Nodes& others) {
  const std::uint64_t way = Mix(shard.key().id()) % ways_;
  const auto [enlisted, is_new] = enlisted_.try_emplace({home, others, way});
  if (is_new) enlisted->second = Enlist(home, others, way);

  std::optional<std::uint32_t> best = enlisted->second;
  std::tuple<std::uint64_t, bool, bool> best_rank(0, true, true);
  for (const pb::File& held : shard.files()) {
    for (const std::uint32_t node : held.holders()) {
      if (node == home || std::ranges::contains(others, node) || !places_.contains(node) ||
          !(liveness_[node].TakesCopies() || ServesAll(node, shard, liveness_))) {
        continue;
      }
      std::uint64_t bytes = 0;
      for (const pb::File& file : shard.files())
        bytes += Serves(node, file, liveness_) ? file.bytes() : 0;
      const std::tuple rank(bytes, liveness_[node].faltering <= Millis(), IsApart(node, others));
      if (rank > best_rank) std::tie(best, best_rank) = std::tuple(node, rank);
    }
  }
  return best;
}

// Of the least burdened nodes, one in the far half of the ring, since the homes' neighbours have
// the missing one's queries to answer.
std::optional<std::uint32_t> Targets::Enlist(std::uint32_t home, const Nodes& others,
                                             std::uint64_t way) {
  const auto& ring = state_.ring();
  std::uint64_t hash = Mix(Mix(home) + way);
  for (const std::uint32_t other : others) hash = Mix(hash + other);
  const std::uint64_t start = (std::ranges::find_first_of(ring, others) - ring.begin()) +
                              (ring.size() / 4) + (hash % ((ring.size() / 2) + 1));
  std::optional<std::uint32_t> best;
  std::tuple<bool, bool, int> best_rank;
  for (int step = 0; step < ring.size(); ++step) {
    const std::uint32_t node = ring[static_cast<int>((start + step) % ring.size())];
    const Sighting& seen = liveness_[node];
    if (node == home || std::ranges::contains(others, node) || !seen.TakesCopies()) continue;
    const std::tuple rank(seen.faltering <= Millis(), IsApart(node, others), -burdens_[node]);
    if (!best || rank > best_rank) std::tie(best, best_rank) = std::tuple(node, rank);
    if (best_rank == std::tuple(true, true, 0)) break;
  }
  if (best) burdens_[*best] += kBurdenOfReceiving;
  return best;
}

}  // namespace shellcube::controller
