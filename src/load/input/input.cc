#include "load/input/input.h"

#include <arrow/io/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <format>

#include "base/parallel.h"
#include "load/arrow_result.h"
#include "load/input/s3.h"

namespace shellcube::load {
namespace {

namespace fs = std::filesystem;

std::unexpected<Error> CannotRead(const fs::path& path, std::error_code error) {
  return Fail(code::kIo, std::format("cannot read {}: {}", path.string(), error.message()));
}

// Arrow's own would pass over a broken link in a folder, and take night:1.csv for a URL.
class LocalStorage : public Storage {
 public:
  Result<PathKind> KindOf(const fs::path& path) override {
    std::error_code error;
    const fs::file_status status = fs::status(path, error);
    if (!fs::status_known(status)) return CannotRead(path, error);
    if (fs::is_regular_file(status)) return PathKind::kFile;
    if (fs::is_directory(status)) return PathKind::kFolder;
    return fs::exists(status) ? PathKind::kOther : PathKind::kMissing;
  }

  Result<std::vector<fs::path>> Children(const fs::path& folder) override {
    std::vector<fs::path> children;
    std::error_code error;
    for (fs::directory_iterator entry(folder, error), end; !error && entry != end;
         entry.increment(error)) {
      children.push_back(entry->path());
    }
    if (error) return CannotRead(folder, error);
    std::ranges::sort(children);
    return children;
  }

  fs::path RealPath(const fs::path& file) override {
    std::error_code ignored;
    return fs::weakly_canonical(file, ignored);
  }

  Result<Stamp> StampOf(const fs::path& file) override {
    struct stat status{};
    if (stat(file.c_str(), &status) != 0) return CannotRead(file, {errno, std::generic_category()});
    // A program can set the first time back, but not the second. Neither tells of a link that has
    // moved. The inode's number would, but it doesn't last on some mounted stores.
    return Stamp{.bytes = static_cast<std::uint64_t>(status.st_size),
                 .version = std::format("{}.{} {}.{} {}", status.st_mtim.tv_sec,
                                        status.st_mtim.tv_nsec, status.st_ctim.tv_sec,
                                        status.st_ctim.tv_nsec, RealPath(file).string())};
  }

  Result<InputFile> Open(const fs::path& file) override {
    return FromArrow(arrow::io::ReadableFile::Open(file), file);
  }
};

}  // namespace

Storage& StorageOf(const fs::path& path) {
  static LocalStorage local;
  return IsS3(path) ? S3Storage() : local;
}

std::size_t ThreadsFor(std::span<const fs::path> files) {
  return std::max(CoreCount(), std::ranges::any_of(files, IsS3) ? kS3Requests : 1);
}

Result<std::vector<Stamp>> StampsOf(std::span<const fs::path> files) {
  std::vector<Stamp> stamps(files.size());
  SC_TRY(ParallelFor(files.size(), ThreadsFor(files), [&](std::size_t i) -> Status {
    stamps[i] = SC_TRY(StorageOf(files[i]).StampOf(files[i]));
    return {};
  }));
  return stamps;
}

Status CheckStamps(std::span<const fs::path> files, std::span<const Stamp> stamps) {
  const std::vector<Stamp> now = SC_TRY(StampsOf(files));
  const std::size_t same = std::ranges::mismatch(now, stamps).in1 - now.begin();
  return same == files.size() ? Status() : ChangedWhileRead(files[same]);
}

std::unexpected<Error> ChangedWhileRead(const fs::path& file) {
  return Fail(code::kBadData, std::format("{} changed while it was read", file.string()),
              "Run the command again once the file is complete.");
}

}  // namespace shellcube::load
