#include "controller/reshape.h"

#include <algorithm>
#include <bit>
#include <set>
#include <vector>

#include "base/file_digest.h"
#include "cluster/placement/placement.h"
#include "cluster/transfer/files.h"
#include "cluster/witness/quorum.h"

namespace shellcube::controller {
namespace {

bool ReshapeRing(pb::State& state, const Liveness& liveness) {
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
  if (after == before || after.size() < cluster::kCopies) return false;
  for (const std::uint32_t node : after) {
    if (!before.contains(node) && !std::ranges::contains(state.filling(), node)) {
      state.add_filling(node);
    }
  }
  cluster::ArrangeRing(state, std::vector(after.begin(), after.end()));
  return true;
}

// Slices of two sizes would be shared out as if they were alike.
bool IsSplitting(const pb::Table& table) {
  std::set<int> depths;
  for (const pb::Shard& shard : table.shards()) {
    if (shard.key().kind() == pb::SHARD_KIND_SLICE) depths.insert(std::bit_width(shard.key().id()));
  }
  return depths.size() > 1;
}

bool ReshapeWitnesses(pb::State& state, const Liveness& liveness) {
  if (!state.outgoing_witnesses().empty()) {
    state.clear_outgoing_witnesses();
    return true;
  }
  const std::vector<std::uint32_t> chosen = cluster::ChooseWitnesses(state);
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
  bool changed = ReshapeRing(state, liveness);
  if (changed || std::ranges::none_of(state.tables(), IsSplitting)) {
    changed |= cluster::AssignHomes(state);
  }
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
