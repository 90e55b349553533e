// A flag that tells work to stop, and a task for work that doesn't look at flags.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <utility>

namespace shellcube::net {

// Tasks run, and are destroyed, outside its lock. Thread-safety: any thread.
class Cancellation {
 public:
  [[nodiscard]] const std::atomic<bool>& flag() const { return cancelled_; }

  // Runs `task` on Cancel, or now if that has been called. It replaces any earlier one.
  void Then(std::function<void()> task) {
    std::unique_lock lock(mutex_);
    if (!cancelled_) return task_.swap(task);
    lock.unlock();
    if (task) task();
  }

  void Cancel() {
    std::unique_lock lock(mutex_);
    cancelled_ = true;
    const std::function<void()> task = std::exchange(task_, nullptr);
    lock.unlock();
    if (task) task();
  }

 private:
  std::mutex mutex_;
  std::atomic<bool> cancelled_ = false;
  std::function<void()> task_;
};

}  // namespace shellcube::net
