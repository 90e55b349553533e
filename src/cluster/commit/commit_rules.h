// What a change may do, and when. No I/O.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "cluster/commit/change.h"
#include "cluster/commit/records.h"

namespace shellcube::cluster {

// The earliest change that `mine` must wait for, or null. Only later ones can appear, so a change
// that has its lock keeps it for as long as its staging record lasts.
const OpenChange* Blocker(std::span<const OpenChange> changes, const OpenChange& mine);

// The id of its command's first change.
std::uint64_t PlaceOf(const OpenChange& change);

// Whether a command that came before `mine` has queued again behind it, for a lock that conflicts.
bool MustGiveWay(std::span<const OpenChange> changes, const OpenChange& mine);

// Gives an edited copy of the parent's state its own version and epoch.
void Advance(pb::State& state, Effect effect);

// Completes the root of a child of `parent`, with an id made from `random`. If the catalog may have
// gone back, it gives its revisions again, so the ids of new changes leap.
void Descend(const StoredRoot& parent, std::uint64_t random, pb::Root& root);

// A child that changes nothing, and shares its parent's state file, so full disks can't stop it.
// Once it is published, no child that the catalog has lost ever can be.
pb::Root EmptyChild(const StoredRoot& parent, std::uint64_t random);

// The shards of `state` with only the files that `parent` lacks.
std::vector<pb::Shard> NewFiles(const pb::State& parent, const pb::State& state);

// Gives the files that `parent` has too the holders that they have there. An earlier version's
// holders may have been told to delete them.
void KeepHolders(const pb::State& parent, pb::State& state);

// The nodes that could answer for a shard until it gained `added`, unless three still can. That
// happens when a shard moves during a load, which then has written to the wrong nodes.
std::vector<std::uint32_t> Stranded(const pb::Shard& whole, const pb::Shard& added);

// code::kUnavailable if `added` leaves a shard with no node that can answer for it, where one
// could.
Status CheckAnswerable(const pb::State& state, std::span<const pb::Shard> added);

// Whether `confirmed` lists each file of `added` on three nodes that `state` has in service.
bool AreSecure(std::span<const pb::Shard> confirmed, std::span<const pb::Shard> added,
               const pb::State& state);

// Takes the nodes that `state` doesn't have in service off the shards' files.
void DropLeavers(const pb::State& state, std::span<pb::Shard> shards);

// Gives each file in `state` the holders that it has in `shards`, if it is there.
void ApplyHolders(std::span<const pb::Shard> shards, pb::State& state);

// Commits `root` if its parent, written at `parent_revision`, is the latest and the change lasts.
// It ends the change's claim to the next turn.
Transaction CommitOf(const pb::Root& root, std::uint64_t parent_revision, const OpenChange& change);

// Makes clean-up wait for the next version. Send `commit` only once this has applied, in the term
// in which its files were checked: every clean-up that could delete them then knows of it.
Transaction NoticeOf(const Transaction& commit);

// Whether the last command that `state` has is in the history of `later`, however long before.
bool HasCommandsOf(const pb::State& later, const pb::State& state);

}  // namespace shellcube::cluster
