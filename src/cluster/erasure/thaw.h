// Migrates the frozen copies of 0.3.0 and 0.3.1, which gave a release a table of its own once a
// batch of it was retracted. The copy's retracted batches go back into its origin as kept rows, its
// releases move there, and it is dropped. Until then it serves them, and withdrawals reach it.
#pragma once

#include "cluster/commit/change.h"

namespace shellcube::cluster {

// A whole change. False if there is no such copy, if its origin awaits a purge, or if the disks
// lack the room. Requires: `options` has its origin, and TABLE_LOCK_REWRITE.
Result<bool> Thaw(Cluster& cluster, const ChangeOptions& options, TableId copy);

}  // namespace shellcube::cluster
