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

}  // namespace shellcube::cluster
