// Decides what nodes may delete. No I/O.
#pragma once

#include <cstdint>
#include <span>

#include "cluster/commit/records.h"
#include "controller/liveness.h"
#include "proto/node.pb.h"

namespace shellcube::controller {

// Every change with a lower id had ended by `revision`, so `root` is the last word on its files.
// Requires: `root` and `changes` were read together, at `revision`.
std::uint64_t Horizon(const pb::Root& root, std::span<const cluster::OpenChange> changes,
                      std::uint64_t revision);

// The nodes that should hold a file of `state` that no live node has. They may have been put back
// from a snapshot, and then their older files are all that is left of its facts.
absl::flat_hash_set<std::uint32_t> Bereaved(const pb::State& state, const Liveness& liveness);

// The same holdings give the same bytes. It stays safe however late it arrives, unless the catalog
// goes back meanwhile. So the sender adds `as_of`.
// Requires: `kept` has the holdings of the root from which `horizon` came.
pb::CleanRequest CleanOrder(const Holdings& kept, std::uint32_t node, std::uint64_t horizon);

}  // namespace shellcube::controller
