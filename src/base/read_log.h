// What a thread has read from mapped files, and the kernel's counts that tell whether any of it
// may have come from a disk anew.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/file.h"

namespace shellcube {

class ReadLog {
 public:
  // The calling thread's log. Its reads are noted only from its first call of this.
  static ReadLog& Own();

  static void Note(std::string_view bytes) {
    if (own_ != nullptr) own_->ranges_.push_back(bytes);
  }

  // Since Clear.
  [[nodiscard]] const std::vector<std::string_view>& ranges() const { return ranges_; }
  void Clear() { ranges_.clear(); }

  // The blocks that the log's thread has asked of disks, counted before they arrive. Any thread may
  // ask while that one lives. Nothing if the kernel doesn't tell.
  [[nodiscard]] std::optional<std::uint64_t> BlocksRead() const;

 private:
  ReadLog();

  static inline constinit thread_local ReadLog* own_ = nullptr;

  std::vector<std::string_view> ranges_;
  Descriptor io_;  // The thread's file in /proc.
};

// The calling thread's totals.
struct ThreadReads {
  std::uint64_t minor_faults = 0;  // On pages that were cached already, and on the heap.
  std::uint64_t major_faults = 0;
  std::uint64_t blocks = 0;  // As ReadLog::BlocksRead.

  static ThreadReads Now();
};

// The kernel may hold back a few hundred kilobytes of a core's evictions for up to a second.
inline constexpr std::chrono::seconds kEvictionsLag{3};

// A number that grows when the kernel takes any cached page of this machine away, or reads one
// back. Nothing if /proc is hidden. Takes about 50 µs.
std::optional<std::uint64_t> SignsOfEviction();

}  // namespace shellcube
