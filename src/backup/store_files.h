// Puts a backup's files on the nodes.
#pragma once

#include <cstdint>

#include "backup/backup_folder.h"
#include "cluster/transfer/files.h"

namespace shellcube::backup {

struct Stored {
  std::uint64_t files = 0;
  std::uint64_t bytes = 0;  // Of one copy.
};

// Gives three holders to each of the state's files that has none, and adds it to `stored`. One copy
// is read from the backup, and the nodes make the others.
Status StoreFiles(const BackupFolder& folder, cluster::Files& files, std::uint64_t change,
                  pb::State& state, Stored& stored);

}  // namespace shellcube::backup
