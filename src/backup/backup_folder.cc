#include "backup/backup_folder.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <algorithm>
#include <format>
#include <ranges>
#include <set>

#include "base/file_digest.h"
#include "cluster/erasure/marks.h"
#include "cluster/transfer/deltas.h"
#include "load/erasure/erase.h"
#include "schema/dictionary.h"
#include "store/file_system.h"

namespace shellcube::backup {
namespace {

constexpr std::string_view kKind = "SCBACK";
// Earlier formats only lack fields. Their readers would skip those, such as a policy, so they are
// never written.
constexpr std::uint32_t kFormat = 5;
constexpr std::size_t kFormatDigits = 2;
constexpr std::size_t kDigestDigits = 32;
constexpr std::string_view kEpochs = "epochs";
constexpr std::string_view kFiles = "files";
// A line with the format, and then one for each claimed file.
constexpr std::string_view kClaims = "shellcube-claims";
constexpr std::string_view kClaimsHeader = "SCCLAIM01\n";

store::FileSystem& Disk() { return store::LocalFileSystem(); }

std::unexpected<Error> Damaged(const std::filesystem::path& path) {
  return Fail(code::kCorrupt, std::format("{} is damaged", path.string()),
              "Use another copy of the backup, or another epoch.");
}

// Whether it has facts or shared rows that a later backup of the same epoch lacks. Purges, dropped
// releases and changes to shared tables make no new epoch.
bool HoldsRemoved(const pb::Backup& earlier, const pb::Backup& later) {
  const auto is_dropped = [&](const pb::Release& release) {
    const auto is_same = [&](const pb::Release& kept) { return kept.epoch() == release.epoch(); };
    return release.epoch() < earlier.epoch() && std::ranges::none_of(later.releases(), is_same);
  };
  const auto keeps_for_releases = [](const pb::Table& table) {
    return table.origin() != 0 || cluster::HasMarks(table);
  };
  const auto has_lost_rows = [&](const pb::Shared& table) {
    return !table.rows().empty() &&
           !std::ranges::contains(later.shared(), table.rows(), &pb::Shared::rows);
  };
  const auto files_of_shared = [](const pb::Backup& backup) {
    std::set<Digest> digests;
    for (const pb::Shard& shard : backup.shared_rows()) {
      for (const pb::File& file : shard.files()) digests.insert(DigestOf(file));
    }
    return digests;
  };
  return std::ranges::any_of(earlier.tables(), cluster::AwaitsPurge) ||
         (std::ranges::any_of(earlier.releases(), is_dropped) &&
          std::ranges::any_of(earlier.tables(), keeps_for_releases)) ||
         std::ranges::any_of(earlier.shared(), has_lost_rows) ||
         !std::ranges::includes(files_of_shared(later), files_of_shared(earlier));
}

std::string Header() { return std::format("{}{:02}", kKind, kFormat); }

std::string EncodeManifest(const pb::Backup& backup) {
  const std::string body = backup.SerializeAsString();
  return Header() + DigestOf(body).Hex() + body;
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

void AddFileNames(const pb::Backup& backup, std::set<std::string>& names) {
  for (const pb::File* file : FilesOf(backup)) names.insert(DigestOf(*file).Hex());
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
  Manifest manifest = {.epoch = backup.epoch()};
  if (const auto all = SC_TRY(Manifests()); !all.empty() && all.back().epoch == backup.epoch()) {
    manifest.suffix = kFormat;
    if (SC_TRY(ReadFile(PathOf(all.back()))).starts_with(Header())) {
      manifest = all.back();
      SC_TRY(Claim(SC_TRY(ReadManifest(manifest))));
    }
  }
  return ReplaceFile(PathOf(manifest), EncodeManifest(backup));
}

Result<std::set<std::string>> BackupFolder::Claimed() const {
  const std::string bytes =
      SC_TRY(ReadIfPresent(path_ / kClaims)).value_or(std::string(kClaimsHeader));
  std::string_view lines = bytes;
  if (!absl::ConsumePrefix(&lines, kClaimsHeader)) {
    return Fail(code::kCorrupt, std::format("{} is damaged", (path_ / kClaims).string()),
                "Move it away. No restore needs it.");
  }
  std::set<std::string> names = absl::StrSplit(lines, '\n', absl::SkipEmpty());
  return names;
}

Status BackupFolder::Claim(const pb::Backup& backup) const {
  std::set<std::string> names = SC_TRY(Claimed());
  AddFileNames(backup, names);
  return ReplaceFile(path_ / kClaims, std::string(kClaimsHeader) + absl::StrJoin(names, "\n"));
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
  SC_TRY(Claim(SC_TRY(ReadManifest(manifest))));
  return Disk().Remove(PathOf(manifest));
}

Status BackupFolder::Prune(std::string_view cluster, std::optional<std::size_t> keep) const {
  const std::vector<Manifest> manifests = SC_TRY(Manifests());
  const std::uint64_t first_kept = FirstOfLatest(manifests, keep.value_or(SIZE_MAX));
  std::set<std::string> needed;
  std::vector<Manifest> unwanted;
  for (const Manifest manifest : manifests) {
    const pb::Backup backup = SC_TRY(ReadManifest(manifest));
    if (backup.cluster() != cluster) {
      return Fail(code::kInvalid,
                  std::format("{} is another cluster's backup", PathOf(manifest).string()),
                  "Keep that folder for it, and use a new one.");
    }
    // An earlier release's backup of a kept epoch is the way back, unless it holds removed facts.
    const Manifest last =
        std::ranges::find_last(manifests, manifest.epoch, &Manifest::epoch).front();
    const bool is_outdone = manifest != last && HoldsRemoved(backup, SC_TRY(ReadManifest(last)));
    if (manifest.epoch < first_kept || (keep && is_outdone)) {
      unwanted.push_back(manifest);
    } else {
      AddFileNames(backup, needed);
    }
  }
  // Manifests go first, so that none ever names a file that is gone.
  for (const Manifest manifest : unwanted) SC_TRY(RemoveManifest(manifest));
  // An interrupted manifest has shared tables' rows.
  for (const auto& entry : SC_TRY(Disk().List(path_ / kEpochs))) {
    const std::filesystem::path path = path_ / kEpochs / entry.name;
    if (entry.name.ends_with(".tmp") && SC_TRY(ReadFile(path)).starts_with(kKind))
      SC_TRY(Disk().Remove(path));
  }
  SC_TRY(Disk().SyncFolder(path_ / kEpochs));
  const std::set<std::string> claimed = SC_TRY(Claimed());
  std::vector<std::string> others;
  for (const auto& entry : SC_TRY(Disk().List(path_ / kFiles))) {
    if (needed.contains(entry.name)) continue;
    // An interrupted ReplaceFile leaves NAME.THREAD.tmp.
    const std::size_t end = entry.name.ends_with(".tmp") ? entry.name.find('.') : entry.name.size();
    if (claimed.contains(entry.name.substr(0, end))) {
      SC_TRY(Disk().Remove(path_ / kFiles / entry.name));
    } else {
      others.push_back(entry.name);
    }
  }
  if (!others.empty()) {
    spdlog::warn(
        "{} has files that no backup needs or is known to have written, such as {}. They stay.",
        (path_ / kFiles).string(), std::ranges::min(others));
  }
  SC_TRY(Disk().SyncFolder(path_ / kFiles));
  return SC_TRY(IsPresent(path_ / kClaims)) ? Disk().Remove(path_ / kClaims) : Status();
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

std::uint64_t FirstOfLatest(const std::vector<BackupFolder::Manifest>& manifests,
                            std::size_t count) {
  const std::vector<std::uint64_t> epochs = EpochsOf(manifests);
  return count < epochs.size() ? epochs[epochs.size() - count] : 0;
}

std::vector<const pb::File*> FilesOf(const pb::Backup& backup) {
  std::vector<const pb::File*> files;
  const auto add = [&](const pb::Shard& shard) {
    for (const pb::File& file : shard.files()) files.push_back(&file);
  };
  for (const pb::Table& table : backup.tables()) std::ranges::for_each(table.shards(), add);
  std::ranges::for_each(backup.shared_rows(), add);
  return files;
}

}  // namespace shellcube::backup
