#include "cluster/placement/reach.h"

#include <algorithm>
#include <map>

namespace shellcube::cluster {
namespace {

// So that the calls grow with the nodes, and not with their square.
constexpr std::size_t kMostCalls = 7;

}  // namespace

std::vector<std::uint32_t> NodesToCall(const std::vector<std::uint32_t>& nodes, std::size_t index) {
  std::vector<std::uint32_t> called;
  for (std::size_t step = 1; step < nodes.size() && step <= kMostCalls; ++step) {
    called.push_back(nodes[(index + step) % nodes.size()]);
  }
  return called;
}

std::set<std::uint32_t> CutOffNodes(std::vector<Link> broken, std::size_t most) {
  std::set<std::uint32_t> cut_off;
  while (!broken.empty() && cut_off.size() < most) {
    std::map<std::uint32_t, int> counts;
    for (const auto& [from, to] : broken) {
      ++counts[from];
      ++counts[to];
    }
    const std::uint32_t worst =
        std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
    cut_off.insert(worst);
    std::erase_if(broken, [&](Link link) { return link.first == worst || link.second == worst; });
  }
  return cut_off;
}

}  // namespace shellcube::cluster
