#include "cluster/placement/cube_districts.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <tuple>

#include "cluster/placement/builders.h"
#include "cluster/placement/chooser.h"
#include "cluster/transfer/files.h"

namespace shellcube::cluster {
namespace {

// A merger has only a few fragments, so it gets either its full share or none.
constexpr double kSlowestMerger = 1.4;

// What each of the plan's cubes costs a merger, and its place among them. The dearest comes first.
std::vector<std::pair<double, int>> BurdensOf(const pb::BuildPlan& plan) {
  // A node has nearly every cell of a small cuboid, and only some of a large one's.
  constexpr double kPower = 0.75;
  absl::flat_hash_map<std::uint32_t, double> by_fragment;
  for (const pb::LearnedCuboid& cuboid : plan.layout().learned())
    by_fragment[cuboid.fragment()] += std::pow(static_cast<double>(cuboid.bytes()), kPower);
  std::vector<std::pair<double, int>> burdens;
  for (const pb::BuildTarget& cube : plan.cubes())
    burdens.emplace_back(1 + by_fragment[cube.key().id()], burdens.size());
  std::ranges::stable_sort(burdens, std::greater(), &std::pair<double, int>::first);
  return burdens;
}

// For each node as a merger, the homes of what it merges: itself, its reserve and a third. Those
// are the next nodes in other racks that others haven't taken. Requires: three nodes or more.
std::vector<std::vector<const pb::Node*>> HomesOfMergers(std::span<const pb::Node* const> nodes) {
  // So that a small rack beside a large one isn't everybody's reserve.
  constexpr int kMostUses = 2;
  std::vector<std::vector<const pb::Node*>> homes;
  for (const pb::Node* node : nodes) homes.push_back({node});
  for (int copy = 1; copy < kCopies; ++copy) {
    std::vector<int> uses(nodes.size());
    for (std::size_t place = 0; place < nodes.size(); ++place) {
      const auto rank = [&](std::size_t next) {
        const std::size_t other = next % nodes.size();
        return std::tuple(std::ranges::contains(homes[place], nodes[other]),
                          uses[other] >= kMostUses, DrawbacksOf(*nodes[other], {}, homes[place]),
                          uses[other]);
      };
      const std::size_t best =
          std::ranges::min(std::views::iota(place + 1, place + nodes.size()), {}, rank) %
          nodes.size();
      ++uses[best];
      homes[place].push_back(nodes[best]);
    }
  }
  return homes;
}

}  // namespace

CubeDistricts::CubeDistricts(const pb::BuildPlan& plan, std::size_t least_nodes) {
  std::vector<const pb::Node*> quick;
  for (const pb::Node& node : plan.nodes()) {
    if (!node.is_slow() && !node.draining() && PaceOf(node) <= kSlowestMerger)
      quick.push_back(&node);
  }
  const std::size_t nodes = quick.size();
  const std::vector<std::pair<double, int>> burdens = BurdensOf(plan);
  targets_.assign(std::max<std::size_t>(nodes / least_nodes, 1), plan.cubes());
  for (std::size_t turn = 0; const pb::Node& node : plan.nodes()) {
    if (!std::ranges::contains(quick, &node)) district_of_[node.id()] = turn++ % size();
  }
  std::vector<std::vector<const pb::Node*>> homes;
  if (size() > 1) homes = HomesOfMergers(quick);
  for (std::size_t district = 0; district < size(); ++district) {
    const std::size_t first = district * nodes / size();
    const std::size_t end = (district + 1) * nodes / size();
    for (std::size_t place = first; place < end; ++place)
      district_of_[quick[place]->id()] = district;
    if (size() == 1) return;

    std::vector<double> loads(end - first);
    // With fewer fragments than nodes, those that keep the copies then differ too.
    const std::size_t stride = std::max(loads.size() / std::max(burdens.size(), 1UZ), 1UZ);
    for (const auto& [burden, cube] : burdens) {
      const auto merger = std::ranges::min_element(loads) - loads.begin();
      loads[merger] += burden;
      const std::size_t place = first + (merger * stride);
      pb::BuildTarget& target = targets_[district][cube];
      target.clear_homes();
      for (const pb::Node* home : homes[place]) target.add_homes(home->id());
      target.mutable_builders()->Assign(
          target.homes().begin(), target.homes().begin() + std::min(target.builders_size(), 2));
    }
  }
}

}  // namespace shellcube::cluster
