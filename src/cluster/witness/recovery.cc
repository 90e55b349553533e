#include "cluster/witness/recovery.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>
#include <vector>

#include "base/random_id.h"
#include "base/test_point.h"
#include "cluster/commit/records.h"
#include "cluster/placement/membership.h"
#include "cluster/placement/placement.h"
#include "cluster/rights/spare_access.h"
#include "cluster/transfer/ask_all.h"
#include "cluster/witness/bystanders.h"
#include "cluster/witness/witness_client.h"
#include "store/recovery_tag.h"

namespace shellcube::cluster {
namespace {

using store::kRecoveryLeap;
using NodeIds = std::set<std::uint32_t>;

// Long enough for a slow disk's sync.
constexpr std::chrono::seconds kOrderTimeout{10};

std::unexpected<Error> Overtaken() {
  return Fail(code::kConflict, "the cluster has committed since the recovery was planned",
              "Make sure that the nodes that don't answer are stopped, and run this again.");
}

// Whether the witnesses outside `stopped` could publish. Only the catalog can then stop them.
bool NeedsCatalog(const RecoveryPlan& plan, const NodeIds& stopped) {
  return std::ranges::any_of(plan.witness_sets, [&](const std::vector<std::uint32_t>& witnesses) {
    return std::ranges::count_if(witnesses, [&](std::uint32_t node) {
             return stopped.contains(node);
           }) <= kMostFaults;
  });
}

Result<pb::Root> StoreFirstVersion(Cluster& cluster, const RecoveryPlan& plan,
                                   std::span<const std::string> lost) {
  pb::State state = plan.base->state;
  for (const pb::Node& node : plan.strangers) (*state.add_nodes() = node).set_draining(true);
  SC_TRY(MarkDraining(state, lost));
  std::vector<std::uint32_t> members;
  for (const pb::Node& node : plan.answering) {
    const pb::Node* known = FindNode(state, NodeId{node.id()});
    if (known != nullptr && !known->draining()) members.push_back(node.id());
  }
  if (members.size() < kCopies) {
    return Fail(code::kInvalid, "fewer than three nodes in service answer",
                "Start them first. An empty disk will do.");
  }
  ArrangeRing(state, members);
  AssignHomes(state);
  const std::vector<std::uint32_t> witnesses = ChooseWitnesses(state);
  state.mutable_witnesses()->Assign(witnesses.begin(), witnesses.end());
  state.clear_outgoing_witnesses();
  state.set_version(std::ranges::max(plan.heard, {}, &pb::Head::version).version() + kRecoveryLeap);
  state.set_epoch(plan.last_epoch + kRecoveryLeap);
  // A gateway that was away would take a new table for the lost one that had its name and id.
  state.set_last_table_id(
      std::max(state.last_table_id(), static_cast<std::uint32_t>(state.version())));
  state.set_lineage(RandomId());
  state.clear_earlier_lineages();
  if (!plan.is_confirmed) Unsettle(state);

  pb::Root root = SC_TRY(StoreState(cluster.network(), IdBaseAt(state.version()), state, members));
  root.set_id_base(IdBaseAt(state.version()));
  SetLineage(root, {}, RandomId());
  root.set_incarnation(RandomId());
  root.set_arrivals(plan.base->root.arrivals());
  *root.mutable_superseded() = plan.heard;
  return root;
}

// Gives the nodes that have synced the root, if a write quorum of its witnesses are among them.
Result<NodeIds> Order(net::Network& network, const RecoveryPlan& plan, const pb::Root& root) {
  const auto replies =
      AskAll<pb::WitnessReply>(network, plan.answering, kOrderTimeout, [&](const pb::Node& node) {
        pb::WitnessRequest order;
        order.set_is_order(true);
        order.set_boot(plan.stamps.at(node.id()));
        *order.mutable_root() = root;
        return order;
      });
  NodeIds synced;
  for (const auto& [node, reply] : std::views::zip(plan.answering, replies)) {
    if (!reply) continue;
    if (Diverge(root, reply->root())) return Overtaken();
    if (!Outranks(root, reply->root())) synced.insert(node.id());
  }
  if (HasWriteQuorum(root, [&](std::uint32_t node) { return synced.contains(node); })) {
    return synced;
  }
  return Fail(code::kUnavailable,
              "the recovery may be unfinished, since nodes have stopped, restarted or can't sync",
              "Run this again.");
}

// After this nothing commits in the histories that it supersedes.
Status Enter(Catalog& catalog, const pb::Root& root) {
  while (true) {
    const StoredRoot stored = SC_TRY(ReadRoot(catalog));
    if (stored.root.incarnation() == root.incarnation()) return {};
    if (stored.root.version() > 0 && !Supersedes(root, HeadOf(stored.root))) return Overtaken();
    SC_TRY(catalog.Apply(RestoreRoot(root, stored.revision)));
  }
}

}  // namespace

Result<pb::Root> Recover(Cluster& cluster, const RecoveryPlan& plan,
                         std::span<const std::string> lost) {
  if (NeedsCatalog(plan, std::views::keys(plan.stamps) | std::ranges::to<NodeIds>()) &&
      !ReadRoot(cluster.catalog())) {
    return Fail(code::kUnavailable,
                "fewer than three witnesses answer, and the catalog doesn't, so nothing could keep "
                "the others from committing if they return",
                "Start more witnesses, or the catalog. If that has lost its data, run "
                "'shellcube reset-catalog' first.");
  }
  pb::Root root = SC_TRY(StoreFirstVersion(cluster, plan, lost));
  HoldPoint("recover.stored");
  // An order that some refuse would stop a cluster that can evidently go on.
  for (const auto& reply : AskForRoots(cluster.network(), plan.answering)) {
    if (reply && reply->version() > 0 && !Supersedes(root, HeadOf(reply->root())))
      return Overtaken();
  }
  HoldPoint("recover.checked");
  const NodeIds stopped = SC_TRY(Order(cluster.network(), plan, root));
  HoldPoint("recover.pending");

  root.set_published(true);
  const Status entered = Enter(cluster.catalog(), root);
  // Otherwise a controller enters it once the catalog is back.
  if (!entered && (entered.error().Is(code::kConflict) || NeedsCatalog(plan, stopped))) {
    return Fail(entered.error().Is(code::kConflict) ? code::kConflict : code::kUnavailable,
                "the recovery may be unfinished, since " + entered.error().cause,
                "Run this again.");
  }
  HoldPoint("recover.entered");
  SC_TRY(Order(cluster.network(), plan, root));
  HoldPoint("recover.published");
  cluster.witnesses().Learn(root);
  return root;
}

}  // namespace shellcube::cluster
