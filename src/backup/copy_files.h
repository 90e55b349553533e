// Brings a backup folder's files up to date, and finds out whether its backups can be restored.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <span>

#include "backup/backup_folder.h"
#include "cluster/cluster.h"

namespace shellcube::backup {

// The folder's files that one command has written, or read whole. None is read again.
using SoundFiles = absl::flat_hash_set<Digest>;

struct Copied {
  std::uint64_t files = 0;
  std::uint64_t bytes = 0;
  std::uint64_t verified_bytes = 0;  // Of the files that were there, and sound.
};

// Verifies the files, and fetches those that the folder lacks, or has damaged.
// Requires: they are distinct files of `pinned`, and have been claimed.
Result<Copied> CopyFiles(cluster::Cluster& cluster, const cluster::SnapshotPtr& pinned,
                         const BackupFolder& folder, std::span<const pb::File> wanted,
                         SoundFiles& sound);

// Fails unless every file of the latest so many epochs is sound.
Status VerifyEpochs(const BackupFolder& folder, std::size_t epochs, SoundFiles& sound);

}  // namespace shellcube::backup
