// Lets a backend's thread wait for other threads, and still notice that the backend gave up.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <optional>

#include "base/error.h"

namespace shellcube::gateway {

// Thread-safety: one thread, but wakers may be called from any, even after the waiter has gone.
class Waiter {
 public:
  using Clock = std::chrono::steady_clock;

  virtual ~Waiter() = default;

  [[nodiscard]] virtual std::function<void()> Waker() const = 0;

  // Returns when woken, at the deadline, or for no reason. code::kCancelled if the backend gave up,
  // and the error of the thread's Work if that is stopped.
  virtual Status Wait(Clock::time_point deadline) = 0;

  // Doesn't wait. Any thread may call it while the waiter's own isn't in Wait.
  virtual bool HasGivenUp() { return false; }

  // The time as of which its request queues on the nodes.
  [[nodiscard]] virtual Clock::time_point turn() const { return Clock::now(); }

  // Where to put a value that another thread will provide.
  template <class T>
  class Slot {
   public:
    explicit Slot(const Waiter& waiter) : wake_(waiter.Waker()) {}

    // Requires: called once.
    void Fill(Result<T> value) {
      value_ = std::move(value);
      filled_ = true;
      wake_();
    }

   private:
    friend class Waiter;
    std::function<void()> wake_;
    std::optional<Result<T>> value_;
    std::atomic<bool> filled_ = false;
  };

  // Nothing if the deadline passes first, and then it may be called again.
  template <class T>
  std::optional<Result<T>> Take(Slot<T>& slot, Clock::time_point deadline) {
    while (!slot.filled_) {
      if (Clock::now() >= deadline) return std::nullopt;
      if (const Status waited = Wait(deadline); !waited) return std::unexpected(waited.error());
    }
    return std::move(slot.value_);
  }

  template <class T>
  Result<T> Take(Slot<T>& slot) {
    return Take(slot, Clock::time_point::max()).value();  // NOLINT(*-unchecked-optional-access)
  }
};

}  // namespace shellcube::gateway
