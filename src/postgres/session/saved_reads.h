// Compares this gateway's copies of saved objects with what a version of the cluster has.
//
// A commit waits for the other gateways, so a copy is behind only on one that it has failed to
// reach, in the moment before it returns, and after a withdrawal.
// Each function requires that `epoch` has a version.
#pragma once

#include "postgres/session/saved_records.h"
#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

// Of several copies, the greatest counts.
enum class Standing : std::uint8_t { kExact, kAhead, kBehind };

// One that has no record is behind. Raises for a former, which never will catch up.
Standing StandingOf(const std::optional<SavedRecord>& record, const Snapshot& epoch);

// Gives the object's latest record once that isn't behind, or raises.
SavedRecord AwaitCopy(const SavedRecord& known, const Snapshot& epoch);

// For a copy that is behind under a snapshot that must stay: the last version that had what the
// snapshot has. Raises if the change may have been acknowledged before the snapshot was taken.
std::uint64_t LastVersionOf(const std::optional<SavedRecord>& seen, const SavedRecord& known,
                            const Snapshot& epoch);

// Of all the relations that the snapshot has in a user's or a group's schemas. It waits for those
// that are behind, but takes them for exact once it has used up `pauses`, or if it is in their way.
Standing StandingOfSchema(const char* token, ::Snapshot snapshot, const Snapshot& epoch,
                          int& pauses);

}  // namespace shellcube::postgres
