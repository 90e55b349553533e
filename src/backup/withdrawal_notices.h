// A notice lists everybody who has been withdrawn. It is put beside the backups, so that a restore
// knows of withdrawals that came after the last of them. It is a pb::Backup with no files and no
// rights, whose tables have only what tells them apart.
#pragma once

#include "cluster/transfer/files.h"
#include "proto/backup.pb.h"

namespace shellcube::backup {

Result<pb::Backup> NoticeOf(std::string_view cluster, cluster::Files& files,
                            const pb::State& state);

}  // namespace shellcube::backup
