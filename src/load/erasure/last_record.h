// What the cluster remembers of a table that is dropped.
#pragma once

#include "base/error.h"
#include "load/session.h"
#include "proto/state.pb.h"

namespace shellcube::load {

// It fails if a file of the list of the withdrawn can't be read, unless the operator
// `accepts_loss`. It is then partial. Requires: `base` has the table.
Result<pb::ErasureRecord> LastRecordOf(const Session& session, const cluster::SnapshotPtr& base,
                                       const pb::Table& table, bool accepts_loss);

}  // namespace shellcube::load
