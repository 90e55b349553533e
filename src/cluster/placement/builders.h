// Decides which nodes build which shards. No I/O.
//
// Each step of a build waits for its last builder, and machines of one kind can differ threefold.
// So each node has a pace: its time for a slice in recent builds, over the median node's. See
// journal/tail-at-400.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>

#include "cluster/transfer/peers.h"
#include "proto/build.pb.h"

namespace shellcube::cluster {

double PaceOf(const pb::Node& node);

// Gives each target up to `count` builders. The first ones are spread so that the nodes finish
// together, and likewise each rank of reserves. Homes come first, since a home has the inputs and
// keeps an output, and then nodes in other racks than the earlier builders.
// Requires: the targets have no builders yet.
void ChooseBuilders(const Nodes& nodes, std::span<pb::BuildTarget* const> targets,
                    std::size_t count);

// Every node's pace after a build in which some of them took so many seconds for each slice. The
// others move towards the median, so a node that was given nothing is tried again.
// Requires: `seconds` isn't empty.
std::map<std::uint32_t, double> PacesAfter(const Nodes& nodes,
                                           const std::map<std::uint32_t, double>& seconds);

}  // namespace shellcube::cluster
