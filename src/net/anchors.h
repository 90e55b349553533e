// Tells a cluster from a copy of its folders, which differs only in its addresses.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace shellcube::net {

// The whole list, and the list without each address in turn. So two lists share a name if one
// member has been added, removed or moved, and not if more have.
std::vector<std::string> NamesOfAnchors(std::span<const std::string> anchors);

// Whether they share such a name.
bool AreOneCluster(std::span<const std::string> a, std::span<const std::string> b);

}  // namespace shellcube::net
