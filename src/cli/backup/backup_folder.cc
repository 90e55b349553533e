#include "cli/backup/backup_folder.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <format>
#include <ranges>
#include <set>

#include "base/file_digest.h"
#include "cluster/transfer/deltas.h"
#include "load/commit/erase.h"
#include "schema/dictionary.h"
#include "store/file_system.h"

namespace shellcube::cli {
namespace {

constexpr std::string_view kKind = "SCBACK";
// Earlier formats only lack fields. Their readers would skip those, such as a policy, so they are
// never written.
constexpr std::uint32_t kFormat = 3;
constexpr std::size_t kFormatDigits = 2;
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
  return std::format("{}{:02}{}{}", kKind, kFormat, DigestOf(body).Hex(), body);
}

Result<pb::Backup> DecodeManifest(std::string_view bytes, const std::filesystem::path& path) {
  std::uint32_t format = 0;
  if (!absl::ConsumePrefix(&bytes, kKind) || bytes.size() < kFormatDigits + kDigestDigits ||
      !absl::SimpleAtoi(bytes.substr(0, kFormatDigits), &format)) {
    return Damaged(path);
  }
  if (format > kFormat) {
    return Fail(code::kUnsupported, std::format("{} has format {}", path.string(), format),
                "Use the version of Shellcube that wrote it, or a later one.");
  }
  const std::string_view body = bytes.substr(kFormatDigits + kDigestDigits);
  pb::Backup backup;
  if (bytes.substr(kFormatDigits, kDigestDigits) != DigestOf(body).Hex() ||
      !backup.ParseFromString(body)) {
    return Damaged(path);
  }
  return backup;
}

std::string NameOf(BackupFolder::Manifest manifest) {
  return manifest.suffix == 0 ? std::to_string(manifest.epoch)
                              : std::format("{}.v{}", manifest.epoch, manifest.suffix);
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
  if (flock(held.get(), LOCK_NB | (access == Access::kWrite ? LOCK_EX : LOCK_SH)) != 0) {
    if (errno != EWOULDBLOCK) return FailFromErrno("lock", path / kEpochs);
    return Fail(code::kConflict,
                std::format("another backup or restore is using {}", path.string()),
                "Wait for it to finish.");
  }
  return BackupFolder(std::move(path), std::move(held));
}

std::filesystem::path BackupFolder::PathOf(Manifest manifest) const {
  return path_ / kEpochs / NameOf(manifest);
}

std::filesystem::path BackupFolder::PathOf(const pb::File& file) const {
  return path_ / kFiles / DigestOf(file).Hex();
}

Result<std::vector<BackupFolder::Manifest>> BackupFolder::Manifests() const {
  std::vector<Manifest> manifests;
  for (const auto& entry : SC_TRY(Disk().List(path_ / kEpochs))) {
    const std::pair<std::string_view, std::string_view> parts =
        absl::StrSplit(entry.name, absl::MaxSplits(".v", 1));
    Manifest manifest;
    if (absl::SimpleAtoi(parts.first, &manifest.epoch) &&
        (parts.second.empty() || absl::SimpleAtoi(parts.second, &manifest.suffix))) {
      manifests.push_back(manifest);
    }
  }
  std::ranges::sort(manifests);
  return manifests;
}

Result<pb::Backup> BackupFolder::ReadManifest(Manifest manifest) const {
  const std::filesystem::path path = PathOf(manifest);
  pb::Backup backup = SC_TRY(DecodeManifest(SC_TRY(ReadFile(path)), path));
  if (backup.epoch() != manifest.epoch) return Damaged(path);
  return backup;
}

Status BackupFolder::WriteManifest(const pb::Backup& backup) const {
  const Manifest first = {.epoch = backup.epoch()};
  const Manifest second = {.epoch = backup.epoch(), .suffix = kFormat};
  const bool is_second =
      SC_TRY(IsPresent(PathOf(second))) ||
      (SC_TRY(IsPresent(PathOf(first))) && !SC_TRY(ReadManifest(first)).has_lineage());
  return ReplaceFile(PathOf(is_second ? second : first), EncodeManifest(backup));
}

Result<Bytes> BackupFolder::Read(const pb::File& file) const {
  Bytes bytes = Bytes::Own(SC_TRY(ReadFile(PathOf(file))));
  if (DigestOf(bytes.view) != DigestOf(file)) return Damaged(PathOf(file));
  return bytes;
}

Status BackupFolder::Write(const pb::File& file, std::string_view bytes) const {
  return ReplaceFile(PathOf(file), bytes);
}

Status BackupFolder::RemoveManifest(Manifest manifest) const {
  return Disk().Remove(PathOf(manifest));
}

Status BackupFolder::Prune(std::string_view cluster, std::size_t keep) const {
  const std::vector<Manifest> manifests = SC_TRY(Manifests());
  const std::vector<std::uint64_t> epochs = EpochsOf(manifests);
  const std::uint64_t first_kept = keep < epochs.size() ? epochs[epochs.size() - keep] : 0;
  std::set<std::string> needed;
  for (const Manifest manifest : manifests) {
    const pb::Backup backup = SC_TRY(ReadManifest(manifest));
    if (backup.cluster() != cluster) {
      return Fail(code::kInvalid,
                  std::format("{} is another cluster's backup", PathOf(manifest).string()),
                  "Keep that folder for it, and use a new one.");
    }
    if (manifest.epoch < first_kept) continue;
    for (const pb::Table& table : backup.tables()) {
      for (const pb::Shard& shard : table.shards()) {
        for (const pb::File& file : shard.files()) needed.insert(DigestOf(file).Hex());
      }
    }
  }
  // Manifests go first, so that none ever names a file that is gone.
  for (const Manifest manifest : manifests) {
    if (manifest.epoch < first_kept) SC_TRY(RemoveManifest(manifest));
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

Result<pb::ErasureRecord> BackupFolder::RecordOf(const pb::Table& table, bool with_earlier) const {
  std::vector<Bytes> lists;
  for (const pb::File& file : cluster::SoleShard(table, pb::SHARD_KIND_WITHDRAWN).files()) {
    lists.push_back(SC_TRY(Read(file)));
  }
  pb::DictionaryDelta joined = SC_TRY(schema::JoinDeltas(lists));
  for (pb::ColumnDelta& column : *joined.mutable_columns()) {
    if (with_earlier && load::LeavingOf(table, column) == load::Leaving::kBeforeCreation)
      column.set_id(std::to_underlying(load::Leaving::kEveryTable));
  }
  return load::RecordOf(table, joined);
}

std::vector<std::uint64_t> EpochsOf(const std::vector<BackupFolder::Manifest>& manifests) {
  auto epochs = manifests | std::views::transform(&BackupFolder::Manifest::epoch) |
                std::ranges::to<std::vector>();
  epochs.erase(std::ranges::unique(epochs).begin(), epochs.end());
  return epochs;
}

}  // namespace shellcube::cli
