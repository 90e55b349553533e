#include "cluster/placement/membership.h"

#include <algorithm>
#include <format>
#include <vector>

#include "cluster/commit/bootstrap.h"
#include "cluster/commit/change.h"
#include "cluster/placement/holders.h"
#include "cluster/placement/placement.h"
#include "cluster/transfer/ask_all.h"
#include "cluster/transfer/files.h"

namespace shellcube::cluster {
namespace {

// A node that misses it is still added, without its number of cores.
constexpr std::chrono::seconds kProbeTimeout{3};

Status Commit(Cluster& cluster, ChangeOptions options, const Mutation& mutation) {
  options.patience = std::chrono::seconds(30);
  options.suits_standby = true;
  SC_TRY(CommitChange(cluster, std::move(options), mutation));
  return {};
}

pb::Node* NodeNamed(pb::State& state, const std::string& name) {
  const auto found = std::ranges::find(*state.mutable_nodes(), name, &pb::Node::name);
  return found == state.mutable_nodes()->end() ? nullptr : &*found;
}

std::size_t FilesOn(const pb::State& state, std::uint32_t node) {
  std::size_t count = 0;
  for (const pb::Shard& shard : ShardsOf(state)) {
    for (const pb::File& file : shard.files()) count += std::ranges::count(file.holders(), node);
  }
  return count;
}

Status CheckEmptied(const pb::State& state, const pb::Node& node) {
  if (!node.draining()) {
    return Fail(code::kInvalid, std::format("{} is in service", node.name()), "Drain it first.");
  }
  if (const std::size_t files = FilesOn(state, node.id()); files > 0) {
    return Fail(code::kUnavailable, std::format("{} still holds {} files", node.name(), files));
  }
  if (RelievedNodes(state).contains(node.id())) return {};
  return Fail(code::kUnavailable, std::format("{} has yet to hand over its duties", node.name()));
}

}  // namespace

Status MarkDraining(pb::State& state, std::span<const std::string> names) {
  for (const std::string& name : names) {
    pb::Node* node = NodeNamed(state, name);
    if (node == nullptr) {
      return Fail(code::kNotFound, std::format("the cluster has no node {}", name),
                  "`shellcube status` lists its nodes.");
    }
    node->set_draining(true);
  }
  if (std::ranges::count(state.nodes(), false, &pb::Node::draining) < kCopies) {
    return Fail(code::kInvalid, "fewer than three nodes would be left to keep the three copies",
                "Add a node first.");
  }
  return {};
}

Status AddNodes(Cluster& cluster, std::span<const Member> members, bool may_move) {
  auto nodes = members | std::views::transform(NodeOf) | std::ranges::to<std::vector>();
  const auto statuses = Probe(cluster.network(), nodes, kProbeTimeout);
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (statuses[i]) nodes[i].set_cores(statuses[i]->cores());
  }
  return Commit(cluster, {.purpose = "addition of nodes"}, [&](pb::State& state) -> Result<Effect> {
    for (const pb::Node& node : nodes) {
      pb::Node* known = NodeNamed(state, node.name());
      if (known != FindNode(state, NodeId{node.id()}) ||
          (known != nullptr && !may_move && known->address() != node.address())) {
        return Fail(code::kDuplicate,
                    std::format("another node has the name or the id of {}", node.name()),
                    "Use the cluster's latest cluster.toml.");
      }
      *(known != nullptr ? known : state.add_nodes()) = node;
    }
    ArrangeRing(state, std::vector(state.ring().begin(), state.ring().end()));  // For new labels.
    return Effect::kNewLayout;
  });
}

Status DrainNodes(Cluster& cluster, std::span<const std::string> names) {
  return Commit(cluster, {.purpose = "order to drain nodes"}, [&](pb::State& state) {
    return MarkDraining(state, names).transform([] { return Effect::kNewLayout; });
  });
}

Result<std::uint64_t> VersionWithout(Cluster& cluster, std::span<const std::string> names) {
  const SnapshotPtr latest = SC_TRY(cluster.Latest());
  for (const pb::Node& node : latest->state.nodes()) {
    if (std::ranges::contains(names, node.name())) SC_TRY(CheckEmptied(latest->state, node));
  }
  return latest->root.version();
}

Status RemoveNode(Cluster& cluster, const std::string& name) {
  Status removable;  // Kept apart, since Commit would wait out a code::kUnavailable.
  SC_TRY(Commit(cluster, {.purpose = "removal of " + name}, [&](pb::State& state) {
    auto& nodes = *state.mutable_nodes();
    const auto node = std::ranges::find(nodes, name, &pb::Node::name);
    removable = node == nodes.end() ? Status() : CheckEmptied(state, *node);
    if (node == nodes.end() || !removable) return Effect::kNone;
    nodes.erase(node);
    return Effect::kNewLayout;
  }));
  return removable;
}

}  // namespace shellcube::cluster
