// What the cluster remembers of a table that is dropped.
#pragma once

#include "base/error.h"
#include "load/session.h"
#include "proto/state.pb.h"

namespace shellcube::load {

// It is partial if files of the list of the withdrawn are lost. While they are only out of reach it
// fails with code::kUnavailable, unless the operator `accepts_loss`. Requires: `base` has the
// table.
Result<pb::ErasureRecord> LastRecordOf(const Session& session, const cluster::SnapshotPtr& base,
                                       const pb::Table& table, bool accepts_loss);

}  // namespace shellcube::load
