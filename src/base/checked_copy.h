// Copies of parts of files, each checked after it was made.
//
// A mapped page can change at any moment: the kernel may evict it, and a device may then give other
// bytes with no error. So nothing is computed from a mapping, only from such copies.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <memory>
#include <string_view>

namespace shellcube {

// The place for one part's copy. A part that is used again is kept while the process has room, and
// any other copy goes with its last reader. Thread-safety: any thread.
class CheckedCopy {
 public:
  // Zeros that follow a copy, since vector kernels read past the end.
  static constexpr std::size_t kSpareBytes = 1024;
  static constexpr int kIdleReviews = 30;

  CheckedCopy() = default;
  CheckedCopy(const CheckedCopy&) = delete;
  CheckedCopy& operator=(const CheckedCopy&) = delete;
  ~CheckedCopy();

  // A copy of `stored` that starts on a cache line, or null if `is_sound` refuses it. It may throw
  // as a WorkVector does. Requires: `stored` is the same part each time.
  [[nodiscard]] std::shared_ptr<const char> Get(std::string_view stored,
                                                absl::FunctionRef<bool(std::string_view)> is_sound);

  // Sets what all kept copies may take, which at first is nothing. It drops what is over that, and
  // those that were not used for kIdleReviews calls.
  static void Review(std::size_t limit_bytes);
  static void DropAll();
  [[nodiscard]] static std::size_t total_bytes();

 private:
  void Keep(std::shared_ptr<const char> copy, std::size_t bytes);
  void Drop();

  std::atomic<std::shared_ptr<const char>> kept_;
  std::atomic<std::size_t> kept_bytes_ = 0;
  std::atomic<int> idle_reviews_ = 0;
  std::atomic<bool> was_used_ = false;
};

}  // namespace shellcube
