#include "cluster/gather/replica_choice.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace shellcube::cluster {
namespace {

const Offer& Cheapest(const Offers& offers) {
  return *std::ranges::min_element(offers, {}, &Offer::price);
}

// Of the best plan that goes on to `node`, where `totals` are those of the parcel before.
Offer BestBefore(const Offers& totals, const Offer& cheapest, NodeId node, double request_price) {
  const auto* same = std::ranges::find(totals, node, &Offer::node);
  if (same != totals.end() && same->price <= cheapest.price + request_price) return *same;
  return {cheapest.node, cheapest.price + request_price};
}

// The path sees only what neighbouring parcels share. This lets each in turn move to a holder that
// is asked anyway, for a parcel further along.
void ShareRequests(std::span<const Offers> parcels, double request_price,
                   std::vector<NodeId>& chosen) {
  absl::flat_hash_map<NodeId, int> taken(chosen.size());
  for (const NodeId node : chosen) ++taken[node];
  const auto price = [&](const Offer& offer) {
    const auto found = taken.find(offer.node);
    return offer.price + (found != taken.end() && found->second > 0 ? 0 : request_price);
  };
  for (std::size_t i = 0; i < parcels.size(); ++i) {
    --taken[chosen[i]];
    chosen[i] = std::ranges::min(parcels[i], {}, price).node;
    ++taken[chosen[i]];
  }
}

}  // namespace

// A shortest path through the parcels, in which a change of node has a price.
std::vector<NodeId> ChooseFewNodes(std::span<const Offers> parcels) {
  if (parcels.empty()) return {};
  double request_price = 0;
  for (const Offers& offers : parcels) request_price += Cheapest(offers).price;
  request_price *= kRequestInParcels / static_cast<double>(parcels.size());

  std::vector<Offers> totals(parcels.begin(), parcels.end());
  for (std::size_t i = 1; i < totals.size(); ++i) {
    const Offer& cheapest = Cheapest(totals[i - 1]);
    for (Offer& total : totals[i]) {
      total.price += BestBefore(totals[i - 1], cheapest, total.node, request_price).price;
    }
  }
  std::vector<NodeId> chosen(parcels.size(), Cheapest(totals.back()).node);
  for (std::size_t i = totals.size() - 1; i > 0; --i) {
    chosen[i - 1] =
        BestBefore(totals[i - 1], Cheapest(totals[i - 1]), chosen[i], request_price).node;
  }
  ShareRequests(parcels, request_price, chosen);
  return chosen;
}

// First holders all differ, and every node is the first of some parcel, here or in another branch.
// So a parcel that moves doubles its new holder's work, and only a far slower node gives one up.
std::vector<NodeId> ChooseManyNodes(std::span<const Offers> parcels) {
  absl::flat_hash_map<NodeId, int> taken;
  for (const Offers& offers : parcels) ++taken[offers.front().node];
  std::vector<NodeId> chosen;
  for (Offers offers : parcels) {
    const NodeId first = offers.front().node;
    for (Offer& offer : offers) {
      offer.price *= offer.node == first ? taken[first] : std::max(taken[offer.node], 1) + 1;
    }
    --taken[first];
    ++taken[chosen.emplace_back(Cheapest(offers).node)];
  }
  return chosen;
}

}  // namespace shellcube::cluster
