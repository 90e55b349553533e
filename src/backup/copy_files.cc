#include "backup/copy_files.h"

#include <algorithm>
#include <atomic>
#include <vector>

#include "base/file_digest.h"
#include "base/parallel.h"
#include "base/random_id.h"

namespace shellcube::backup {

Result<Copied> CopyFiles(cluster::Files& files, const BackupFolder& folder,
                         std::span<const pb::File> wanted, const std::string& verified_up_to,
                         bool verify_all) {
  std::atomic<std::uint64_t> copied_files = 0;
  std::atomic<std::uint64_t> copied_bytes = 0;
  std::atomic<std::uint64_t> verified_bytes = 0;
  const auto verify_or_fetch = [&](std::span<const pb::File* const> some) {
    return ParallelFor(some.size(), kFilesAtOnce, [&](std::size_t index) -> Status {
      const pb::File& file = *some[index];
      if (folder.Read(file)) {
        verified_bytes += file.bytes();
        return {};
      }
      ++copied_files;
      copied_bytes += file.bytes();
      return folder.Write(file, SC_TRY(files.Get(file)).view);
    });
  };

  const auto manifests = SC_TRY(folder.Manifests());
  std::vector<const pb::File*> due;
  std::vector<const pb::File*> old;
  for (const pb::File& file : wanted) {
    const bool is_old =
        !verify_all && !manifests.empty() && folder.IsUntouchedSince(file, manifests.back());
    (is_old ? old : due).push_back(&file);
  }
  SC_TRY(verify_or_fetch(due));

  const auto name_of = [](const pb::File* file) { return DigestOf(*file).Hex(); };
  std::ranges::rotate(old, std::ranges::upper_bound(old, verified_up_to, {}, name_of));
  std::uint64_t bytes = 0;
  due.clear();
  for (const pb::File* file : old) {
    bytes += file->bytes();
    // Always taking one large run would read more than small nights copy.
    const bool may_exceed =
        due.empty() && (copied_bytes == 0 || RandomId() % (bytes + 1) < copied_bytes);
    if (bytes > copied_bytes && !may_exceed) break;
    due.push_back(file);
  }
  SC_TRY(verify_or_fetch(due));
  return Copied{.files = copied_files,
                .bytes = copied_bytes,
                .verified_bytes = verified_bytes,
                .verified_up_to = due.empty() ? verified_up_to : name_of(due.back())};
}

}  // namespace shellcube::backup
