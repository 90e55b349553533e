#include "cluster/commit/bootstrap.h"

#include <algorithm>
#include <format>
#include <ranges>
#include <tuple>

#include "base/file.h"
#include "base/random_id.h"
#include "cluster/commit/records.h"
#include "cluster/placement/placement.h"
#include "cluster/transfer/ask_all.h"
#include "cluster/transfer/files.h"
#include "cluster/witness/bystanders.h"
#include "cluster/witness/witness_client.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;

// Generous, since the nodes may be starting too. A node that misses it counts as silent.
constexpr auto kNodeTimeout = 5s;
constexpr std::uint64_t kFirstChange = 1;  // Nothing is cleaned up before there is a root.
// Votes, in a catalog with no root. The prefix is followed by a member's name.
constexpr const char* kFoundedKey = "cluster/founded";
constexpr const char* kNewPrefix = "cluster/new/";

std::unexpected<Error> HasExisted(const pb::Node& node) {
  return Fail(code::kUnavailable,
              std::format("the cluster has existed, as {} shows, but no node has its last version",
                          node.name()),
              "Put the nodes' disks back, or restore a backup into a new cluster folder.");
}

// A new first version would make clean-up delete all the facts. So every node must answer, have
// read all its disks, and show no trace of an earlier life. Requires: no reply has a root.
Status CheckNew(net::Network& network, const std::vector<pb::Node>& nodes,
                const std::vector<Result<pb::WitnessReply>>& replies) {
  const auto silent = [](const pb::Node& node) {
    return Fail(code::kUnavailable, std::format("{} doesn't answer", node.name()),
                "Start it: a new cluster needs all its nodes. If the cluster has other nodes by "
                "now, restart the controllers with its current cluster.toml.");
  };
  for (const auto& [node, reply] : std::views::zip(nodes, replies)) {
    if (!reply) return silent(node);
    if (reply->unread()) {
      return Fail(code::kUnavailable, std::format("{} has a disk that it can't read", node.name()),
                  "Mount or mend it. Its log says more.");
    }
    if (reply->has_past()) return HasExisted(node);
  }
  const auto inventories = AskAll<pb::Inventory>(
      network, nodes, kNodeTimeout, [](const pb::Node&) { return pb::InventoryRequest(); });
  for (const auto& [node, inventory] : std::views::zip(nodes, inventories)) {
    if (!inventory) return silent(node);
    for (const pb::StoredFile& file : inventory->files()) {
      if (file.change() != kFirstChange) return HasExisted(node);
    }
  }
  return {};
}

// A catalog with no root may be new, or may have lost every disk. Version 0 means that it is new.
Result<pb::Root> RememberedRoot(Cluster& cluster, const std::vector<pb::Node>& nodes) {
  const auto replies = AskForRoots(cluster.network(), nodes);
  for (const auto& reply : replies) {
    if (reply && reply->has_root()) cluster.witnesses().Learn(reply->root());
  }
  // This process may know of witnesses that its configuration is too old to name.
  if (cluster.witnesses().Highest()->version() > 0) {
    return *SC_TRY(cluster.witnesses().Run(Inquiry::Kind::kRead, kNodeTimeout));
  }
  SC_TRY(CheckNew(cluster.network(), nodes, replies));
  return pb::Root();
}

std::filesystem::path FoundedMarkOf(const Config& config) {
  return config.folder / "run" / "founded";
}

// This one goes with the folder to new hosts, and outlasts data/ and run/. It may be read-only.
std::filesystem::path SharedMarkOf(const Config& config) { return config.folder / "founded"; }

// It holds the cluster's id, since an earlier cluster may have left one in the same folder.
Result<bool> HasSharedMark(const Config& config) {
  if (!SC_TRY(IsPresent(SharedMarkOf(config)))) return false;
  const std::string owner = SC_TRY(ReadFile(SharedMarkOf(config)));
  return owner.empty() || owner.contains(config.id);
}

Result<bool> IsMarkedFounded(const Config& config) {
  if (SC_TRY(IsPresent(FoundedMarkOf(config)))) return true;
  return HasSharedMark(config);
}

// Hosts that were retired and erased look new, and an old configuration may name no other nodes.
// Silence proves nothing, so every anchor must have said that it has never seen a root.
Status CheckNeverFounded(Catalog& catalog, const Config& config) {
  if (IsMarkedFounded(config).value_or(true) || SC_TRY(catalog.Get(kFoundedKey))) {
    return Fail(code::kUnavailable,
                "the cluster has existed, but no node in this cluster.toml has its last version",
                "Restart the controllers with the current cluster.toml, put the nodes' disks back, "
                "or restore a backup into a new cluster folder.");
  }
  const std::vector<Entry> votes = SC_TRY(catalog.List(kNewPrefix));
  for (const Member& anchor : config.Anchors()) {
    if (std::ranges::contains(votes, kNewPrefix + anchor.name, &Entry::key)) continue;
    return Fail(code::kUnavailable,
                std::format("{} has yet to confirm that the cluster is new", anchor.name),
                "Start it.");
  }
  return {};
}

Result<pb::Root> StoreFirstState(Cluster& cluster, const Config& config,
                                 std::vector<pb::Node> nodes) {
  const auto statuses = Probe(cluster.network(), nodes, kNodeTimeout);
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (statuses[i]) nodes[i].set_cores(statuses[i]->cores());
  }
  pb::State state = FirstState(nodes);
  for (const Member& gateway : config.WithRole(net::Role::kGateway)) {
    *state.add_gateways() = NodeOf(gateway);
  }
  pb::Root root = SC_TRY(StoreState(cluster.network(), kFirstChange, state, {}));
  SetLineage(root, {}, RandomId());
  return root;
}

Status Found(Cluster& cluster, const Config& config, std::vector<pb::Node> nodes) {
  SC_TRY(CheckNeverFounded(cluster.catalog(), config));
  Transaction founding = ReplaceRoot(SC_TRY(StoreFirstState(cluster, config, std::move(nodes))), 0);
  founding.guards.push_back({.key = kFoundedKey});
  founding.deleted_prefixes = {kNewPrefix};
  SC_TRY(cluster.catalog().Apply(founding));
  return {};
}

}  // namespace

Result<bool> VoteOnFounding(Catalog& catalog, const Config& config, const std::string& member) {
  const bool is_marked = SC_TRY(IsMarkedFounded(config));
  if (SC_TRY(catalog.Get(kRootKey))) {
    if (HasSharedMark(config) == false)
      std::ignore = ReplaceFile(SharedMarkOf(config), config.id, 0644);
    if (!SC_TRY(IsPresent(FoundedMarkOf(config)))) SC_TRY(ReplaceFile(FoundedMarkOf(config), ""));
    return true;
  }
  const std::string vote = is_marked ? kFoundedKey : kNewPrefix + member;
  SC_TRY(catalog.Apply({.guards = {{kRootKey}, {vote}}, .puts = {{vote}}}));
  return false;
}

std::string KeyPrefixOf(const Config& config) { return "shellcube/" + config.id + "/"; }

pb::Node NodeOf(const Member& member) {
  pb::Node node;
  node.set_id(member.id);
  node.set_name(member.name);
  node.set_address(member.Address());
  node.set_machine(member.machine);
  node.set_rack(member.rack);
  node.set_disks(static_cast<std::uint32_t>(member.disks.size()));
  return node;
}

std::vector<pb::Node> NodesOf(const Config& config) {
  return config.WithRole(net::Role::kNode) | std::views::transform(NodeOf) |
         std::ranges::to<std::vector>();
}

pb::State FirstState(std::span<const pb::Node> nodes) {
  pb::State state;
  state.set_version(1);
  state.mutable_access()->set_settled(true);
  std::vector<std::uint32_t> ids;
  for (const pb::Node& node : nodes) {
    *state.add_nodes() = node;
    ids.push_back(node.id());
  }
  ArrangeRing(state, ids);
  for (const std::uint32_t id : ChooseWitnesses(state)) state.add_witnesses(id);
  return state;
}

Status TryBootstrap(Cluster& cluster, const Config& config) {
  StoredRoot stored = SC_TRY(ReadRoot(cluster.catalog()));
  if (stored.root.version() == 0) {
    std::vector<pb::Node> nodes = NodesOf(config);
    if (nodes.size() < kCopies) {
      return Fail(code::kInvalid, "a cluster needs at least three nodes, to keep three copies");
    }
    const pb::Root remembered = SC_TRY(RememberedRoot(cluster, nodes));
    if (remembered.version() > 0) {
      SC_TRY(cluster.catalog().Apply(RestoreRoot(remembered, 0)));
    } else {
      SC_TRY(Found(cluster, config, std::move(nodes)));
    }
    stored = SC_TRY(ReadRoot(cluster.catalog()));
    if (stored.root.version() == 0) return NoFirstVersion();
  }
  return cluster.Publish(stored.root, /*announce=*/false);
}

}  // namespace shellcube::cluster
