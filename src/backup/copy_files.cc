#include "backup/copy_files.h"

#include <atomic>
#include <chrono>
#include <format>
#include <ranges>
#include <vector>

#include "backup/carriers.h"
#include "base/file_digest.h"
#include "base/parallel.h"
#include "cluster/placement/pinned_reader.h"
#include "cluster/waiting.h"

namespace shellcube::backup {
namespace {

// Outlasts a restart of a file's holders, or a short cut in the network.
constexpr std::chrono::seconds kPatience{20};

// Whether a holder has written the file, or else has found it sound. Nothing if none could say.
std::optional<bool> CopyOnNode(Carriers& carriers, const BackupFolder& folder, const pb::File& file,
                               bool may_exist) {
  std::optional<pb::ObjectPass> pass = folder.PassFor(file, /*writes=*/true);
  if (!pass) return std::nullopt;
  pb::BackUpFileRequest request;
  *request.mutable_file() = file;
  *request.mutable_pass() = *std::move(pass);
  request.set_may_exist(may_exist);
  return carriers.Ask<pb::BackedUpFile>(file.holders(), request, file)
      .transform([](const auto& done) { return done.answer.is_written(); });
}

Result<bool> CopyHere(cluster::PinnedReader& files, const BackupFolder& folder,
                      const pb::File& file, bool may_exist) {
  if (may_exist && folder.Read(file)) return false;
  const auto get = [&] { return files.Get(file); };
  SC_TRY(folder.Write(file, SC_TRY(cluster::Persist(kPatience, get)).view));
  return true;
}

}  // namespace

Result<Copied> CopyFiles(cluster::Cluster& cluster, const cluster::SnapshotPtr& pinned,
                         const BackupFolder& folder, std::span<const pb::File> wanted,
                         SoundFiles& sound) {
  const std::set<std::string> present = SC_TRY(folder.FileNames());
  cluster::PinnedReader files(cluster, pinned);
  cluster::Peers peers(cluster.network(), pinned->state.nodes());
  Carriers carriers(peers);
  std::atomic<std::uint64_t> copied_files = 0;
  std::atomic<std::uint64_t> copied_bytes = 0;
  std::atomic<std::uint64_t> verified_bytes = 0;
  SC_TRY(ParallelFor(wanted.size(), carriers.Lanes(), [&](std::size_t index) -> Status {
    const pb::File& file = wanted[index];
    const bool may_exist = present.contains(folder.NameOf(file));
    std::optional<bool> is_written =
        sound.contains(DigestOf(file)) ? false : CopyOnNode(carriers, folder, file, may_exist);
    if (!is_written.has_value()) {
      SC_TRY(carriers.Here([&]() -> Status {
        is_written = SC_TRY(CopyHere(files, folder, file, may_exist));
        return {};
      }));
    }
    copied_files += *is_written ? 1 : 0;
    (*is_written ? copied_bytes : verified_bytes) += file.bytes();
    return {};
  }));
  carriers.WarnOfDetours();
  for (const pb::File& file : wanted) sound.insert(DigestOf(file));
  return Copied{.files = copied_files, .bytes = copied_bytes, .verified_bytes = verified_bytes};
}

Status VerifyEpochs(const BackupFolder& folder, std::size_t epochs, SoundFiles& sound) {
  const auto manifests = SC_TRY(folder.Manifests());
  const std::uint64_t first = FirstOfLatest(manifests, epochs);
  for (const BackupFolder::Manifest manifest : manifests | std::views::reverse) {
    if (manifest.epoch < first) break;
    const pb::Backup backup = SC_TRY(folder.ReadManifest(manifest));
    std::vector<const pb::File*> due = FilesOf(backup);
    std::erase_if(due, [&](const pb::File* file) { return sound.contains(DigestOf(*file)); });
    const Status read = ParallelFor(due.size(), kFilesAtOnce, [&](std::size_t index) -> Status {
      SC_TRY(folder.Read(*due[index]));
      return {};
    });
    if (!read) {
      return Fail(read.error().sqlstate,
                  std::format("the new backup is whole, but that of epoch {} can't be restored, "
                              "since {}",
                              manifest.epoch, read.error().cause),
                  "Nothing was deleted. See \"A damaged folder\" in docs/guide/backup.md.");
    }
    for (const pb::File* file : due) sound.insert(DigestOf(*file));
  }
  return {};
}

}  // namespace shellcube::backup
