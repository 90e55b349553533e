#include <fcntl.h>
#include <sys/file.h>

#include <format>
#include <ranges>

#include "backup/storage.h"
#include "base/file.h"
#include "store/file_system.h"

namespace shellcube::backup {
namespace {

store::FileSystem& Disk() { return store::LocalFileSystem(); }

class FolderStorage : public Storage {
 public:
  FolderStorage(std::filesystem::path path, Descriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  [[nodiscard]] Result<std::string> Get(const std::string& name) const override {
    return ReadFile(path_ / name);
  }

  [[nodiscard]] Status Put(const std::string& name, std::string_view bytes) const override {
    SC_TRY(MakeFolder((path_ / name).parent_path()));
    return ReplaceFile(path_ / name, bytes);
  }

  [[nodiscard]] Result<std::vector<std::string>> List(const std::string& folder) const override {
    if (!SC_TRY(IsPresent(path_ / folder))) return {};
    const auto entries = SC_TRY(Disk().List(path_ / folder));
    return entries | std::views::transform(&store::FileSystem::Entry::name) |
           std::ranges::to<std::vector>();
  }

  [[nodiscard]] Status Remove(const std::string& name) const override {
    const Status removed = Disk().Remove(path_ / name);
    return !removed && removed.error().Is(code::kNotFound) ? Status() : removed;
  }

  [[nodiscard]] Status Sync(const std::string& folder) const override {
    return SC_TRY(IsPresent(path_ / folder)) ? Disk().SyncFolder(path_ / folder) : Status();
  }

  [[nodiscard]] std::optional<pb::ObjectPass> PassFor(const std::string& /*name*/,
                                                      bool /*writes*/) const override {
    return std::nullopt;
  }

 private:
  std::filesystem::path path_;
  Descriptor lock_;
};

}  // namespace

Result<std::unique_ptr<Storage>> OpenFolder(const std::filesystem::path& path,
                                            const std::string& subfolder, Access access) {
  if (access == Access::kWrite) {
    SC_TRY(MakeFolder(path));
    SC_TRY(Disk().MakeFolder(path / subfolder));
  }
  Descriptor lock = SC_TRY(Descriptor::Open(path / subfolder, O_RDONLY | O_DIRECTORY));
  if (access != Access::kBeside &&
      flock(lock.get(), LOCK_NB | (access == Access::kWrite ? LOCK_EX : LOCK_SH)) != 0) {
    if (errno != EWOULDBLOCK) return FailFromErrno("lock", path / subfolder);
    return Fail(code::kConflict,
                std::format("another backup or restore is using {}", path.string()),
                "Wait for it to finish.");
  }
  return std::make_unique<FolderStorage>(path, std::move(lock));
}

}  // namespace shellcube::backup
