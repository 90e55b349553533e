// A command's place in the queue for its table's lock, which outlasts each of its tries.
#pragma once

#include <cstdint>
#include <memory>

#include "cluster/commit/change.h"
#include "cluster/commit/lease.h"
#include "cluster/commit/pulse.h"

namespace shellcube::cluster {

// Only Change fills it in. Requires: the cluster outlives it, and one change at a time uses it.
struct Place {
  std::uint64_t number = 0;  // Higher for a later arrival. 0 until the command has first queued.
  // Of the last try's staging record, which holds back later commands until the next has one.
  std::unique_ptr<Lease> lease;
  std::unique_ptr<Pulse> pulse;
};

// A place goes with its lease, and a later command may then commit first. This fails for good if
// one has, and the order of the two matters.
Status CheckNotOvertaken(const pb::State& state, const ChangeOptions& options);
std::unexpected<Error> LostTurn(const ChangeOptions& options);

// Records a commit for that check.
void NoteServed(pb::State& state, const ChangeOptions& options);

}  // namespace shellcube::cluster
