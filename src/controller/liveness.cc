#include "controller/liveness.h"

#include <algorithm>
#include <string_view>

#include "base/file_digest.h"
#include "cluster/snapshot.h"

namespace shellcube::controller {
namespace {

using namespace std::chrono_literals;

// A longer gap between rounds is this process's own pause, and no fault of the nodes.
constexpr Millis kLongestStep = 3s;
constexpr Millis kRefusalTime = 30s;
// A lost file can come back with an old tag, be seen, and then fall to a late order to clean, all
// in one incarnation. So what has been seen is asked about again.
constexpr Millis kAuditInterval = 1min;

void Reincarnate(Sighting& sighting, std::uint64_t incarnation) {
  if (sighting.status.incarnation() != incarnation) sighting.present.clear();
  sighting.status.set_incarnation(incarnation);
}

// Those with most of their nodes silent, and more than two. None if most of the cluster is silent.
absl::flat_hash_set<std::string_view> SilentRacks(const pb::State& state,
                                                  const Liveness& liveness) {
  struct Count {
    int all = 0;
    int silent = 0;
  };
  absl::flat_hash_map<std::string_view, Count> counts;
  int silent = 0;
  for (const pb::Node& node : state.nodes()) {
    Count& count = counts[node.rack()];
    ++count.all;
    if (liveness[node.id()].alive) continue;
    ++count.silent;
    ++silent;
  }
  absl::flat_hash_set<std::string_view> racks;
  if (silent > state.nodes_size() / 2) return racks;
  for (const auto& [rack, count] : counts) {
    if (!rack.empty() && count.silent > std::max(2, count.all / 2)) racks.insert(rack);
  }
  return racks;
}

}  // namespace

bool Sighting::HasDisk() const {
  return std::ranges::any_of(status.disks(),
                             [](const pb::DiskStatus& disk) { return disk.failure().empty(); });
}

bool Sighting::HasPurged(std::uint64_t erasure) const {
  return std::ranges::all_of(
      status.disks(), [&](const pb::DiskStatus& disk) { return disk.purged_version() >= erasure; });
}

void AddHoldings(const pb::Root& root, const pb::State& state, Holdings& holdings) {
  const auto add = [&](const pb::File& file) {
    for (const std::uint32_t node : file.holders()) holdings[node][DigestOf(file)] = file.bytes();
  };
  add(root.state());
  for (const pb::Shard& shard : cluster::ShardsOf(state)) std::ranges::for_each(shard.files(), add);
}

const Sighting& Liveness::operator[](std::uint32_t node) const {
  static const Sighting kUnseen;
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? kUnseen : found->second;
}

void Liveness::OnHeartbeat(std::uint32_t node, const std::optional<pb::NodeStatus>& status,
                           std::chrono::microseconds round_trip) {
  Sighting& sighting = nodes_[node];
  sighting.alive = status.has_value();
  if (!status) return;
  Reincarnate(sighting, status->incarnation());
  sighting.status = *status;
  sighting.round_trip = round_trip;
  sighting.silent = {};
  sighting.is_rack_silent = false;
  if (sighting.HasDisk()) sighting.spent_grace = {};
}

void Liveness::OnFailedCopy(std::uint32_t node, bool refused) {
  nodes_[node].faltering = kRefusalTime;
  if (refused) nodes_[node].refusing = kRefusalTime;
}

void Liveness::OnTime(const pb::State& state, Millis elapsed) {
  elapsed = std::min(elapsed, kLongestStep);
  const auto silent =
      std::ranges::count_if(state.ring(), [&](std::uint32_t node) { return !nodes_[node].alive; });
  // Slowing the count, where pausing it would do too, still repairs a loss that lasts. And the last
  // nodes to return from a mass restart still have most of their grace.
  const Millis charge =
      silent > std::max(2, state.ring_size() / 10) ? elapsed / (kMassGrace / kGrace) : elapsed;

  const auto silent_racks = SilentRacks(state, *this);
  absl::flat_hash_set<std::uint32_t> members;
  for (const pb::Node& node : state.nodes()) {
    members.insert(node.id());
    Sighting& sighting = nodes_[node.id()];
    sighting.refusing = std::max(sighting.refusing - elapsed, Millis());
    sighting.faltering = std::max(sighting.faltering - elapsed, Millis());
    sighting.until_audit -= elapsed;
    if (sighting.until_audit <= Millis()) {
      sighting.present.clear();
      sighting.until_audit = kAuditInterval;
    }
    if (!sighting.alive) sighting.silent += elapsed;
    sighting.is_rack_silent = !sighting.alive && silent_racks.contains(node.rack());
    if (!sighting.alive || !sighting.HasDisk()) sighting.spent_grace += charge;
  }
  absl::erase_if(nodes_, [&](const auto& entry) { return !members.contains(entry.first); });

  std::vector<Slowness::Sample> round;
  for (auto& [node, sighting] : nodes_) {
    if (sighting.alive) round.emplace_back(sighting.slowness, sighting.status, sighting.round_trip);
  }
  Slowness::Judge(round);
}

std::vector<Digest> Liveness::Unverified(
    std::uint32_t node, const absl::flat_hash_map<Digest, std::uint64_t>& expected) {
  Sighting& sighting = nodes_[node];
  const auto unexpected = [&](const Digest& file) { return !expected.contains(file); };
  absl::erase_if(sighting.present, unexpected);
  absl::erase_if(sighting.missing, unexpected);
  std::vector<Digest> files;
  for (const auto& [file, bytes] : expected) {
    if (!sighting.present.contains(file)) files.push_back(file);
  }
  return files;
}

void Liveness::OnInventory(std::uint32_t node, std::span<const Digest> asked,
                           const pb::Inventory& reply) {
  Sighting& sighting = nodes_[node];
  Reincarnate(sighting, reply.incarnation());
  for (const Digest& file : asked) {
    sighting.present.erase(file);
    sighting.missing.insert(file);
  }
  for (const pb::StoredFile& stored : reply.files()) {
    sighting.present.insert(DigestOf(stored.file()));
    sighting.missing.erase(DigestOf(stored.file()));
  }
}

}  // namespace shellcube::controller
