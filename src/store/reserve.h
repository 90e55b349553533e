// A file that only takes up room, so that a full disk can still record a drop or a withdrawal.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <mutex>

#include "store/file_system.h"

namespace shellcube::store {

// Thread-safety: any thread.
class Reserve {
 public:
  Reserve(std::filesystem::path root, FileSystem& file_system)
      : root_(std::move(root)), file_system_(file_system) {}

  // Makes the file, or grows it if there is room. It suits the largest state that the disk holds,
  // once drops have copied the disk's lists of the withdrawn into that. Half of the disk is left
  // for facts. See Store::ReserveForMarks for `for_marks`. Another owner's disk may have taken
  // this one's place, so `check_owner` comes between the reading and the writing.
  Status Restore(std::uint64_t state_bytes, std::uint64_t list_bytes, std::uint64_t for_marks,
                 absl::FunctionRef<Status()> check_owner);

  // Frees that much, and keeps the rest from other programs unless it is less. False if none is
  // left.
  bool Release(std::uint64_t bytes);

  // How much of the free space other files must leave alone, since the file doesn't hold it.
  [[nodiscard]] std::uint64_t shortfall() const { return shortfall_; }

 private:
  [[nodiscard]] std::uint64_t Held() const;

  const std::filesystem::path root_;
  FileSystem& file_system_;
  std::mutex mutex_;
  std::uint64_t wanted_ = 0;
  std::atomic<std::uint64_t> shortfall_ = 0;
};

}  // namespace shellcube::store
