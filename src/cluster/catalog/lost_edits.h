// Takes in edits of rights that were made in another history: in versions that `recover` gave up,
// or in the cluster that a standby is restored from. The cluster may have had edits of its own
// since, so only those are taken that leave somebody less.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "proto/state.pb.h"

namespace shellcube::cluster {

// A hash of each user, password, group, membership, grant, policy and shared relation. Ascending.
std::vector<std::uint64_t> RightsIn(const pb::Access& access);

// Takes from `access` whatever of the rights `before` is missing in `later`, and adds the policies
// that `later` has gained. Says what it did, a line each.
std::vector<std::string> Narrow(pb::Access& access, const pb::State& state,
                                std::span<const std::uint64_t> before,
                                const pb::SpareAccess& later);

// Whether the copy is of a version that a recovery gave up, and is later than all that it found.
bool HasLostEdits(const pb::Access& access, const pb::SpareAccess& copy);

// Narrows the rights by those edits, if there are any.
std::vector<std::string> TakeLostEdits(pb::Access& access, const pb::State& state,
                                       const pb::SpareAccess& copy);

}  // namespace shellcube::cluster
