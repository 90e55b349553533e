#include "cluster/placement/cube_districts.h"

#include <algorithm>

#include "cluster/placement/builders.h"
#include "cluster/transfer/files.h"

namespace shellcube::cluster {
namespace {

// A merger has only a few fragments, so it gets either its full share or none.
constexpr double kSlowestMerger = 1.4;

}  // namespace

CubeDistricts::CubeDistricts(const pb::BuildPlan& plan, std::size_t least_nodes) {
  std::vector<std::uint32_t> quick;
  for (const pb::Node& node : plan.nodes()) {
    if (!node.is_slow() && PaceOf(node) <= kSlowestMerger) quick.push_back(node.id());
  }
  const std::size_t nodes = quick.size();
  const auto node_at = [&](std::size_t place) { return quick[place % nodes]; };
  targets_.assign(std::max<std::size_t>(nodes / least_nodes, 1), plan.cubes());
  for (std::size_t turn = 0; const pb::Node& node : plan.nodes()) {
    if (!std::ranges::contains(quick, node.id())) district_of_[node.id()] = turn++ % size();
  }
  for (std::size_t district = 0; district < size(); ++district) {
    const std::size_t first = district * nodes / size();
    const std::size_t end = (district + 1) * nodes / size();
    for (std::size_t place = first; place < end; ++place) district_of_[node_at(place)] = district;
    if (size() == 1) return;

    // Neighbouring fragments are alike in size, so they go to different nodes.
    const std::size_t stride =
        std::max<std::size_t>((end - first) / std::max(plan.cubes_size(), 1), 1);
    for (std::size_t turn = 0; pb::BuildTarget& target : targets_[district]) {
      const std::size_t place = first + (turn++ * stride % (end - first));
      target.clear_homes();
      for (std::size_t copy = 0; copy < kCopies; ++copy) target.add_homes(node_at(place + copy));
      target.mutable_builders()->Assign(
          target.homes().begin(), target.homes().begin() + std::min(target.builders_size(), 2));
    }
  }
}

}  // namespace shellcube::cluster
