#include "backup/copy_files.h"

#include <atomic>
#include <chrono>
#include <format>
#include <ranges>
#include <vector>

#include "base/file_digest.h"
#include "base/parallel.h"
#include "cluster/waiting.h"

namespace shellcube::backup {
namespace {

// Outlasts a restart of a file's holders, or a short cut in the network.
constexpr std::chrono::seconds kPatience{20};

}  // namespace

Result<Copied> CopyFiles(cluster::PinnedReader& files, const BackupFolder& folder,
                         std::span<const pb::File> wanted, SoundFiles& sound) {
  std::atomic<std::uint64_t> copied_files = 0;
  std::atomic<std::uint64_t> copied_bytes = 0;
  std::atomic<std::uint64_t> verified_bytes = 0;
  SC_TRY(ParallelFor(wanted.size(), kFilesAtOnce, [&](std::size_t index) -> Status {
    const pb::File& file = wanted[index];
    if (sound.contains(DigestOf(file)) || folder.Read(file)) {
      verified_bytes += file.bytes();
      return {};
    }
    ++copied_files;
    copied_bytes += file.bytes();
    const auto get = [&] { return files.Get(file); };
    return folder.Write(file, SC_TRY(cluster::Persist(kPatience, get)).view);
  }));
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
