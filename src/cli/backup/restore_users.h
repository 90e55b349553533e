// Brings back a backup's users, and their grants on the restored tables. Each function edits the
// state of a commit, and gives what the operator should be told.
#pragma once

#include <string>
#include <vector>

#include "proto/backup.pb.h"

namespace shellcube::cli {

// Adds the users of `latest` that the state lacks. Each may read what `latest` lets that user read
// of the successors of the tables in `restored`. Requires: the state has those tables.
std::vector<std::string> RestoreUsers(pb::State& state, const pb::Backup& restored,
                                      const pb::Backup& latest);

// If the cluster has restored an earlier backup of the same source, takes away the rights that the
// source has since. `record`, which is this restore's, then has them for the next.
std::vector<std::string> FollowSource(pb::State& state, const pb::Backup& latest,
                                      pb::Restore& record);

// For a table that had been dropped, and so may list people who have since refused. The policies
// that go by it act as they do while it is missing.
std::vector<std::string> DetachPolicies(pb::Access& access, const std::string& table);

}  // namespace shellcube::cli
