// Gives a table's learned cuboids a batch before it commits, where queries would miss them. While
// they lag, a statement costs a seventh more: see journal/after-a-commit.md.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>

#include "cluster/commit/change.h"

namespace shellcube::load {

// Whether a batch is worth a later acknowledgement, where the nodes have so many threads in all,
// and these shares for background work.
bool WaitsForCuboids(std::uint64_t rows, std::size_t threads, std::span<const double> shares);

// Commits `load`, which adds a batch of `rows` to the table, and has taken `spent`. Cuboids for
// which it doesn't wait, or whose build fails, are left to lag.
Status CommitWithCuboids(cluster::Cluster& cluster, cluster::Change& change, TableId id,
                         std::uint64_t rows, std::chrono::duration<double> spent,
                         const cluster::Mutation& load);

}  // namespace shellcube::load
