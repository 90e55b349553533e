#include "cluster/placement/cube_districts.h"

#include <algorithm>
#include <cmath>

#include "cluster/placement/builders.h"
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

}  // namespace

CubeDistricts::CubeDistricts(const pb::BuildPlan& plan, std::size_t least_nodes) {
  std::vector<std::uint32_t> quick;
  for (const pb::Node& node : plan.nodes()) {
    if (!node.is_slow() && PaceOf(node) <= kSlowestMerger) quick.push_back(node.id());
  }
  const std::size_t nodes = quick.size();
  const auto node_at = [&](std::size_t place) { return quick[place % nodes]; };
  const std::vector<std::pair<double, int>> burdens = BurdensOf(plan);
  targets_.assign(std::max<std::size_t>(nodes / least_nodes, 1), plan.cubes());
  for (std::size_t turn = 0; const pb::Node& node : plan.nodes()) {
    if (!std::ranges::contains(quick, node.id())) district_of_[node.id()] = turn++ % size();
  }
  for (std::size_t district = 0; district < size(); ++district) {
    const std::size_t first = district * nodes / size();
    const std::size_t end = (district + 1) * nodes / size();
    for (std::size_t place = first; place < end; ++place) district_of_[node_at(place)] = district;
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
      for (std::size_t copy = 0; copy < kCopies; ++copy) target.add_homes(node_at(place + copy));
      target.mutable_builders()->Assign(
          target.homes().begin(), target.homes().begin() + std::min(target.builders_size(), 2));
    }
  }
}

}  // namespace shellcube::cluster
