#pragma once

#include <absl/base/thread_annotations.h>

#include <atomic>
#include <mutex>

namespace shellcube {

// For what builds and queries both lock. A PacedThread may rest anywhere else, but not while it
// holds one of these, since queries would wait for as long.
class ABSL_LOCKABLE RestlessMutex {
 public:
  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() {
    ++held_here_;
    mutex_.lock();
  }
  void unlock() ABSL_UNLOCK_FUNCTION() {
    mutex_.unlock();
    --held_here_;
  }

  // A signal handler may call it.
  static bool IsAnyHeldHere() { return held_here_ > 0; }

 private:
  static inline constinit thread_local std::atomic<int> held_here_ = 0;
  std::mutex mutex_;
};

}  // namespace shellcube
