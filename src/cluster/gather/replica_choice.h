// Chooses which holder to ask for each parcel.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "base/ids.h"

namespace shellcube::cluster {

// What one more request costs. Lower asks more nodes, and higher evens out their queues less. See
// journal/stragglers.md.
inline constexpr double kRequestInParcels = 0.7;

struct Offer {
  NodeId node{};
  double price = 0;
};
using Offers = absl::InlinedVector<Offer, 3>;

// Each gives a node for each parcel. Requires: every parcel has an offer, and they are in ring
// order, so that neighbours share holders.

// The least total price, where asking one more node costs nearly as much as a parcel. This spends
// the least CPU, and passes a loaded node's work along the ring.
std::vector<NodeId> ChooseFewNodes(std::span<const Offers> parcels);

// As many nodes as are worth asking, which is quickest while they are idle.
std::vector<NodeId> ChooseManyNodes(std::span<const Offers> parcels);

}  // namespace shellcube::cluster
