// The catalog remembers where the cluster has been backed up to, so that withdrawals reach those
// backups at once. It has no key and no credentials. If it is reset, each next backup tells it.
#pragma once

#include "backup/backup_folder.h"
#include "cluster/cluster.h"

namespace shellcube::cli {

Status RememberPlace(const cluster::Config& config, cluster::Catalog& catalog,
                     const backup::Location& location);

// code::kNotFound if it is not remembered.
Status ForgetPlace(cluster::Catalog& catalog, const std::string& path);

// Writes a notice of withdrawals there, unless the last backup is of this epoch.
Status TellFolder(const cluster::Config& config, cluster::Cluster& cluster,
                  const backup::BackupFolder& folder);

// Does so in every remembered place, and warns of each that it can't, which `status` then names.
// One that has another history's backups is forgotten.
void TellBackups(const cluster::Config& config, cluster::Cluster& cluster);

}  // namespace shellcube::cli
