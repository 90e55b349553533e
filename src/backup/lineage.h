// Which backups are of a cluster's own past, and what their tables have become.
#pragma once

#include "backup/backup_folder.h"

namespace shellcube::backup {

// Records the state's place in its history.
void SetLineage(pb::Backup& backup, const pb::State& state);

// Whether the state is the backup's, or came of it. False for a backup of 0.3.0 or earlier, which
// has no lineage.
bool Descends(const pb::State& state, const pb::Backup& backup);

// Whether the backup, or the notice of withdrawals, is at that place of its history or came of it.
bool Descends(const pb::Backup& backup, const pb::Backup::Lineage& place);

// Whether the backup is the one whose rights that restore took, or came of it.
bool Descends(const pb::Backup& backup, const pb::Restore& restore);

// The table in `backup` that `table` has become, or null.
const pb::Table* Successor(const pb::Table& table, const pb::Backup& backup);

// For a backup with no lineage: whether `later` has every batch and removal that it has, but for
// tables dropped since. Requires: the folder has the files of both.
Result<bool> Covers(const BackupFolder& folder, const pb::Backup& later, const pb::Backup& backup);

}  // namespace shellcube::backup
