// Brings a backup folder's files up to date, at a cost that follows what has changed.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "backup/backup_folder.h"
#include "cluster/transfer/files.h"

namespace shellcube::backup {

struct Copied {
  std::uint64_t files = 0;
  std::uint64_t bytes = 0;
  std::uint64_t verified_bytes = 0;  // Of the files that were there, and sound.
  std::string verified_up_to;        // As in pb::Backup.
};

// Fetches the files that the folder lacks, or has damaged. It verifies those that have been written
// to since the last backup. Of the others it verifies all, or else the next ones after
// `verified_up_to`: on average at most as many bytes as it has fetched, or one file if that is
// none. Requires: `wanted` ascends by name, and has been claimed.
Result<Copied> CopyFiles(cluster::Files& files, const BackupFolder& folder,
                         std::span<const pb::File> wanted, const std::string& verified_up_to,
                         bool verify_all);

}  // namespace shellcube::backup
