// When `restore --refresh` may replace a cluster's tables. See cluster/commit/standby.h.
#pragma once

#include "cli/backup/sequel.h"

namespace shellcube::cli {

// Whether the cluster has an earlier restore's tables and rights, which the refresh replaces.
// Otherwise it has no table. It fails if replacing them would lose anything, or bring anybody back.
Result<bool> CheckMayRefresh(const pb::State& state, const Sequel& sequel);

// Completes a restore's record, for the sake of a later refresh. Requires: the state has its
// tables.
void RecordForRefresh(const pb::State& state, const Sequel& sequel, bool is_refresh,
                      pb::Restore& record);

}  // namespace shellcube::cli
