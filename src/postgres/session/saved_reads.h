// Keeps a statement from reading this gateway's copy of a saved object while that is out of date.
//
// A commit waits for the other gateways, so this matters only on one that it has failed to reach,
// in the moment before it returns, and after a withdrawal.
#pragma once

#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

// If the plan uses saved objects, pins `epoch`, and makes sure that `snapshot` has each as of that
// version or later, or else raises. With `may_renew` it waits until a new snapshot would have them,
// and says whether one must be taken.
bool AlignSavedObjects(const PlannedStmt& plan, ::Snapshot snapshot, Snapshot& epoch,
                       bool may_renew);

// The same for a table that is read without a plan, under the active snapshot.
void CheckSavedTable(Oid relation);
// And for one that is about to be called.
void CheckSavedProcedure(Oid procedure);

}  // namespace shellcube::postgres
