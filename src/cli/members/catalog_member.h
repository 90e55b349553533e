// The members of etcd: how one starts, and whether it votes.
#pragma once

#include "base/error.h"
#include "cluster/runtime/config.h"

namespace shellcube::cli {

// For a catalog without a quorum.
inline constexpr const char* kCatalogRemedy =
    "Start its members. If most have lost their data, stop them all, run 'shellcube reset-catalog' "
    "on every member's host, and start them.";

// Becomes the member's etcd, and returns only on failure.
//
// Raft is unsafe if a voter forgets what it promised, and nothing on a disk tells whether the disk
// is an old copy. So whenever the others have a quorum, the member discards its data and joins
// afresh as a learner. It uses its data only when they need it for a quorum.
// Requires: no thread has been started.
Status RunCatalogMember(const cluster::Config& config, const cluster::Member& self);

// These look at this machine only.
bool HasLostCatalogData(const cluster::Config& config, const cluster::Member& member);
// The member's next start is then like its first. Requires: it is not running.
void ForgetCatalogData(const cluster::Config& config, const cluster::Member& member);

// Succeeds if the member votes and follows a leader. No answer is code::kUnavailable.
Status CheckCatalogMember(const cluster::Config& config, const cluster::Member& member);

}  // namespace shellcube::cli
