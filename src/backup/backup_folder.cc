#include "backup/backup_folder.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>
#include <ranges>
#include <set>

#include "backup/lineage.h"
#include "base/file_digest.h"
#include "base/parallel.h"
#include "cluster/erasure/marks.h"
#include "cluster/transfer/deltas.h"
#include "load/erasure/erase.h"
#include "load/input/s3.h"
#include "schema/dictionary.h"

namespace shellcube::backup {
namespace {

constexpr std::string_view kKind = "SCBACK";
// Earlier formats only lack fields. Their readers would skip those, such as a policy, so they are
// never written.
constexpr std::uint32_t kFormat = 6;
constexpr std::size_t kFormatDigits = 2;
constexpr std::size_t kDigestDigits = 32;
constexpr const char* kEpochs = "epochs";
constexpr const char* kFiles = "files";
constexpr const char* kNotices = "withdrawals";
// A line with the format, and then one for each claimed file.
constexpr const char* kClaims = "shellcube-claims";
constexpr std::string_view kClaimsHeader = "SCCLAIM01\n";

std::string In(std::string_view folder, std::string_view name) {
  return std::format("{}/{}", folder, name);
}

std::unexpected<Error> Damaged(const std::string& path) {
  return Fail(code::kCorrupt, std::format("{} is damaged", path),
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
  const auto is_outdated = [&](const pb::Table& table) {
    const auto stamp = [](const pb::Table& one) { return one.derived().stamp(); };
    return table.has_derived() && !std::ranges::contains(later.tables(), stamp(table), stamp);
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
         std::ranges::any_of(earlier.tables(), is_outdated) ||
         std::ranges::any_of(earlier.shared(), has_lost_rows) ||
         !std::ranges::includes(files_of_shared(later), files_of_shared(earlier));
}

std::string Header() { return std::format("{}{:02}", kKind, kFormat); }

std::string EncodeManifest(const pb::Backup& backup) {
  const std::string body = backup.SerializeAsString();
  return Header() + DigestOf(body).Hex() + body;
}

Result<pb::Backup> DecodeManifest(std::string_view bytes, const std::string& path) {
  std::uint32_t format = 0;
  if (!absl::ConsumePrefix(&bytes, kKind) || bytes.size() < kFormatDigits + kDigestDigits ||
      !absl::SimpleAtoi(bytes.substr(0, kFormatDigits), &format)) {
    return Damaged(path);
  }
  if (format > kFormat) {
    return Fail(code::kUnsupported, std::format("{} has format {}", path, format),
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

std::string ObjectOf(BackupFolder::Manifest manifest) {
  return In(kEpochs, manifest.suffix == 0 ? std::to_string(manifest.epoch)
                                          : std::format("{}.v{}", manifest.epoch, manifest.suffix));
}

std::string NoticeAt(const pb::Backup::Lineage& place) {
  return In(kNotices, std::format("{}-{:08x}", place.commands(), place.last_command()));
}

Result<std::vector<pb::Backup::Lineage>> ListNotices(const Storage& storage) {
  std::vector<pb::Backup::Lineage> places;
  for (const std::string& name : SC_TRY(storage.List(kNotices))) {
    const std::pair<std::string_view, std::string_view> parts = absl::StrSplit(name, '-');
    std::uint32_t commands = 0;
    std::uint32_t last = 0;
    if (!absl::SimpleAtoi(parts.first, &commands) || !absl::SimpleHexAtoi(parts.second, &last))
      continue;
    pb::Backup::Lineage place;
    place.set_commands(commands);
    place.set_last_command(last);
    if (NoticeAt(place) == In(kNotices, name)) places.push_back(std::move(place));
  }
  std::ranges::stable_sort(places, {}, &pb::Backup::Lineage::commands);
  return places;
}

}  // namespace

Result<BackupFolder> BackupFolder::Open(const Location& location, Access access, Fence fence) {
  BackupFolder folder;
  folder.path_ = location.path;
  folder.fence_ = std::move(fence);
  if (!location.key_file.empty()) folder.key_ = SC_TRY(cluster::BackupKey::Read(location.key_file));
  auto storage = load::IsS3(location.path) ? OpenBucket(location.path)
                                           : OpenFolder(location.path, kEpochs, access);
  if (!storage && storage.error().Is(code::kNotFound)) {
    return Fail(code::kNotFound, std::format("{} holds no backup", location.path),
                "Name the folder that 'shellcube backup --to' wrote.");
  }
  folder.storage_ = SC_TRY(std::move(storage));
  return folder;
}

std::string BackupFolder::PathOf(const std::string& name) const {
  return In(absl::StripSuffix(path_, "/"), name);
}

Result<std::string> BackupFolder::Get(const std::string& name) const {
  std::string bytes = SC_TRY(storage_->Get(name));
  if (!key_) {
    if (!cluster::IsEncrypted(bytes)) return bytes;
    return Fail(code::kDenied, PathOf(name) + " is encrypted", "Give its key with --key-file.");
  }
  if (bytes.starts_with(kKind) || bytes.starts_with(kClaimsHeader)) {
    return Fail(code::kDenied, PathOf(name) + " is not encrypted",
                "Leave out --key-file or, for encrypted backups, use another folder.");
  }
  Result<std::string> plain = cluster::Decrypt(key_->For(name), std::move(bytes));
  if (plain) return plain;
  if (!plain.error().Is(code::kDenied)) return Damaged(PathOf(name));
  return Fail(code::kDenied, PathOf(name) + " was encrypted with another key",
              "Give --key-file the key that the folder's backups were made with.");
}

Status BackupFolder::Put(const std::string& name, std::string_view bytes) const {
  if (fence_) SC_TRY(fence_());
  return key_ ? storage_->Put(name, SC_TRY(cluster::Encrypt(key_->For(name), bytes)))
              : storage_->Put(name, bytes);
}

Status BackupFolder::Remove(const std::string& name) const {
  if (fence_) SC_TRY(fence_());
  return storage_->Remove(name);
}

// A hash of a short file would confirm a guess at its labels.
std::string BackupFolder::NameOf(const pb::File& file) const {
  return key_ ? key_->Disguise(DigestOf(file).Hex()) : DigestOf(file).Hex();
}

Result<std::set<std::string>> BackupFolder::FileNames() const {
  return SC_TRY(storage_->List(kFiles)) | std::ranges::to<std::set>();
}

std::optional<pb::ObjectPass> BackupFolder::PassFor(const pb::File& file, bool writes) const {
  const std::string name = In(kFiles, NameOf(file));
  std::optional<pb::ObjectPass> pass = storage_->PassFor(name, writes);
  if (pass && key_) *pass->mutable_key() = key_->For(name);
  return pass;
}

void BackupFolder::AddFileNames(const pb::Backup& backup, std::set<std::string>& names) const {
  for (const pb::File* file : FilesOf(backup)) names.insert(NameOf(*file));
}

Result<std::vector<BackupFolder::Manifest>> BackupFolder::Manifests() const {
  std::vector<Manifest> manifests;
  for (const std::string& name : SC_TRY(storage_->List(kEpochs))) {
    const std::pair<std::string_view, std::string_view> parts =
        absl::StrSplit(name, absl::MaxSplits(".v", 1));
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
  const std::string name = ObjectOf(manifest);
  pb::Backup backup = SC_TRY(DecodeManifest(SC_TRY(Get(name)), PathOf(name)));
  if (backup.epoch() != manifest.epoch || backup.is_notice()) return Damaged(PathOf(name));
  return backup;
}

Status BackupFolder::WriteManifest(const pb::Backup& backup) const {
  Manifest manifest = {.epoch = backup.epoch()};
  if (const auto all = SC_TRY(Manifests()); !all.empty() && all.back().epoch == backup.epoch()) {
    manifest.suffix = kFormat;
    if (SC_TRY(Get(ObjectOf(all.back()))).starts_with(Header())) {
      manifest = all.back();
      SC_TRY(Claim(SC_TRY(ReadManifest(manifest))));
    }
  }
  return Put(ObjectOf(manifest), EncodeManifest(backup));
}

Result<std::vector<pb::Backup>> BackupFolder::ReadNotices() const {
  const auto read = [this]() -> Result<std::vector<pb::Backup>> {
    std::vector<pb::Backup> notices;
    for (const pb::Backup::Lineage& place : SC_TRY(ListNotices(*storage_))) {
      const std::string name = NoticeAt(place);
      pb::Backup notice = SC_TRY(DecodeManifest(SC_TRY(Get(name)), PathOf(name)));
      if (!notice.is_notice() || NoticeAt(notice.lineage()) != name ||
          notice.withdrawn_size() != notice.tables_size())
        return Damaged(PathOf(name));
      std::erase_if(notices, [&](const auto& one) { return Descends(notice, one.lineage()); });
      notices.push_back(std::move(notice));
    }
    return notices;
  };
  // One may be replaced between the listing and the reading.
  constexpr int kTries = 5;
  for (int tries = 1;; ++tries) {
    auto notices = read();
    if (notices || !notices.error().Is(code::kNotFound) || tries == kTries) return notices;
  }
}

Status BackupFolder::WriteNotice(const pb::Backup& notice) const {
  return Put(NoticeAt(notice.lineage()), EncodeManifest(notice));
}

Status BackupFolder::RemoveNoticesBefore(const pb::Backup& later) const {
  for (const pb::Backup::Lineage& place : SC_TRY(ListNotices(*storage_))) {
    const bool is_itself = later.is_notice() && NoticeAt(place) == NoticeAt(later.lineage());
    if (!is_itself && Descends(later, place)) SC_TRY(Remove(NoticeAt(place)));
  }
  return {};
}

Result<std::set<std::string>> BackupFolder::Claimed() const {
  const Result<std::string> bytes = Get(kClaims);
  if (!bytes && bytes.error().Is(code::kNotFound)) return {};
  if (!bytes && !bytes.error().Is(code::kCorrupt)) return std::unexpected(bytes.error());
  std::string_view lines = bytes ? std::string_view(*bytes) : "";
  if (!absl::ConsumePrefix(&lines, kClaimsHeader)) {
    return Fail(code::kCorrupt, std::format("{} is damaged", PathOf(kClaims)),
                "Move it away. No restore needs it.");
  }
  std::set<std::string> names = absl::StrSplit(lines, '\n', absl::SkipEmpty());
  return names;
}

Status BackupFolder::Claim(const pb::Backup& backup) const {
  std::set<std::string> names = SC_TRY(Claimed());
  AddFileNames(backup, names);
  return Put(kClaims, std::string(kClaimsHeader) + absl::StrJoin(names, "\n"));
}

Result<Bytes> BackupFolder::Read(const pb::File& file) const {
  const std::string name = In(kFiles, NameOf(file));
  Bytes bytes = Bytes::Own(SC_TRY(Get(name)));
  if (DigestOf(bytes.view) != DigestOf(file)) return Damaged(PathOf(name));
  return bytes;
}

Status BackupFolder::Write(const pb::File& file, std::string_view bytes) const {
  return Put(In(kFiles, NameOf(file)), bytes);
}

Status BackupFolder::RemoveManifest(Manifest manifest) const {
  SC_TRY(Claim(SC_TRY(ReadManifest(manifest))));
  return Remove(ObjectOf(manifest));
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
                  std::format("{} is another cluster's backup", PathOf(ObjectOf(manifest))),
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
  for (const std::string& name : SC_TRY(storage_->List(kEpochs))) {
    if (!name.ends_with(".tmp")) continue;
    const std::string bytes = SC_TRY(storage_->Get(In(kEpochs, name)));
    if (bytes.starts_with(kKind) || cluster::IsEncrypted(bytes)) SC_TRY(Remove(In(kEpochs, name)));
  }
  SC_TRY(storage_->Sync(kEpochs));
  return PruneFiles(needed);
}

Status BackupFolder::PruneFiles(const std::set<std::string>& needed) const {
  const std::set<std::string> claimed = SC_TRY(Claimed());
  std::vector<std::string> unwanted;
  std::vector<std::string> others;
  for (const std::string& name : SC_TRY(FileNames())) {
    if (needed.contains(name)) continue;
    const std::size_t end = name.ends_with(".tmp") ? name.find('.') : name.size();
    (claimed.contains(name.substr(0, end)) ? unwanted : others).push_back(name);
  }
  SC_TRY(ParallelFor(unwanted.size(), load::kS3Requests,
                     [&](std::size_t index) { return Remove(In(kFiles, unwanted[index])); }));
  if (!others.empty()) {
    spdlog::warn(
        "{} has files that no backup needs or is known to have written, such as {}. They stay.",
        PathOf(kFiles), others.front());
  }
  SC_TRY(storage_->Sync(kFiles));
  return Remove(kClaims);
}

Result<pb::ErasureRecord> BackupFolder::RecordOf(const pb::Table& table, bool with_earlier) const {
  std::vector<Bytes> lists;
  for (const pb::File& file : cluster::SoleShard(table, pb::SHARD_KIND_WITHDRAWN).files()) {
    lists.push_back(SC_TRY(Read(file)));
  }
  pb::DictionaryDelta joined = SC_TRY(schema::JoinDeltas(lists));
  for (pb::ColumnDelta& column : *joined.mutable_columns()) {
    if (with_earlier && column.id() == std::to_underlying(load::Leaving::kBeforeCreation))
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
