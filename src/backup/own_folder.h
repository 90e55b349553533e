// What makes a folder of backups this cluster's to write to.
#pragma once

#include <memory>
#include <optional>

#include "backup/backup_folder.h"
#include "cluster/catalog/catalog.h"
#include "cluster/runtime/config.h"

namespace shellcube::backup {

// The folder's last backup, if it has any. code::kInvalid if that is another cluster's, or a
// copy's. `adopts` vouches for one that doesn't say.
Result<std::optional<pb::Backup>> ReadLast(const BackupFolder& folder,
                                           const cluster::Config& config, bool adopts);

// A restore takes the folder's last backup for the last word on withdrawals and grants, so each
// must come of the one before. code::kInvalid if the state doesn't.
Status CheckFollows(const pb::State& state, const pb::Backup& last);
std::unexpected<Error> GoneBack(const pb::Backup& last, std::uint64_t epoch);

// No other backup writes to it while the result lives. Requires: the catalog outlives that.
Result<BackupFolder> OpenForBackup(const Location& location, cluster::Catalog& catalog);

}  // namespace shellcube::backup
