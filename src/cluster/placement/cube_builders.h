// Decides which nodes build a plan's cubes. No I/O.
//
// A fragment's builder needs a piece from every node that feeds it, so one broken link makes it
// useless. The few links that are tried before every plan can't show that.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <set>
#include <vector>

#include "cluster/placement/reach.h"
#include "cluster/transfer/peers.h"
#include "proto/build.pb.h"

namespace shellcube::cluster {

// So that they build only if no others can.
void MarkSlow(const std::set<std::uint32_t>& which, Nodes& nodes);

// Gives each of the plan's cubes up to `count` builders, in place of any that it has.
void ChooseCubeBuilders(pb::BuildPlan& plan, std::size_t count);

using FindBroken = std::function<std::vector<Link>(const std::vector<Link>&)>;

// The same, but it has every link tried on which pieces would travel, and chooses again without the
// nodes to blame, which it marks as slow. Returns the nodes from which to choose the feeders: any
// that still can't reach a builder is marked there too.
Nodes ChooseReachableCubeBuilders(pb::BuildPlan& plan, std::size_t count,
                                  std::size_t district_nodes, const FindBroken& find_broken);

}  // namespace shellcube::cluster
