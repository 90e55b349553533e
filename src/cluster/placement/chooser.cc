#include "cluster/placement/chooser.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>
#include <utility>

namespace shellcube::cluster {

Drawbacks DrawbacksOf(const pb::Node& node, std::span<const std::uint32_t> homes,
                      std::span<const pb::Node* const> others) {
  Drawbacks drawbacks{.is_slow = node.is_slow(),
                      .is_no_home = !std::ranges::contains(homes, node.id()),
                      .is_draining = node.draining()};
  for (const pb::Node* other : others) drawbacks.nearness.Add(node, *other);
  return drawbacks;
}

std::string_view RackOf(const pb::Node& node) {
  return node.rack().empty() ? node.machine() : node.rack();
}

std::vector<std::uint32_t> RacksInTurn(std::span<const pb::Node* const> nodes) {
  struct Rack {
    int size = 0;
    int placed = 0;
  };
  absl::flat_hash_map<std::string_view, Rack> racks;
  for (const pb::Node* node : nodes) ++racks[RackOf(*node)].size;
  using Turn = std::pair<double, std::uint32_t>;
  std::vector<Turn> turns;
  for (const pb::Node* node : nodes) {
    Rack& rack = racks[RackOf(*node)];
    turns.emplace_back((rack.placed++ + 0.5) / rack.size, node->id());
  }
  std::ranges::stable_sort(turns, {}, &Turn::first);
  return turns | std::views::values | std::ranges::to<std::vector>();
}

const pb::Node* NeighbourOf(const google::protobuf::RepeatedPtrField<pb::Node>& nodes,
                            std::uint32_t node) {
  const auto own = std::ranges::find(nodes, node, &pb::Node::id);
  const auto place = static_cast<int>(own - nodes.begin());
  const auto at = [&](int step) -> const pb::Node& {
    return nodes[(place + step + nodes.size()) % nodes.size()];
  };
  const auto is_near = [&](int step) {
    return !RackOf(*own).empty() && RackOf(at(step)) == RackOf(*own);
  };
  // Where hosts are listed rack by rack, this leads to the same place in the next rack.
  int before = 0;
  while (before + 1 < nodes.size() && is_near(-before - 1)) ++before;
  int after = 0;
  while (before + after + 1 < nodes.size() && is_near(after + 1)) ++after;
  const pb::Node* near = nullptr;
  for (int more = 1; more <= nodes.size(); ++more) {
    const int step = before + after + more;
    if (at(step).id() == node || at(step).is_slow()) continue;
    if (!is_near(step)) return &at(step);
    if (near == nullptr) near = &at(step);
  }
  return near;
}

}  // namespace shellcube::cluster
