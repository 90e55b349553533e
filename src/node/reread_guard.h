// Catches a device that returns other bytes for a page that was verified, and then evicted.
//
// A section is verified at its first use. Once a scan of these files has read from a disk, any of
// their pages may have been read again, so each section is verified once more, after its next use.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string_view>
#include <utility>
#include <vector>

#include "cube/file.h"
#include "fragment/run.h"

namespace shellcube::node {

// For one shard's open files. Thread-safety: Check from any thread, once the files are added.
class RereadGuard {
 public:
  // `file` is the bytes from which the other was opened.
  void Add(std::string_view file, std::shared_ptr<const fragment::Run> run);
  void Add(std::string_view file, std::shared_ptr<const cube::CubeFile> cube);

  // Whether what this thread has read since its last call is sound. Call it after reading, and
  // before the result is used.
  [[nodiscard]] bool Check();

 private:
  struct File {
    std::string_view bytes;
    std::shared_ptr<const fragment::Run> run;
    std::shared_ptr<const cube::CubeFile> cube;

    // True of a range that is in another file.
    [[nodiscard]] bool IsSound(std::string_view range) const;
  };

  bool VerifyDoubtful(const std::vector<std::string_view>& ranges);
  void Doubt();

  std::vector<File> files_;
  std::mutex mutex_;
  std::atomic<std::uint64_t> doubts_ = 0;
  absl::flat_hash_set<std::pair<const void*, std::size_t>> sound_;  // Since the last doubt.
};

}  // namespace shellcube::node
