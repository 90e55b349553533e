// The cluster's state says where it has been backed up to, and which withdrawals each place has
// been told of. A place is only ever forgotten by the operator.
#pragma once

#include "backup/backup_folder.h"
#include "cluster/cluster.h"

namespace shellcube::cli {

// For a backup of that version, before its manifest is written. It has every later withdrawal tell
// the folder, and tells it of any that has come since. Gives the version that the folder will then
// know of, for NoteTold.
Result<std::uint64_t> FollowWithdrawals(const cluster::Config& config, cluster::Cluster& cluster,
                                        const backup::Location& location,
                                        const backup::BackupFolder& folder, std::uint64_t version);

// If it fails, the place only passes for untold until it is next told.
void NoteTold(cluster::Cluster& cluster, const std::string& path, std::uint64_t version);

// code::kNotFound if it is not remembered.
Status ForgetPlace(cluster::Cluster& cluster, const std::string& path);

// Writes a notice of withdrawals in every remembered place. Fails if one still lacks any.
Status TellBackups(const cluster::Config& config, cluster::Cluster& cluster);

}  // namespace shellcube::cli
