#include "controller/copy_plan.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>

#include "base/file_digest.h"
#include "cluster/placement/holders.h"
#include "cluster/snapshot.h"
#include "cluster/transfer/deltas.h"
#include "cluster/transfer/files.h"
#include "controller/targets.h"

namespace shellcube::controller {
namespace {

using Nodes = std::vector<std::uint32_t>;

// Each source slows its copies for its own queries, so a node without any needs several at once.
constexpr std::uint32_t kLanesToFill = 3;

std::vector<Copy> CopiesFor(const pb::Shard& shard, Targets& targets, const Liveness& liveness) {
  std::vector<Copy> copies;
  for (const std::uint32_t target : targets.Of(shard)) {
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

bool IsLast(const Copy& copy) { return copy.file.holders_size() == 1; }

// Keeps the copies to one node: one that gets a last copy, if any does, and is soonest complete.
void KeepOneTarget(std::vector<Copy>& copies, const Liveness& liveness) {
  const auto rank = [&](std::uint32_t node) {
    std::uint64_t bytes = 0;
    bool rescues = false;
    for (const Copy& copy : copies) {
      bytes += copy.to == node ? copy.file.bytes() : 0;
      rescues |= copy.to == node && IsLast(copy);
    }
    return std::tuple(liveness[node].faltering > Millis(), !rescues, bytes);
  };
  const std::uint32_t best = std::ranges::min(copies | std::views::transform(&Copy::to), {}, rank);
  std::erase_if(copies, [&](const Copy& copy) { return copy.to != best; });
}

struct Need {
  std::ptrdiff_t whole_replicas;
  std::vector<Copy> copies;
};

// The most urgent first.
std::vector<Need> NeedsOf(const pb::State& state, const Liveness& liveness) {
  std::vector<Need> needs;
  Targets targets(state, liveness);
  for (const pb::Shard& shard : cluster::ShardsOf(state)) {
    std::vector<Copy> copies = CopiesFor(shard, targets, liveness);
    if (copies.empty()) continue;
    const bool is_rescue = std::ranges::any_of(copies, IsLast);
    for (Copy& copy : copies) copy.is_rescue = is_rescue;
    const auto whole =
        std::ranges::count_if(cluster::CompleteHolders(shard),
                              [&](std::uint32_t node) { return ServesAll(node, shard, liveness); });
    needs.push_back({whole, std::move(copies)});
  }
  std::ranges::stable_sort(needs, {}, &Need::whole_replicas);
  return needs;
}

// A node has one budget for all that it sends and receives while it has queries. One that answers
// for a silent home is spared too.
void OrderSources(std::vector<Copy>& plan, const pb::State& state, const Liveness& liveness) {
  absl::flat_hash_map<std::uint32_t, std::uint64_t> burdens;
  for (const pb::Shard& shard : cluster::ShardsOf(state)) {
    const auto silent =
        std::ranges::count_if(shard.homes(), [&](auto home) { return !liveness[home].alive; });
    for (const std::uint32_t home : shard.homes())
      burdens[home] += silent * cluster::BytesOf(shard);
  }
  for (const Copy& copy : plan) burdens[copy.to] += copy.file.bytes();
  for (Copy& copy : plan) {
    std::ranges::stable_sort(*copy.file.mutable_holders(), {}, [&](std::uint32_t node) {
      return std::pair(liveness[node].slowness.any(), burdens[node]);
    });
    burdens[copy.file.holders(0)] += copy.file.bytes();
  }
}

// One whose copies fail stops filling, so that it is of some use and holds nothing back.
bool EndFilling(pb::State& state, const Liveness& liveness) {
  if (state.filling().empty()) return false;
  absl::flat_hash_set<std::uint32_t> receivers;
  for (const Need& need : NeedsOf(state, liveness)) {
    for (const Copy& copy : need.copies) receivers.insert(copy.to);
  }
  Nodes filling(state.filling().begin(), state.filling().end());
  const auto ended = std::erase_if(filling, [&](std::uint32_t node) {
    return !std::ranges::contains(state.ring(), node) || liveness[node].faltering > Millis() ||
           (liveness[node].alive && !receivers.contains(node));
  });
  state.mutable_filling()->Assign(filling.begin(), filling.end());
  return ended > 0;
}

// A silent home keeps its files, so that nothing must move if it returns.
bool DropSpareHolders(const pb::State& state, pb::Shard& shard, Targets& wanted,
                      const Liveness& liveness) {
  if (std::ranges::all_of(
          shard.files(),
          [](const pb::File& file) { return file.holders_size() <= cluster::kCopies; }) ||
      cluster::AwaitsHome(state, shard) ||
      std::ranges::any_of(shard.homes(), [&](auto home) { return !liveness[home].alive; })) {
    return false;
  }
  const Nodes targets = wanted.Of(shard);
  const auto takes_over = [&](std::uint32_t node) {
    return !std::ranges::contains(state.filling(), node) &&
           std::ranges::all_of(shard.files(), [&](const pb::File& file) {
             return std::ranges::contains(file.holders(), node) &&
                    liveness[node].present.contains(DigestOf(file));
           });
  };
  if (targets.size() < cluster::kCopies || !std::ranges::all_of(targets, takes_over)) return false;
  for (pb::File& file : *shard.mutable_files()) {
    file.mutable_holders()->Assign(targets.begin(), targets.end());
  }
  return true;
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
  std::vector<Copy> plan;
  absl::flat_hash_map<std::uint32_t, std::uint64_t> bytes;
  for (Need& need : NeedsOf(state, liveness)) {
    if (need.whole_replicas < cluster::kCopies) KeepOneTarget(need.copies, liveness);
    for (Copy& copy : need.copies) {
      if (bytes[copy.to] >= bytes_per_node) continue;
      bytes[copy.to] += copy.file.bytes();
      plan.push_back(std::move(copy));
    }
  }
  OrderSources(plan, state, liveness);
  return plan;
}

std::vector<Copy> PlanRefills(const pb::State& state, const Liveness& liveness) {
  std::vector<Copy> plan;
  for (const Need& need : NeedsOf(state, liveness)) {
    std::ranges::copy_if(need.copies, std::back_inserter(plan), &Copy::is_refill);
  }
  OrderSources(plan, state, liveness);
  return plan;
}

bool IsRepairingForAwaited(const pb::State& state, const Liveness& liveness) {
  Targets targets(state, liveness);
  return std::ranges::any_of(cluster::ShardsOf(state), [&](const pb::Shard& shard) {
    return cluster::AwaitsHome(state, shard) &&
           std::ranges::any_of(CopiesFor(shard, targets, liveness), &Copy::is_repair);
  });
}

bool IsRepairing(const pb::State& state, const Liveness& liveness) {
  Targets targets(state, liveness);
  const auto is_hopeful = [&](const Copy& copy) {
    return copy.is_repair && liveness[copy.to].faltering <= Millis();
  };
  return std::ranges::any_of(cluster::ShardsOf(state), [&](const pb::Shard& shard) {
    return std::ranges::any_of(CopiesFor(shard, targets, liveness), is_hopeful);
  });
}

std::vector<Copy> HoldBackForRescues(std::vector<Copy>& plan) {
  absl::flat_hash_set<cluster::ShardId> repaired;
  absl::flat_hash_set<std::uint32_t> rescuers;
  for (const Copy& copy : plan) {
    if (copy.is_rescue) rescuers.insert({copy.to, copy.file.holders(0)});
    if (copy.is_repair) repaired.insert(cluster::IdOf(copy.shard));
  }
  const auto rest = std::ranges::stable_partition(plan, [&](const Copy& copy) {
    if (!repaired.empty() && !repaired.contains(cluster::IdOf(copy.shard))) return false;
    return copy.is_rescue ||
           (!rescuers.contains(copy.to) && !rescuers.contains(copy.file.holders(0)));
  });
  std::vector<Copy> held_back(rest.begin(), rest.end());
  plan.erase(rest.begin(), rest.end());
  return held_back;
}

std::vector<Lane> IntoLanes(std::vector<Copy> plan, const pb::State& state,
                            const Liveness& liveness) {
  std::vector<Lane> lanes;
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::size_t> places;
  absl::flat_hash_map<std::uint32_t, std::uint32_t> turns;
  for (Copy& copy : plan) {
    const std::uint32_t node = copy.is_rescue ? copy.file.holders(0) : copy.to;
    const std::uint32_t width = copy.is_rescue ? std::max(liveness[node].status.threads(), 1U)
                                : std::ranges::contains(state.filling(), node) ? kLanesToFill
                                                                               : 1;
    const auto [place, is_new] = places.try_emplace({node, turns[node]++ % width}, lanes.size());
    if (is_new) lanes.emplace_back();
    lanes[place->second].push_back(std::move(copy));
  }
  return lanes;
}

bool RecordCopies(pb::State& state, std::span<const Copy> copied) {
  const std::set<std::uint32_t> in_service = cluster::NodesInService(state);
  const auto shards = cluster::IndexMutableShards(state);
  bool changed = false;
  for (const Copy& copy : copied) {
    const auto found = shards.find(cluster::IdOf(copy.shard));
    if (found == shards.end() || !in_service.contains(copy.to)) continue;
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

bool CompleteMoves(pb::State& state, const Liveness& liveness) {
  bool changed = EndFilling(state, liveness);
  Targets targets(state, liveness);
  for (pb::Shard& shard : cluster::MutableShardsOf(state)) {
    changed |= DropSpareHolders(state, shard, targets, liveness);
  }
  return changed;
}

}  // namespace shellcube::controller
