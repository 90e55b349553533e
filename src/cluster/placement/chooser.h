// The one order in which nodes are preferred, to hold a file or to build one. No I/O.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "cluster/placement/nearness.h"
#include "proto/state.pb.h"

namespace shellcube::cluster {

// What speaks against a node, the gravest first. Less is better.
struct Drawbacks {
  bool is_in_silent_rack = false;
  bool has_no_room = false;
  bool is_silent = false;  // It may only have been late.
  bool is_slow = false;
  bool is_no_home = false;
  bool is_draining = false;
  Nearness nearness;

  friend auto operator<=>(const Drawbacks&, const Drawbacks&) = default;
};

// Those that its record shows, for a shard with these `homes` for which `others` have been chosen.
// cluster/transfer/scout.h finds the rest.
Drawbacks DrawbacksOf(const pb::Node& node, std::span<const std::uint32_t> homes,
                      std::span<const pb::Node* const> others);

// Its rack, or its machine if it has none. Empty if it has neither.
std::string_view RackOf(const pb::Node& node);

// Their ids, with each rack's spread evenly, since operators list hosts rack by rack. Nodes without
// labels keep their order.
std::vector<std::uint32_t> RacksInTurn(std::span<const pb::Node* const> nodes);

// The node to ask whether `node` is silent. It is in another rack if it can be, and seldom another
// node's too. Null if all the others are slow. Requires: `node` is one of `nodes`.
const pb::Node* NeighbourOf(const google::protobuf::RepeatedPtrField<pb::Node>& nodes,
                            std::uint32_t node);

}  // namespace shellcube::cluster
