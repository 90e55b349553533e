// A folder of backups: a manifest for each, and the files that they share.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "backup/storage.h"
#include "base/bytes.h"
#include "base/error.h"
#include "cluster/objects/encryption.h"
#include "proto/backup.pb.h"

namespace shellcube::backup {

// How many a backup or a restore moves at once. Each is held in memory.
inline constexpr std::size_t kFilesAtOnce = 8;

struct Location {
  std::string path;                // Or an S3 URL.
  std::filesystem::path key_file;  // Empty if nothing is encrypted.
};

// Every write is durable. Thread-safety: Read and Write from any threads at once,
// and the rest from one at a time.
class BackupFolder {
 public:
  // An epoch has several only if several releases have backed it up.
  struct Manifest {
    std::uint64_t epoch = 0;
    std::uint32_t suffix = 0;  // 0 for the first. Otherwise its format.

    auto operator<=>(const Manifest&) const = default;
  };

  // Says whether a writer still has the folder to itself.
  using Fence = std::function<Status()>;

  // See OpenFolder. A bucket has no lock, so its writer must hold one elsewhere, and give `fence`.
  static Result<BackupFolder> Open(const Location& location, Access access, Fence fence = {});

  [[nodiscard]] const std::string& path() const { return path_; }

  // Oldest first.
  [[nodiscard]] Result<std::vector<Manifest>> Manifests() const;

  [[nodiscard]] Result<pb::Backup> ReadManifest(Manifest manifest) const;
  // It replaces one of the same epoch, unless an earlier release wrote that.
  // Requires: the folder has all its files, and only backups of its past.
  [[nodiscard]] Status WriteManifest(const pb::Backup& backup) const;

  // Records that the backup's files are the folder's own, for when no manifest names them.
  [[nodiscard]] Status Claim(const pb::Backup& backup) const;

  // The notices that no later one has replaced: see withdrawal_notices.h. A backup deletes those
  // that it has taken in, so read them before the list of manifests.
  [[nodiscard]] Result<std::vector<pb::Backup>> ReadNotices() const;
  [[nodiscard]] Status WriteNotice(const pb::Backup& notice) const;
  // Those that `later` came of.
  [[nodiscard]] Status RemoveNoticesBefore(const pb::Backup& later) const;

  // What the files that it has are called, sound or not, and what that one would be.
  [[nodiscard]] Result<std::set<std::string>> FileNames() const;
  [[nodiscard]] std::string NameOf(const pb::File& file) const;
  // See Storage::PassFor.
  [[nodiscard]] std::optional<pb::ObjectPass> PassFor(const pb::File& file, bool writes) const;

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
  BackupFolder() = default;

  // These decrypt and encrypt.
  [[nodiscard]] Result<std::string> Get(const std::string& name) const;
  [[nodiscard]] Status Put(const std::string& name, std::string_view bytes) const;
  [[nodiscard]] Status Remove(const std::string& name) const;

  [[nodiscard]] std::string PathOf(const std::string& name) const;
  [[nodiscard]] Result<std::set<std::string>> Claimed() const;
  void AddFileNames(const pb::Backup& backup, std::set<std::string>& names) const;
  [[nodiscard]] Status PruneFiles(const std::set<std::string>& needed) const;

  std::string path_;
  std::optional<cluster::BackupKey> key_;
  std::unique_ptr<Storage> storage_;
  Fence fence_;
};

// Ascending, and each once. Requires: the manifests are in order.
std::vector<std::uint64_t> EpochsOf(const std::vector<BackupFolder::Manifest>& manifests);
// The first of the latest so many of those, or 0 if there are no others.
std::uint64_t FirstOfLatest(const std::vector<BackupFolder::Manifest>& manifests,
                            std::size_t count);

// They point into it, and may repeat.
std::vector<const pb::File*> FilesOf(const pb::Backup& backup);

}  // namespace shellcube::backup
