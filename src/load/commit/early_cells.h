// Gives a table's cuboids of people a batch before it commits, since they can't answer while they
// lag: see journal/lagging-cuboids.md.
#pragma once

#include <span>
#include <vector>

#include "cluster/transfer/cuboid_rounds.h"
#include "cluster/transfer/files.h"

namespace shellcube::load {

// The kinds that are worth a later acknowledgement. There are none unless the batch is large, and
// the nodes have queries.
std::vector<cube::Kind> EarlyKinds(net::Network& network, const cluster::Nodes& nodes,
                                   const pb::Layout& layout, std::uint64_t rows);

// The edits to make in the commit, in order. Cuboids for which it fails are left to lag.
// Requires: `state` is as the load will leave it.
std::vector<cluster::CellsEdit> BuildEarlyCells(net::Network& network, cluster::Change& change,
                                                pb::State state, TableId id,
                                                std::span<const cube::Kind> kinds);

}  // namespace shellcube::load
