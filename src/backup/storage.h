// Where a backup's objects lie: in a folder, or under a prefix of a bucket.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "proto/backup.pb.h"

namespace shellcube::backup {

enum class Access : std::uint8_t {
  kRead,
  kWrite,
  kBeside,  // It neither waits for a backup nor holds one up, and may find files gone.
};

// Names are relative, such as "epochs/7", and errors give them in full. Thread-safety: any thread.
class Storage {
 public:
  virtual ~Storage() = default;

  // code::kNotFound only if it is known to be absent.
  [[nodiscard]] virtual Result<std::string> Get(const std::string& name) const = 0;
  // Durable, and whole or not at all. An interrupted call may leave NAME.NUMBER.tmp.
  [[nodiscard]] virtual Status Put(const std::string& name, std::string_view bytes) const = 0;
  // The names in it, without its own. None if it is absent.
  [[nodiscard]] virtual Result<std::vector<std::string>> List(const std::string& folder) const = 0;
  // It needn't be there. It is gone for good after Sync of its folder.
  [[nodiscard]] virtual Status Remove(const std::string& name) const = 0;
  [[nodiscard]] virtual Status Sync(const std::string& folder) const = 0;

  // What lets a node read the object for a while and, if `writes`, replace it. It has no key.
  // Nothing if only this process can reach the objects.
  [[nodiscard]] virtual std::optional<pb::ObjectPass> PassFor(const std::string& name,
                                                              bool writes) const = 0;
};

// A writer has the folder to itself, and makes it if need be. code::kConflict if it is in use, and
// code::kNotFound if it has no `subfolder`, which is what is locked.
Result<std::unique_ptr<Storage>> OpenFolder(const std::filesystem::path& path,
                                            const std::string& subfolder, Access access);

// It locks nothing. Requires: load::IsS3(url).
Result<std::unique_ptr<Storage>> OpenBucket(const std::string& url);

}  // namespace shellcube::backup
