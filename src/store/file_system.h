// All that the store asks of the operating system, so that tests can replace it.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace shellcube::store {

// A file's bytes in memory.
class Mapping {
 public:
  virtual ~Mapping() = default;

  [[nodiscard]] std::string_view view() const { return view_; }

  // False, for good, after a read error or once another program may have written to the file.
  [[nodiscard]] bool intact() const {
    std::atomic_thread_fence(std::memory_order_acquire);  // The reads it vouches for come first.
    if (is_polled_ && HasChanged()) intact_ = false;
    return intact_.load();
  }

 protected:
  // Asked at every call of intact() if `is_polled_`, for a file whose writers give no notice.
  [[nodiscard]] virtual bool HasChanged() const { return false; }

  std::string_view view_;
  bool is_polled_ = false;
  mutable std::atomic<bool> intact_ = true;
};

// Failures are code::kDiskFull, code::kNotFound, code::kIo or, when the process is out of
// descriptors or memory, code::kOverloaded. Thread-safety: any thread.
class FileSystem {
 public:
  using Path = std::filesystem::path;
  struct Entry {
    std::string name;
    std::uint64_t bytes = 0;
    bool is_examined = true;  // Otherwise only its name is known.
  };

  struct Space {
    std::uint64_t free_bytes = 0;
    std::uint64_t total_bytes = UINT64_MAX;
    std::uint64_t device = 0;
    std::uint64_t inode = 0;  // The folder's, or 0 if that is unknown.
  };

  virtual ~FileSystem() = default;

  // Creates the folder and its parents, durably, unless they exist.
  virtual Status MakeFolder(const Path& folder) = 0;
  // Every regular file. It fails rather than leave out one that it can't examine.
  virtual Result<std::vector<Entry>> List(const Path& folder) = 0;
  // The same, but it gives such a file too.
  virtual Result<std::vector<Entry>> ListAll(const Path& folder) { return List(folder); }
  virtual Result<Space> Measure(const Path& folder) = 0;

  // Creates a file and syncs its bytes. Like Rename and Remove, it survives a power loss only
  // after SyncFolder.
  virtual Status Write(const Path& file, std::string_view bytes) = 0;
  // Adds to a file that exists, and syncs it.
  virtual Status Append(const Path& file, std::string_view bytes) = 0;
  // Cuts a file to that length, and syncs it.
  virtual Status Shorten(const Path& file, std::uint64_t bytes) = 0;
  virtual Status Rename(const Path& from, const Path& to) = 0;
  virtual Status Remove(const Path& file) = 0;
  virtual Status SyncFolder(const Path& folder) = 0;

  virtual Result<std::shared_ptr<const Mapping>> Map(const Path& file) = 0;

  // Of what is on the disk. It neither uses nor disturbs the page cache.
  virtual Result<Digest> DigestOnDisk(const Path& file) = 0;

  // Moves the bytes to a file with no name, which vanishes with its last user.
  virtual Result<Bytes> Spill(const Path& folder, std::string_view bytes) = 0;
};

FileSystem& LocalFileSystem();

}  // namespace shellcube::store
