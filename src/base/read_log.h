// What a thread has read from mapped files, and whether any of it had to come from a disk.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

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

  // Whether the thread has started, or waited for, a read of a disk since it last asked.
  bool TakeDiskRead();

 private:
  static inline constinit thread_local ReadLog* own_ = nullptr;

  std::vector<std::string_view> ranges_;
  std::int64_t disk_reads_ = 0;
};

}  // namespace shellcube
