// Decides where builders send their pieces of the cubes. No I/O.
//
// Every builder has a piece of nearly every cell, so a fragment's own builder can take them from
// only so many. A larger cluster is cut into districts, each of which first merges its own pieces.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <vector>

#include "cluster/transfer/stager.h"
#include "proto/build.pb.h"

namespace shellcube::cluster {

// The least in a district. A district's merger hears from about this many, and a fragment's builder
// from one for each district, so the two are even at 1,000 nodes.
inline constexpr std::size_t kDistrictNodes = 32;

class CubeDistricts {
 public:
  // Each has from `least_nodes` to twice as many. Requires: the plan has three nodes or more.
  CubeDistricts(const pb::BuildPlan& plan, std::size_t least_nodes);

  [[nodiscard]] std::size_t size() const { return targets_.size(); }
  // Requires: the node is in the plan.
  [[nodiscard]] std::size_t Of(std::uint32_t node) const { return district_of_.at(node); }
  // One for each of the plan's cubes, in its order. A lone district has the plan's own.
  [[nodiscard]] const Targets& targets(std::size_t district) const { return targets_[district]; }

 private:
  absl::flat_hash_map<std::uint32_t, std::size_t> district_of_;
  std::vector<Targets> targets_;
};

}  // namespace shellcube::cluster
