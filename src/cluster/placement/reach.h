// Chooses nodes that can all work together, from what they say of each other. No I/O.
#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <utility>
#include <vector>

namespace shellcube::cluster {

// From the node that called to the node that didn't answer it.
using Link = std::pair<std::uint32_t, std::uint32_t>;

// Whom the node at `index` should call: all the others in a small cluster, and else the next few.
std::vector<std::uint32_t> NodesToCall(const std::vector<std::uint32_t>& nodes, std::size_t index);

// Few nodes, and at most `most`, without which no link is broken. The worst connected go first.
std::set<std::uint32_t> CutOffNodes(std::vector<Link> broken, std::size_t most);

}  // namespace shellcube::cluster
