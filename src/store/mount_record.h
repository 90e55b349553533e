// Tells a disk that isn't mounted from one that is empty. Files written below its mount point would
// vanish once it was mounted again.
#pragma once

#include <filesystem>
#include <string_view>
#include <utility>

#include "base/error.h"

namespace shellcube::store {

// Remembers, in a file that is not on the disk, where the disk's file system was last mounted.
class MountRecord {
 public:
  // With an empty `file` it remembers nothing, and allows everything.
  MountRecord(std::filesystem::path disk, std::filesystem::path file)
      : disk_(std::move(disk)), file_(std::move(file)) {}

  // Fails if nothing is mounted there now, unless the disk has `mark` all the same.
  [[nodiscard]] Status Check(std::string_view mark) const;

  // Call it once the disk is in use. A failure only leaves it unguarded.
  void Update() const;

 private:
  std::filesystem::path disk_;
  std::filesystem::path file_;
};

}  // namespace shellcube::store
