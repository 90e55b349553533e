// The one way to list and open a command's input. A path is a local one, or s3://BUCKET/KEY.
// Thread-safety: any thread.
#pragma once

#include <arrow/io/type_fwd.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"

namespace shellcube::load {

enum class PathKind : std::uint8_t { kMissing, kFile, kFolder, kOther };

// Differs once a file has been written to or replaced.
struct Stamp {
  std::uint64_t bytes = 0;
  std::string version;
  bool operator==(const Stamp&) const = default;
};

using InputFile = std::shared_ptr<arrow::io::RandomAccessFile>;

class Storage {
 public:
  virtual ~Storage() = default;

  // A path that ends in a slash is no file.
  virtual Result<PathKind> KindOf(const std::filesystem::path& path) = 0;
  // In order of name.
  virtual Result<std::vector<std::filesystem::path>> Children(
      const std::filesystem::path& folder) = 0;
  // The same for every name of one file.
  virtual std::filesystem::path RealPath(const std::filesystem::path& file) = 0;
  virtual Result<Stamp> StampOf(const std::filesystem::path& file) = 0;
  virtual Result<InputFile> Open(const std::filesystem::path& file) = 0;
};

Storage& StorageOf(const std::filesystem::path& path);

inline Result<InputFile> OpenInput(const std::filesystem::path& file) {
  return StorageOf(file).Open(file);
}

// For work on each of these files that may mostly wait for the network.
std::size_t ThreadsFor(std::span<const std::filesystem::path> files);

Result<std::vector<Stamp>> StampsOf(std::span<const std::filesystem::path> files);

// Fails if a file has been written to since it had that stamp. Call it once they have been read,
// and before reporting any other failure, since a change may look like damage.
Status CheckStamps(std::span<const std::filesystem::path> files, std::span<const Stamp> stamps);

std::unexpected<Error> ChangedWhileRead(const std::filesystem::path& file);

}  // namespace shellcube::load
