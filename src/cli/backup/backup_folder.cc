#include "cli/backup/backup_folder.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <format>
#include <set>

#include "base/file_digest.h"
#include "cluster/transfer/deltas.h"
#include "load/commit/erase.h"
#include "schema/dictionary.h"
#include "store/file_system.h"

namespace shellcube::cli {
namespace {

constexpr std::string_view kMagic = "SCBACK01";
// With a pending erasure or a release, which a reader that knows only the first would ignore.
constexpr std::string_view kSecondMagic = "SCBACK02";
constexpr std::size_t kDigestDigits = 32;
constexpr std::string_view kEpochs = "epochs";
constexpr std::string_view kFiles = "files";

store::FileSystem& Disk() { return store::LocalFileSystem(); }

std::unexpected<Error> Damaged(const std::filesystem::path& path) {
  return Fail(code::kCorrupt, std::format("{} is damaged", path.string()),
              "Use another copy of the backup, or another epoch.");
}

std::string EncodeManifest(const pb::Backup& backup) {
  const std::string body = backup.SerializeAsString();
  const bool needs_second =
      std::ranges::any_of(backup.tables(), &pb::Table::has_erasing) || !backup.releases().empty();
  return std::format("{}{}{}", needs_second ? kSecondMagic : kMagic, DigestOf(body).Hex(), body);
}

Result<pb::Backup> DecodeManifest(std::string_view bytes) {
  const std::string_view body = bytes.substr(std::min(bytes.size(), kMagic.size() + kDigestDigits));
  pb::Backup backup;
  if (!(bytes.starts_with(kMagic) || bytes.starts_with(kSecondMagic)) ||
      bytes.substr(kMagic.size(), kDigestDigits) != DigestOf(body).Hex() ||
      !backup.ParseFromString(body)) {
    return Fail(code::kCorrupt, "not a backup's manifest");
  }
  return backup;
}

}  // namespace

Result<BackupFolder> BackupFolder::Open(std::filesystem::path path, Access access) {
  if (access == Access::kWrite) {
    SC_TRY(MakeFolder(path));
    SC_TRY(Disk().MakeFolder(path / kFiles));
    SC_TRY(Disk().MakeFolder(path / kEpochs));
  }
  auto lock = Descriptor::Open(path / kEpochs, O_RDONLY | O_DIRECTORY);
  if (!lock && lock.error().Is(code::kNotFound)) {
    return Fail(code::kNotFound, std::format("{} holds no backup", path.string()),
                "Name the folder that 'shellcube backup --to' wrote.");
  }
  Descriptor held = SC_TRY(std::move(lock));
  if (flock(held.get(), LOCK_NB | (access == Access::kWrite ? LOCK_EX : LOCK_SH)) != 0 &&
      errno == EWOULDBLOCK) {
    return Fail(code::kConflict,
                std::format("another backup or restore is using {}", path.string()),
                "Wait for it to finish.");
  }
  return BackupFolder(std::move(path), std::move(held));
}

std::filesystem::path BackupFolder::PathOf(std::uint64_t epoch) const {
  return path_ / kEpochs / std::to_string(epoch);
}

std::filesystem::path BackupFolder::PathOf(const pb::File& file) const {
  return path_ / kFiles / DigestOf(file).Hex();
}

Result<std::vector<std::uint64_t>> BackupFolder::Epochs() const {
  std::vector<std::uint64_t> epochs;
  for (const auto& entry : SC_TRY(Disk().List(path_ / kEpochs))) {
    if (std::uint64_t epoch = 0; absl::SimpleAtoi(entry.name, &epoch)) epochs.push_back(epoch);
  }
  std::ranges::sort(epochs);
  return epochs;
}

Result<pb::Backup> BackupFolder::ReadManifest(std::uint64_t epoch) const {
  auto backup = DecodeManifest(SC_TRY(ReadFile(PathOf(epoch))));
  if (!backup || backup->epoch() != epoch) return Damaged(PathOf(epoch));
  return backup;
}

Status BackupFolder::WriteManifest(const pb::Backup& backup) const {
  return ReplaceFile(PathOf(backup.epoch()), EncodeManifest(backup));
}

Result<Bytes> BackupFolder::Read(const pb::File& file) const {
  Bytes bytes = Bytes::Own(SC_TRY(ReadFile(PathOf(file))));
  if (DigestOf(bytes.view) != DigestOf(file)) return Damaged(PathOf(file));
  return bytes;
}

Status BackupFolder::Write(const pb::File& file, std::string_view bytes) const {
  return ReplaceFile(PathOf(file), bytes);
}

Status BackupFolder::Prune(std::size_t keep) const {
  const std::vector<std::uint64_t> epochs = SC_TRY(Epochs());
  const std::size_t first_kept = epochs.size() - std::min(keep, epochs.size());
  std::set<std::string> needed;
  for (const std::uint64_t epoch : std::span(epochs).subspan(first_kept)) {
    const pb::Backup backup = SC_TRY(ReadManifest(epoch));
    for (const pb::Table& table : backup.tables()) {
      for (const pb::Shard& shard : table.shards()) {
        for (const pb::File& file : shard.files()) needed.insert(DigestOf(file).Hex());
      }
    }
  }
  // Manifests go first, so that none ever names a file that is gone.
  for (const std::uint64_t epoch : std::span(epochs).first(first_kept)) {
    SC_TRY(Disk().Remove(PathOf(epoch)));
  }
  SC_TRY(Disk().SyncFolder(path_ / kEpochs));
  for (const auto& entry : SC_TRY(Disk().List(path_ / kFiles))) {
    // Ours start with a digest, also those that an interrupted backup left half written.
    const bool ours = entry.name.size() >= kDigestDigits &&
                      entry.name.find_first_not_of("0123456789abcdef") >= kDigestDigits;
    if (ours && !needed.contains(entry.name)) SC_TRY(Disk().Remove(path_ / kFiles / entry.name));
  }
  return Disk().SyncFolder(path_ / kFiles);
}

Result<pb::ErasureRecord> BackupFolder::RecordOf(const pb::Table& table) const {
  std::vector<Bytes> lists;
  for (const pb::File& file : cluster::SoleShard(table, pb::SHARD_KIND_WITHDRAWN).files()) {
    lists.push_back(SC_TRY(Read(file)));
  }
  return load::RecordOf(table, SC_TRY(schema::JoinDeltas(lists)));
}

}  // namespace shellcube::cli
