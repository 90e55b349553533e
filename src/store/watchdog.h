// Tells a disk that hangs from work that is only long, or short of CPU.
#pragma once

#include <absl/base/thread_annotations.h>
#include <sys/types.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <mutex>
#include <optional>
#include <vector>

namespace shellcube::store {

// A thread is stalled while it sleeps and gets no further. It gets further with each page that it
// faults in, and each call of NoteProgress. Thread-safety: any thread.
class Watchdog {
 public:
  static constexpr std::chrono::seconds kBetweenLooks{2};
  // Counted in looks, so that a pause of the process condemns no disk.
  static constexpr int kLooksUntilHung = 30;

  // While it lives, its thread answers to `watchdog` alone, or to none if that is null. A thread
  // that waits for another should answer to none. Requires: it is a local variable.
  class Task {
   public:
    explicit Task(Watchdog* watchdog);
    Task(const Task&) = delete;
    Task& operator=(const Task&) = delete;
    ~Task();

   private:
    friend class Watchdog;
    // Whether it has just been stalled for too long.
    bool Look();

    Watchdog* const watchdog_;
    Task* const outer_;
    const pid_t thread_;
    std::atomic<std::uint64_t> steps_ = 1;
    std::atomic<bool> has_inner_ = false;

    // As of the last look.
    std::uint64_t seen_steps_ = 0;
    std::optional<std::uint64_t> faults_;
    std::optional<std::uint64_t> sleeps_;
    int stalled_looks_ = 0;
  };

  // The disk has answered the calling thread.
  static void NoteProgress();

  // Whether some task has hung since the last look.
  [[nodiscard]] bool Look();
  // Whether one that has hung still does.
  [[nodiscard]] bool HasHungTask() const;
  // The longest that any task has been seen stalled for, and still is.
  [[nodiscard]] std::chrono::seconds LongestStall() const;

 private:
  mutable std::mutex mutex_;
  std::vector<Task*> tasks_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace shellcube::store
