// Facts that are withdrawn or retracted may be only marked, and then a backup copies them.
#pragma once

#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/cluster.h"

namespace shellcube::cli {

using Tables = google::protobuf::RepeatedPtrField<pb::Table>;

// The table and those of its frozen copies whose runs still have facts that have left it.
std::vector<TableId> Unpurged(const Tables& tables, const pb::Table& table);

// Returns once these are purged of what has been removed so far, doing the controller's work if
// that doesn't. It fails if the disks have had no room for any of it for a while. Requires: the
// caller has no version pinned.
Status FinishPurges(cluster::Cluster& cluster, std::vector<TableId> tables);

}  // namespace shellcube::cli
