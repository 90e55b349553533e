// How two roots are related. A version's number alone doesn't name it: a catalog that has lost a
// commit gives the number out again. So each root also has a random id, and those of its ancestors.
// No version commits before its parent is published, so every ancestor was published. No I/O.
#pragma once

#include <cstdint>

#include "proto/state.pb.h"

namespace shellcube::cluster {

// How many ids a root keeps. With short labels it then fits one 4 KiB block.
inline constexpr int kLineageLength = 512;

// 0 for a root that was written without one, which is then known by its number alone.
inline std::uint32_t IdOf(const pb::Root& root) {
  return root.lineage().empty() ? 0 : root.lineage(0);
}

inline bool IsVersion(const pb::Root& root, std::uint64_t version, std::uint32_t id) {
  return root.version() == version && (IdOf(root) == id || IdOf(root) == 0 || id == 0);
}

inline bool SameVersion(const pb::Root& a, const pb::Root& b) {
  return IsVersion(a, b.version(), IdOf(b));
}

// Gives `root` an id made from `random`, and `parent` for its parent.
void SetLineage(pb::Root& root, const pb::Root& parent, std::uint64_t random);

// Gives a new epoch its own lineage, and lists that of the epoch before.
void SetLineage(pb::State& state, std::uint64_t random);

// The highest version that the root shows to have been published, or 0.
std::uint64_t LastPublished(const pb::Root& root);

// Whether `earlier` is `later`, or is among the ancestors that it still lists.
bool Includes(const pb::Root& later, const pb::Root& earlier);

// Roots with one number are rivals, and one round of Paxos chooses among them. A ballot is a
// counter and the root's id, so it only ever proposes that root. Holding a root in a ballot is the
// promise, and holding it *endorsed* in that ballot is the acceptance.
inline bool IsEndorsed(const pb::Root& root) { return root.endorsed() == root.ballot() + 1; }

// Whether `a` is later than `b`. Among rivals: the published, the last endorsed, the highest
// ballot.
bool Outranks(const pb::Root& a, const pb::Root& b);

// Whether a witness that holds `held` may take `root`: it outranks it, and breaks no promise.
bool Replaces(const pb::Root& root, const pb::Root& held);

// The one that outranks the other, in a ballot high enough to replace it.
pb::Root MergeRoots(const pb::Root& a, const pb::Root& b);

// A recovery begins a new *incarnation*. Its root is *pending* until the command publishes it,
// which nobody else may do.
inline bool IsPending(const pb::Root& root) {
  return root.incarnation() != 0 && root.lineage_size() == 1 && !root.published();
}

using Heads = google::protobuf::RepeatedPtrField<pb::Head>;

pb::Head HeadOf(const pb::Root& root);
// The same, of the last version that the root shows may have been acknowledged.
pb::Head AcceptedHeadOf(const pb::Root& root);
// Keeps only the highest version of each incarnation, and its rivals.
void AddHead(Heads& heads, const pb::Head& head);

// Whether a recovery in the root's past had heard of that version, or of a later one.
bool Supersedes(const pb::Root& root, const pb::Head& head);
// Whether the root shows that a recovery which superseded it has finished, or that it has itself.
bool Settles(const pb::Root& root, const pb::Head& head);

// Whether they show that two different versions were published under one number, or are of two
// incarnations of which neither has superseded all that the other may have acknowledged.
bool Diverge(const pb::Root& a, const pb::Root& b);
// The same for epochs, however long before `later` the root was published.
bool Diverge(const pb::State& later, const pb::Root& root);

}  // namespace shellcube::cluster
