#include "controller/copy_plan.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <tuple>

#include "base/file_digest.h"
#include "cluster/commit_rules.h"
#include "cluster/files.h"
#include "cluster/snapshot.h"

namespace shellcube::controller {
namespace {

using Nodes = std::vector<std::uint32_t>;

bool Serves(std::uint32_t node, const pb::File& file, const Liveness& liveness) {
  return std::ranges::contains(file.holders(), node) && liveness[node].MayServe(DigestOf(file));
}

bool ServesAll(std::uint32_t node, const pb::Shard& shard, const Liveness& liveness) {
  return std::ranges::all_of(shard.files(),
                             [&](const pb::File& file) { return Serves(node, file, liveness); });
}

// The node that has most of the shard already, or else the next in the ring after its homes.
std::optional<std::uint32_t> StandIn(const pb::State& state, const pb::Shard& shard,
                                     const Nodes& taken, const Liveness& liveness) {
  const auto start = std::ranges::find(state.ring(), shard.homes(0)) - state.ring().begin();
  std::optional<std::uint32_t> best;
  std::uint64_t most = 0;
  for (int step = 0; step < state.ring_size(); ++step) {
    const std::uint32_t node = state.ring(static_cast<int>((start + step) % state.ring_size()));
    if (std::ranges::contains(shard.homes(), node) || std::ranges::contains(taken, node) ||
        !(liveness[node].CanStore() || ServesAll(node, shard, liveness))) {
      continue;
    }
    std::uint64_t bytes = 0;
    for (const pb::File& file : shard.files())
      bytes += Serves(node, file, liveness) ? file.bytes() : 0;
    if (!best || bytes > most) std::tie(best, most) = std::tuple(node, bytes);
  }
  return best;
}

// The live nodes that should hold the whole shard. A full home has a stand-in. A silent one has
// none: it will soon either answer or leave the ring.
Nodes Targets(const pb::State& state, const pb::Shard& shard, const Liveness& liveness) {
  Nodes targets;
  for (const std::uint32_t home : shard.homes()) {
    if (!liveness[home].alive) continue;
    const bool suits = liveness[home].CanStore() || ServesAll(home, shard, liveness);
    if (const auto node = suits ? home : StandIn(state, shard, targets, liveness)) {
      targets.push_back(*node);
    }
  }
  return targets;
}

std::vector<Copy> CopiesFor(const pb::State& state, const pb::Shard& shard,
                            const Liveness& liveness) {
  std::vector<Copy> copies;
  for (const std::uint32_t target : Targets(state, shard, liveness)) {
    for (const pb::File& file : shard.files()) {
      if (Serves(target, file, liveness)) continue;
      Copy copy{.shard = shard.key(), .file = file, .to = target};
      copy.is_refill = std::ranges::contains(file.holders(), target);
      copy.file.clear_holders();
      for (const std::uint32_t node : file.holders()) {
        if (Serves(node, file, liveness)) copy.file.add_holders(node);
      }
      copy.is_repair = copy.file.holders_size() < cluster::kCopies;
      if (!copy.file.holders().empty()) copies.push_back(std::move(copy));
    }
  }
  return copies;
}

}  // namespace

int LiveCopies(const pb::File& file, const Liveness& liveness) {
  return static_cast<int>(std::ranges::count_if(
      file.holders(), [&](std::uint32_t node) { return liveness[node].MayServe(DigestOf(file)); }));
}

bool IsHome(const pb::Shard& shard) {
  return std::ranges::all_of(shard.files(), [&](const pb::File& file) {
    return std::ranges::is_permutation(file.holders(), shard.homes());
  });
}

bool IsSettled(const pb::Shard& shard, const Liveness& liveness) {
  return IsHome(shard) && std::ranges::all_of(shard.files(), [&](const pb::File& file) {
           return LiveCopies(file, liveness) >= cluster::kCopies;
         });
}

std::vector<Copy> PlanCopies(const pb::State& state, const Liveness& liveness,
                             std::uint64_t bytes_per_node) {
  struct Need {
    std::ptrdiff_t whole_replicas;
    std::vector<Copy> copies;
  };
  std::vector<Need> needs;
  for (const pb::Shard& shard : cluster::ShardsOf(state)) {
    std::vector<Copy> copies = CopiesFor(state, shard, liveness);
    if (copies.empty()) continue;
    const auto whole =
        std::ranges::count_if(cluster::CompleteHolders(shard),
                              [&](std::uint32_t node) { return ServesAll(node, shard, liveness); });
    needs.push_back({whole, std::move(copies)});
  }
  std::ranges::stable_sort(needs, {}, &Need::whole_replicas);

  std::vector<Copy> plan;
  absl::flat_hash_map<std::uint32_t, std::uint64_t> bytes;
  for (Need& need : needs) {
    for (Copy& copy : need.copies) {
      if (bytes[copy.to] >= bytes_per_node) continue;
      bytes[copy.to] += copy.file.bytes();
      plan.push_back(std::move(copy));
    }
  }
  return plan;
}

std::vector<Copy> PlanRefills(const pb::State& state, const Liveness& liveness) {
  std::vector<Copy> plan = PlanCopies(state, liveness, std::numeric_limits<std::uint64_t>::max());
  std::erase_if(plan, [](const Copy& copy) { return !copy.is_refill; });
  return plan;
}

bool RecordCopies(pb::State& state, std::span<const Copy> copied) {
  absl::flat_hash_set<std::uint32_t> members;
  for (const pb::Node& node : state.nodes()) members.insert(node.id());
  const auto shards = cluster::IndexMutableShards(state);
  bool changed = false;
  for (const Copy& copy : copied) {
    const auto found = shards.find(cluster::IdOf(copy.shard));
    if (found == shards.end() || !members.contains(copy.to)) continue;
    for (pb::File& file : *found->second->mutable_files()) {
      if (DigestOf(file) == DigestOf(copy.file) &&
          !std::ranges::contains(file.holders(), copy.to)) {
        file.add_holders(copy.to);
        changed = true;
      }
    }
  }
  return changed;
}

bool DropSpareHolders(pb::State& state, const Liveness& liveness) {
  bool changed = false;
  for (pb::Shard& shard : cluster::MutableShardsOf(state)) {
    if (std::ranges::all_of(shard.files(), [](const pb::File& file) {
          return file.holders_size() <= cluster::kCopies;
        })) {
      continue;
    }
    const Nodes targets = Targets(state, shard, liveness);
    const auto is_safe = [&](const pb::File& file) {
      return std::ranges::all_of(targets, [&](std::uint32_t node) {
        return std::ranges::contains(file.holders(), node) &&
               liveness[node].present.contains(DigestOf(file));
      });
    };
    if (targets.size() < cluster::kCopies || !std::ranges::all_of(shard.files(), is_safe)) continue;
    for (pb::File& file : *shard.mutable_files()) {
      file.mutable_holders()->Assign(targets.begin(), targets.end());
    }
    changed = true;
  }
  return changed;
}

}  // namespace shellcube::controller
