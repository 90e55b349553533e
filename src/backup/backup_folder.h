// A folder of backups: a manifest for each, and the files that they share.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/file.h"
#include "proto/backup.pb.h"

namespace shellcube::backup {

// How many a backup or a restore moves at once. Each is held in memory.
inline constexpr std::size_t kFilesAtOnce = 8;

// Every write is durable. Thread-safety: Read and Write from any threads at once,
// and the rest from one at a time.
class BackupFolder {
 public:
  enum class Access : std::uint8_t { kRead, kWrite };

  // An epoch has several only if several releases have backed it up.
  struct Manifest {
    std::uint64_t epoch = 0;
    std::uint32_t suffix = 0;  // 0 for the first. Otherwise its format.

    auto operator<=>(const Manifest&) const = default;
  };

  // A writer has the folder to itself, and makes it if need be. code::kConflict if it is in use.
  static Result<BackupFolder> Open(std::filesystem::path path, Access access);

  // Oldest first.
  [[nodiscard]] Result<std::vector<Manifest>> Manifests() const;

  [[nodiscard]] Result<pb::Backup> ReadManifest(Manifest manifest) const;
  // It replaces one of the same epoch, unless an earlier release wrote that.
  // Requires: the folder has all its files, and only backups of its past.
  [[nodiscard]] Status WriteManifest(const pb::Backup& backup) const;

  // Records that the backup's files are the folder's own, for when no manifest names them.
  [[nodiscard]] Status Claim(const pb::Backup& backup) const;

  // Verified.
  [[nodiscard]] Result<Bytes> Read(const pb::File& file) const;
  // Requires: it has been claimed.
  [[nodiscard]] Status Write(const pb::File& file, std::string_view bytes) const;

  // `with_earlier` lists those who left before its creation too. Requires: the folder has the
  // table's files.
  [[nodiscard]] Result<pb::ErasureRecord> RecordOf(const pb::Table& table,
                                                   bool with_earlier = false) const;

  // Its files stay until the next Prune.
  [[nodiscard]] Status RemoveManifest(Manifest manifest) const;

  // Deletes all but the latest `keep` epochs, and the claimed files that those don't need. It
  // deletes nothing unless every manifest can be read, and is that cluster's.
  [[nodiscard]] Status Prune(std::string_view cluster, std::optional<std::size_t> keep) const;

 private:
  BackupFolder(std::filesystem::path path, Descriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  [[nodiscard]] std::filesystem::path PathOf(Manifest manifest) const;
  [[nodiscard]] std::filesystem::path PathOf(const pb::File& file) const;
  [[nodiscard]] Result<std::set<std::string>> Claimed() const;

  std::filesystem::path path_;
  Descriptor lock_;
};

// Ascending, and each once. Requires: the manifests are in order.
std::vector<std::uint64_t> EpochsOf(const std::vector<BackupFolder::Manifest>& manifests);
// The first of the latest so many of those, or 0 if there are no others.
std::uint64_t FirstOfLatest(const std::vector<BackupFolder::Manifest>& manifests,
                            std::size_t count);

// They point into it, and may repeat.
std::vector<const pb::File*> FilesOf(const pb::Backup& backup);

}  // namespace shellcube::backup
