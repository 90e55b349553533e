#include "cluster/placement/twins.h"

#include <chrono>
#include <format>
#include <optional>
#include <utility>
#include <vector>

#include "base/parallel.h"
#include "cluster/snapshot.h"
#include "proto/node.pb.h"

namespace shellcube::cluster {
namespace {

constexpr std::chrono::seconds kProbeTimeout{2};

// With no id, since the network would then try the node's other address too.
std::optional<std::uint64_t> IncarnationAt(net::Network& network, const std::string& address,
                                           const std::string& name) {
  const auto status =
      network.Ask<pb::NodeStatus>(address, pb::NodeStatusRequest(), {}, kProbeTimeout);
  if (!status || status->message.name() != name) return std::nullopt;
  return status->message.incarnation();
}

}  // namespace

Status CheckNoTwin(const Config& config, net::Network& network, const pb::State& state) {
  std::vector<std::pair<const pb::Node*, std::string>>
      moved;  // Witnesses, since most of those run.
  for (const Member& member : config.WithRole(net::Role::kNode)) {
    const pb::Node* node = FindNode(state, NodeId{member.id});
    if (node == nullptr) continue;
    if (node->address() == member.Address()) return {};
    if (std::ranges::contains(state.witnesses(), member.id))
      moved.emplace_back(node, member.Address());
  }
  return ParallelFor(moved.size(), moved.size(), [&](std::size_t index) -> Status {
    const auto& [node, address] = moved[index];
    const auto stored = IncarnationAt(network, node->address(), node->name());
    if (!stored || stored == IncarnationAt(network, address, node->name())) return {};
    return Fail(code::kDenied,
                std::format("the catalog belongs to another copy of this cluster, whose {} runs at "
                            "{} and not at {}",
                            node->name(), node->address(), address),
                "Give this copy a catalog of its own. If it is no copy, use the cluster.toml that "
                "the nodes were started with.");
  });
}

}  // namespace shellcube::cluster
