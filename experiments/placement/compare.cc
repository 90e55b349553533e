// Compares three placements, with the real placement, repair planning and replica choice, and
// simulated one-core nodes.
#include <map>
#include <numeric>
#include <print>
#include <queue>
#include <set>

#include "base/file_digest.h"
#include "cluster/commit/bootstrap.h"
#include "cluster/gather/replica_choice.h"
#include "cluster/gather/routes.h"
#include "cluster/placement/placement.h"
#include "controller/copy_plan.h"
#include "placements.h"

namespace shellcube::experiment {
namespace {

using Assign = bool (*)(pb::State&);
using cluster::PlacedParcel;

constexpr int kClients = 250;
constexpr int kQueries = 2500;
constexpr std::uint32_t kNobody = -1;

pb::State Place(std::uint32_t count, Assign assign) {
  std::vector<pb::Node> nodes(count);
  for (std::uint32_t id = 0; id < count; ++id) nodes[id].set_id(id);
  pb::State state = cluster::FirstState(nodes);
  for (pb::Shard& shard : *cluster::AddTable(state, {}).mutable_shards()) shard.clear_homes();
  assign(state);
  for (pb::Shard& shard : cluster::MutableShardsOf(state)) {
    if (shard.key().kind() != pb::SHARD_KIND_SLICE) continue;
    *(*shard.add_files() = FileNamed({.low = shard.key().id()}, 1)).mutable_holders() =
        shard.homes();
  }
  return state;
}

// For scattered replicas, where neighbours share no holder: a greedy cover by the cheapest nodes.
std::vector<NodeId> Cover(std::span<const cluster::Offers> parcels) {
  std::map<NodeId, std::vector<std::size_t>> held;
  std::set<std::pair<double, NodeId>> by_price;
  for (std::size_t i = 0; i < parcels.size(); ++i) {
    for (const cluster::Offer& offer : parcels[i]) {
      if (held[offer.node].empty()) by_price.emplace(offer.price, offer.node);
      held[offer.node].push_back(i);
    }
  }
  std::vector<NodeId> chosen(parcels.size(), NodeId{kNobody});
  for (const auto& [price, node] : by_price) {
    for (const std::size_t i : held[node]) {
      if (chosen[i] == NodeId{kNobody}) chosen[i] = node;
    }
  }
  return chosen;
}

struct Traffic {
  double nodes_asked = 0;
  double efficiency = 0;  // Of all the cores, the share that scans. 1 is the ideal.
};

// Closed-loop clients. A slice costs 1, and a request `request_cost`.
Traffic Serve(const pb::State& state, double request_cost, std::uint32_t down, bool greedy) {
  std::vector<const pb::Shard*> shards;
  for (const pb::Shard& shard : cluster::ShardsOf(state)) {
    if (!shard.files().empty()) shards.push_back(&shard);
  }
  const std::vector<PlacedParcel> parcels = cluster::MakeParcels(state, shards);
  std::vector<double> free_at(state.nodes_size());
  std::priority_queue<double, std::vector<double>, std::greater<>> clients(
      {}, std::vector<double>(kClients));
  double asked = 0;
  double began = 0;
  for (int query = 0; query < 2 * kQueries; ++query) {
    const double now = clients.top();
    clients.pop();
    if (query == kQueries) began = now, asked = 0;
    std::vector<cluster::Offers> offers(parcels.size());
    for (std::size_t i = 0; i < parcels.size(); ++i) {
      for (const NodeId node : parcels[i].holders) {
        const double backlog = std::max(free_at[std::to_underlying(node)] - now, 0.0);
        if (node != NodeId{down}) offers[i].push_back({node, backlog + 30});
      }
    }
    const std::vector<NodeId> chosen = greedy ? Cover(offers) : cluster::ChooseFewNodes(offers);
    std::map<NodeId, double> work;
    for (std::size_t i = 0; i < parcels.size(); ++i)
      work[chosen[i]] += parcels[i].parcel.shards_size();
    double done = now;
    for (const auto& [node, slices] : work) {
      double& free = free_at[std::to_underlying(node)];
      free = std::max(free, now) + request_cost + slices;
      done = std::max(done, free);
    }
    clients.push(done);
    asked += static_cast<double>(work.size());
  }
  return {asked / kQueries, kQueries * static_cast<double>(shards.size()) / state.nodes_size() /
                                (clients.top() - began)};
}

// After node 1 is lost: all the slices copied, and the most that one node sends or receives.
std::pair<std::size_t, double> Repair(pb::State state, Assign assign) {
  controller::Liveness liveness;
  pb::NodeStatus status;
  status.add_disks();
  std::vector<std::uint32_t> members(state.ring().begin(), state.ring().end());
  std::erase(members, 1);
  for (const std::uint32_t node : members) liveness.OnHeartbeat(node, status);
  cluster::ArrangeRing(state, members);
  assign(state);
  const auto copies = controller::PlanCopies(state, liveness, -1);
  std::map<std::pair<std::uint32_t, bool>, double> traffic;
  for (const controller::Copy& copy : copies) {
    ++traffic[{copy.to, true}];
    for (const std::uint32_t node : copy.file.holders())
      traffic[{node, false}] += 1.0 / copy.file.holders_size();
  }
  return {copies.size(), std::ranges::max(traffic | std::views::values)};
}

double ChanceOfLoss(const pb::State& state) {
  std::set<std::set<std::uint32_t>> trios;
  for (const pb::Shard& shard : cluster::ShardsOf(state))
    trios.emplace(shard.homes().begin(), shard.homes().end());
  const double n = state.nodes_size();
  return static_cast<double>(trios.size()) / (n * (n - 1) * (n - 2) / 6);
}

}  // namespace
}  // namespace shellcube::experiment

int main() {
  using namespace shellcube::experiment;
  std::println(
      "nodes placement  asked  cheap: all up, one down  costly: all up, one down  copied busiest  "
      "loss");
  for (const std::uint32_t nodes : {15, 63, 399}) {
    for (const auto& [name, assign] :
         {std::pair<std::string_view, Assign>{"triples", AssignTriples},
          {"chained", shellcube::cluster::AssignHomes},
          {"scattered", AssignScattered}}) {
      const auto state = Place(nodes, assign);
      const bool greedy = name == "scattered";
      const auto [copied, busiest] = Repair(state, assign);
      const Traffic costly = Serve(state, 16, kNobody, greedy);
      std::println("{:5} {:9} {:6.1f} {:14.2f} {:9.2f} {:15.2f} {:9.2f} {:7} {:7.1f}  {:.4f}%",
                   nodes, name, costly.nodes_asked, Serve(state, 1, kNobody, greedy).efficiency,
                   Serve(state, 1, 1, greedy).efficiency, costly.efficiency,
                   Serve(state, 16, 1, greedy).efficiency, copied, busiest,
                   100 * ChanceOfLoss(state));
    }
  }
}
