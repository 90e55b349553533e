#include "cluster/placement/holders.h"

#include <algorithm>

#include "cluster/transfer/files.h"

namespace shellcube::cluster {

std::vector<std::uint32_t> CompleteHolders(const pb::Shard& shard) {
  if (shard.files().empty()) return {};
  std::vector<std::uint32_t> nodes(shard.files(0).holders().begin(),
                                   shard.files(0).holders().end());
  for (const pb::File& file : shard.files()) {
    std::erase_if(nodes,
                  [&](std::uint32_t node) { return !std::ranges::contains(file.holders(), node); });
  }
  return nodes;
}

std::vector<std::uint32_t> ServingHolders(const pb::State& state, const pb::Shard& shard) {
  std::vector<std::uint32_t> nodes = CompleteHolders(shard);
  if (nodes.size() <= kCopies) return nodes;
  const auto is_filling = [&](std::uint32_t node) {
    return std::ranges::contains(state.filling(), node);
  };
  const auto is_established = [&](std::uint32_t node) {
    return !is_filling(node) && std::ranges::contains(state.ring(), node);
  };
  if (std::ranges::count_if(nodes, is_established) >= kCopies) std::erase_if(nodes, is_filling);
  return nodes;
}

bool AwaitsHome(const pb::State& state, const pb::Shard& shard) {
  return std::ranges::any_of(shard.homes(), [&](std::uint32_t home) {
    return !std::ranges::contains(state.ring(), home);
  });
}

std::set<std::uint32_t> RelievedNodes(const pb::State& state) {
  std::set<std::uint32_t> nodes;
  for (const pb::Node& node : state.nodes()) {
    if (node.draining()) nodes.insert(node.id());
  }
  for (const auto* duty : {&state.ring(), &state.witnesses(), &state.outgoing_witnesses()}) {
    for (const std::uint32_t node : *duty) nodes.erase(node);
  }
  return nodes;
}

std::set<std::uint32_t> NodesInService(const pb::State& state) {
  const std::set<std::uint32_t> relieved = RelievedNodes(state);
  std::set<std::uint32_t> nodes;
  for (const pb::Node& node : state.nodes()) {
    if (!relieved.contains(node.id())) nodes.insert(node.id());
  }
  return nodes;
}

}  // namespace shellcube::cluster
