// A folder of backups: a manifest for each epoch, and the files that they share.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/file.h"
#include "proto/backup.pb.h"

namespace shellcube::cli {

// How many a backup or a restore moves at once. Each is held in memory.
inline constexpr std::size_t kFilesAtOnce = 8;

// Every write is durable. Thread-safety: any thread.
class BackupFolder {
 public:
  enum class Access : std::uint8_t { kRead, kWrite };

  // A writer has the folder to itself, and makes it if need be. code::kConflict if it is in use.
  static Result<BackupFolder> Open(std::filesystem::path path, Access access);

  // Ascending.
  [[nodiscard]] Result<std::vector<std::uint64_t>> Epochs() const;

  [[nodiscard]] Result<pb::Backup> ReadManifest(std::uint64_t epoch) const;
  // Requires: the folder has all its files.
  [[nodiscard]] Status WriteManifest(const pb::Backup& backup) const;

  // Verified.
  [[nodiscard]] Result<Bytes> Read(const pb::File& file) const;
  [[nodiscard]] Status Write(const pb::File& file, std::string_view bytes) const;

  // Requires: the table is of one of its manifests.
  [[nodiscard]] Result<pb::ErasureRecord> RecordOf(const pb::Table& table) const;

  // Deletes all but the latest `keep` epochs, and the files that those don't need.
  [[nodiscard]] Status Prune(std::size_t keep) const;

 private:
  BackupFolder(std::filesystem::path path, Descriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  [[nodiscard]] std::filesystem::path PathOf(std::uint64_t epoch) const;
  [[nodiscard]] std::filesystem::path PathOf(const pb::File& file) const;

  std::filesystem::path path_;
  Descriptor lock_;
};

}  // namespace shellcube::cli
