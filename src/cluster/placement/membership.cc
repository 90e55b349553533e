#include "cluster/placement/membership.h"

#include <algorithm>
#include <format>
#include <vector>

#include "cluster/catalog/bootstrap.h"
#include "cluster/catalog/change.h"
#include "cluster/catalog/records.h"
#include "cluster/placement/placement.h"
#include "cluster/transfer/ask_all.h"
#include "cluster/transfer/files.h"
#include "cluster/witness/witness_client.h"

namespace shellcube::cluster {
namespace {

constexpr std::chrono::seconds kProbeTimeout{3};

Status Commit(Cluster& cluster, ChangeOptions options, const Mutation& mutation) {
  options.patience = std::chrono::seconds(30);
  SC_TRY(CommitChange(cluster, std::move(options), mutation));
  return {};
}

pb::Node* NodeNamed(pb::State& state, const std::string& name) {
  const auto found = std::ranges::find(*state.mutable_nodes(), name, &pb::Node::name);
  return found == state.mutable_nodes()->end() ? nullptr : &*found;
}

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
  for (const auto* list : {&state.ring(), &state.witnesses(), &state.outgoing_witnesses()}) {
    if (std::ranges::contains(*list, node.id())) {
      return Fail(code::kUnavailable,
                  std::format("{} has yet to hand over its duties", node.name()));
    }
  }
  return {};
}

// With no quorum to check the catalog against, any node that knows a later root overrules it.
Status TakeHighestRoot(Cluster& cluster) {
  const StoredRoot stored = SC_TRY(ReadRoot(cluster.catalog()));
  const SnapshotPtr latest = SC_TRY(cluster.Open(stored.root));
  cluster.witnesses().Learn(stored.root);
  for (const auto& reply :
       AskAll<pb::WitnessReply>(cluster.network(), latest->state.nodes(), kProbeTimeout,
                                [](const pb::Node&) { return pb::WitnessRequest(); })) {
    if (reply) cluster.witnesses().Learn(reply->root());
  }
  const RootPtr highest = cluster.witnesses().Highest();
  if (highest->version() > stored.root.version()) {
    SC_TRY(cluster.catalog().Apply(RestoreRoot(*highest, stored.revision)));
  }
  return {};
}

}  // namespace

Status AddNodes(Cluster& cluster, std::span<const Member> members) {
  auto nodes = members | std::views::transform(NodeOf) | std::ranges::to<std::vector>();
  const auto statuses = Probe(cluster.network(), nodes, kProbeTimeout);
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (statuses[i]) nodes[i].set_cores(statuses[i]->cores());
  }
  return Commit(cluster, {.purpose = "addition of nodes"}, [&](pb::State& state) -> Result<Effect> {
    for (const pb::Node& node : nodes) {
      pb::Node* known = NodeNamed(state, node.name());
      if (known != FindNode(state, NodeId{node.id()})) {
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

Status AbandonWitnesses(Cluster& cluster, std::span<const std::string> lost) {
  SC_TRY(TakeHighestRoot(cluster));
  const bool are_stuck = !cluster.witnesses().Run(Inquiry::Kind::kRead, kProbeTimeout);
  const ChangeOptions options{.purpose = "replacement of lost witnesses",
                              .witnesses_are_lost = true};
  return Commit(cluster, options, [&](pb::State& state) -> Result<Effect> {
    SC_TRY(MarkDraining(state, lost));
    const auto statuses = Probe(cluster.network(), state.nodes(), kProbeTimeout);
    std::vector<std::uint32_t> members;
    for (std::size_t i = 0; const pb::Node& node : state.nodes()) {
      const bool answers = statuses[i++].has_value();
      const bool is_lost = std::ranges::contains(lost, node.name());
      if (answers && is_lost) {
        return Fail(code::kInvalid, std::format("{} is running", node.name()), "Drain it instead.");
      }
      if (answers && !node.draining()) members.push_back(node.id());
    }
    const auto is_lost = [&](std::uint32_t id) {
      return std::ranges::contains(lost, FindNode(state, NodeId{id})->name());
    };
    const auto is_broken = [&](const auto& nodes) {
      return 2 * std::ranges::count_if(nodes, is_lost) > nodes.size();
    };
    const bool lost_majority =
        is_broken(state.witnesses()) || is_broken(state.outgoing_witnesses());
    if (!lost_majority && !(are_stuck && std::ranges::any_of(state.witnesses(), is_lost))) {
      return Fail(code::kInvalid, "the witnesses can do without those nodes",
                  "Drain them instead.");
    }
    if (members.size() < kCopies) {
      return Fail(code::kInvalid, "fewer than three nodes in service answer", "Start them first.");
    }
    ArrangeRing(state, members);
    AssignHomes(state);
    const std::vector<std::uint32_t> witnesses = ChooseWitnesses(state);
    // A majority that is left could still be asked, so it must hear of its successors.
    *state.mutable_outgoing_witnesses() = state.witnesses();
    if (lost_majority) state.clear_outgoing_witnesses();
    state.mutable_witnesses()->Assign(witnesses.begin(), witnesses.end());
    return Effect::kNewLayout;
  });
}

}  // namespace shellcube::cluster
