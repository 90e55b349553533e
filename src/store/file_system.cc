#include "store/file_system.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <format>
#include <system_error>

#include "store/guarded_mapping.h"
#include "store/watchdog.h"

namespace shellcube::store {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kWriteBytes = 4 << 20;

std::unexpected<Error> Failure(std::string_view verb, const fs::path& path, int number = errno) {
  std::string cause =
      std::format("can't {} {}: {}", verb, path.string(), std::generic_category().message(number));
  switch (number) {
    case ENOSPC:
    case EDQUOT:
    case EFBIG:
      return Fail(code::kDiskFull, std::move(cause), "Free some space, or add nodes.");
    case ENOENT:
      return Fail(code::kNotFound, std::move(cause));
    case EMFILE:
    case ENFILE:
    case ENOMEM:
      return Fail(code::kOverloaded, std::move(cause), "Raise the process's limits.");
    default:
      return Fail(code::kIo, std::move(cause), "Check the disk.");
  }
}

Status WriteAll(int descriptor, const fs::path& path, std::string_view bytes, bool will_sync) {
  for (off_t offset = 0; !bytes.empty();) {
    const ssize_t written = write(descriptor, bytes.data(), std::min(bytes.size(), kWriteBytes));
    if (written < 0 && errno != EINTR) return Failure("write", path);
    if (written <= 0) continue;
    // The disk can work on this much while the rest is copied. Only fsync's outcome counts.
    if (will_sync) sync_file_range(descriptor, offset, written, SYNC_FILE_RANGE_WRITE);
    Watchdog::NoteProgress();
    offset += written;
    bytes.remove_prefix(written);
  }
  return {};
}

class PosixFileSystem final : public FileSystem {
 public:
  Status MakeFolder(const Path& folder) override {
    std::error_code error;
    const Path path = fs::absolute(folder, error);
    if (fs::is_directory(path, error)) return {};
    SC_TRY(MakeFolder(path.parent_path()));
    fs::create_directory(path, error);
    if (error) return Failure("create", path, error.value());
    return SyncFolder(path.parent_path());
  }

  Result<std::vector<Entry>> List(const Path& folder) override {
    return Enumerate(folder, /*must_examine=*/true);
  }

  Result<std::vector<Entry>> ListAll(const Path& folder) override {
    return Enumerate(folder, /*must_examine=*/false);
  }

  static Result<std::vector<Entry>> Enumerate(const Path& folder, bool must_examine) {
    std::vector<Entry> entries;
    std::error_code error;
    for (fs::directory_iterator entry(folder, error); !error && entry != fs::directory_iterator();
         entry.increment(error)) {
      Watchdog::NoteProgress();
      struct stat status = {};
      if (stat(entry->path().c_str(), &status) != 0) {
        if (errno == ENOENT) continue;
        if (must_examine) return Failure("examine", entry->path());
        entries.push_back({.name = entry->path().filename(), .is_examined = false});
      } else if (S_ISREG(status.st_mode)) {
        entries.push_back({.name = entry->path().filename(),
                           .bytes = static_cast<std::uint64_t>(status.st_size)});
      }
    }
    if (error) return Failure("list", folder, error.value());
    return entries;
  }

  Result<Space> Measure(const Path& folder) override {
    std::error_code error;
    const fs::space_info space = fs::space(folder, error);
    if (error) return Failure("measure", folder, error.value());
    struct stat status = {};
    if (stat(folder.c_str(), &status) != 0) return Failure("measure", folder);
    return Space{.free_bytes = space.available,
                 .total_bytes = space.capacity,
                 .device = status.st_dev,
                 .inode = status.st_ino};
  }

  Status Write(const Path& file, std::string_view bytes) override {
    const int descriptor = open(file.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    if (descriptor < 0) return Failure("create", file);
    const absl::Cleanup closer = [descriptor] { close(descriptor); };
    SC_TRY(WriteAll(descriptor, file, bytes, /*will_sync=*/true));
    if (fsync(descriptor) != 0) return Failure("sync", file);
    Watchdog::NoteProgress();
    return {};
  }

  Status Append(const Path& file, std::string_view bytes) override {
    const int descriptor = open(file.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC);
    if (descriptor < 0) return Failure("open", file);
    const absl::Cleanup closer = [descriptor] { close(descriptor); };
    SC_TRY(WriteAll(descriptor, file, bytes, /*will_sync=*/false));
    return fsync(descriptor) == 0 ? Status() : Failure("sync", file);
  }

  Status Shorten(const Path& file, std::uint64_t bytes) override {
    const int descriptor = open(file.c_str(), O_WRONLY | O_CLOEXEC);
    if (descriptor < 0) return Failure("open", file);
    const absl::Cleanup closer = [descriptor] { close(descriptor); };
    if (ftruncate(descriptor, static_cast<off_t>(bytes)) != 0 || fsync(descriptor) != 0)
      return Failure("shorten", file);
    return {};
  }

  Status Rename(const Path& from, const Path& to) override {
    if (rename(from.c_str(), to.c_str()) != 0) return Failure("rename", from);
    return {};
  }

  Status Remove(const Path& file) override {
    if (unlink(file.c_str()) != 0 && errno != ENOENT) return Failure("remove", file);
    return {};
  }

  Status SyncFolder(const Path& folder) override {
    const int descriptor = open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (descriptor < 0) return Failure("open", folder);
    const absl::Cleanup closer = [descriptor] { close(descriptor); };
    if (fsync(descriptor) != 0) return Failure("sync", folder);
    Watchdog::NoteProgress();
    return {};
  }

  Result<std::shared_ptr<const Mapping>> Map(const Path& file) override {
    const int descriptor = open(file.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) return Failure("open", file);
    auto mapping = MapGuarded(descriptor, /*lease=*/true);
    if (!mapping) return Failure("map", file);
    return mapping;
  }

  Result<Digest> DigestOnDisk(const Path& file) override {
    const int descriptor = open(file.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) return Failure("open", file);
    const absl::Cleanup closer = [descriptor] { close(descriptor); };
    fcntl(descriptor, F_SETFL, O_DIRECT);  // Where that is refused, the cache is all there is.
    struct alignas(4096) Block {
      std::array<char, 1 << 20> bytes;
    };
    const auto block = std::make_unique_for_overwrite<Block>();
    const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                         XXH3_freeState);
    XXH3_128bits_reset(state.get());
    for (ssize_t got = sizeof(Block); got == sizeof(Block);) {
      got = read(descriptor, block->bytes.data(), sizeof(Block));
      if (got < 0) return Failure("read", file);
      Watchdog::NoteProgress();
      XXH3_128bits_update(state.get(), block->bytes.data(), got);
    }
    const XXH128_hash_t hash = XXH3_128bits_digest(state.get());
    return Digest{.high = hash.high64, .low = hash.low64};
  }

  Result<Bytes> Spill(const Path& folder, std::string_view bytes) override {
    const int descriptor = open(folder.c_str(), O_RDWR | O_TMPFILE | O_CLOEXEC, 0600);
    if (descriptor < 0) return Failure("create a file in", folder);
    absl::Cleanup closer = [descriptor] { close(descriptor); };
    SC_TRY(WriteAll(descriptor, folder, bytes, /*will_sync=*/false));
    std::move(closer).Cancel();
    auto mapping = MapGuarded(descriptor, /*lease=*/false);
    if (!mapping) return Failure("map a file in", folder);
    return Bytes{.view = mapping->view(), .owner = mapping};
  }
};

}  // namespace

FileSystem& LocalFileSystem() {
  static PosixFileSystem local;
  return local;
}

}  // namespace shellcube::store
