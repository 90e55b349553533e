// Brings back a backup's users, and their grants on the restored tables.
#pragma once

#include "cluster/cluster.h"
#include "proto/backup.pb.h"

namespace shellcube::cli {

// Adds the users of `latest` that the cluster lacks. Each may read what `latest` lets that user
// read of the successors of the tables in `restored`. Requires: the cluster has those tables.
Status RestoreUsers(cluster::Cluster& cluster, const pb::Backup& restored,
                    const pb::Backup& latest);

}  // namespace shellcube::cli
